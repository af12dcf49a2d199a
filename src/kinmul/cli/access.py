"""Commands that share cohorts and results, manage groups, and show the audit log."""

import re
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import Annotated

import typer

from kinmul.cli import options
from kinmul.cli.display import confirm, print_json, print_list, print_rows, remark
from kinmul.client import facts
from kinmul.client.cohorts.cohort import Cohort
from kinmul.client.connection import Client, connect
from kinmul.client.job import Job
from kinmul.errors import Refused
from kinmul.protocol import models

Subject = Annotated[str, typer.Argument(metavar="WHAT", help="A cohort's name or ID, or a job's ID.")]
Recipients = Annotated[
    list[str] | None, typer.Argument(metavar="[WHO]...", help="Users, and groups written as OWNER:NAME.")
]
Group = Annotated[str, typer.Argument(metavar="GROUP", help="OWNER:NAME, or NAME for one of your own.")]
Members = Annotated[list[str], typer.Argument(metavar="USER...")]
Everyone = Annotated[bool, typer.Option("--everyone", help="Everybody's (administrators only).")]

_JOB_ID = re.compile("j-[0-9a-f]{20}")

groups = typer.Typer(help="List your groups; add and remove members.")


def share(
    what: Subject,
    who: Recipients = None,
    everyone: Annotated[bool, typer.Option("--everyone", help="Let every user use this cohort.")] = False,
    json: options.Json = False,
) -> None:
    """Let users or groups use a cohort, or read a result. Without WHO, show who may."""
    subject = _find(connect(), what)
    if everyone and not isinstance(subject, Cohort):
        raise Refused("bad-input", "only a cohort can be shared with everyone; name users or groups")
    # Taking a share back ends it on all versions, so those who have another version come last.
    names = sorted(who or (), key=_of_other_versions(subject).__contains__)
    _all_or_none(names, _of_any_version(subject), subject.share_with, subject.stop_sharing_with)
    if everyone and isinstance(subject, Cohort):
        subject.share()
    _show_sharing(subject, json)


def unshare(what: Subject, who: Recipients = None, json: options.Json = False) -> None:
    """Take shares back. Without WHO, make the cohort or result private again."""
    subject = _find(client := connect(), what)
    if strangers := _withdraw_unseen(who or (), _of_any_version(subject), subject.stop_sharing_with):
        raise Refused(
            "bad-input", f"you have not shared {subject.id} with {strangers}; see `kinmul share {what}`"
        )
    for recipient in who or ():
        subject.stop_sharing_with(recipient)
    if not who:
        client._service.change("DELETE", f"/shares/{subject.id}")
        subject = _find(client, subject.id)
    _show_sharing(subject, json)


def _withdraw_unseen(names: Iterable[str], seen: Iterable[str], take_back: Callable[[str], object]) -> str:
    """Lists the names that were given nothing, and may be misspelt.

    A request to give them something may still wait somewhere, so that is taken back all the same.
    """
    unseen = sorted(set(names) - set(seen))
    for name in unseen:
        take_back(name)
    return ", ".join(unseen)


def _of_other_versions(subject: Cohort | Job) -> list[str]:
    return subject.info.other_versions_shared_with if isinstance(subject, Cohort) else []


def _of_any_version(subject: Cohort | Job) -> list[str]:
    return subject.info.shared_with + _of_other_versions(subject)


def _all_or_none(
    names: Iterable[str],
    had: Iterable[str],
    give: Callable[[str], object],
    take_back: Callable[[str], object],
) -> None:
    """Only the service knows whether a name is misspelt, so a refusal undoes what was given before it."""
    earlier, given = set(had), []
    try:
        for name in dict.fromkeys(names):
            give(name)
            given += [name] * (name not in earlier)
    except Refused:
        for name in given:
            take_back(name)
        raise


def _find(client: Client, what: str) -> Cohort | Job:
    subject = client.job(what) if _JOB_ID.fullmatch(what) else client.cohort(what)
    if subject.info.user != client.me().name:
        raise Refused("not-found", f"{subject.id} belongs to {subject.info.user}, who alone can share it")
    return subject


def _show_sharing(subject: Cohort | Job, json: bool) -> None:
    with_everyone = isinstance(subject, Cohort) and subject.info.shared
    recipients = ["everyone"] * with_everyone + subject.info.shared_with
    state = f"shared with {', '.join(recipients)}" if recipients else "private"
    if others := ", ".join("everyone" if each == "*" else each for each in _of_other_versions(subject)):
        state = f"{state if recipients else 'not shared itself'}. Other versions are shared with {others}"
    confirm(f"{type(subject).__name__} {subject.id} is {state}.", subject.info, json)


@groups.callback(invoke_without_command=True)
def list_groups(context: typer.Context, everyone: Everyone = False, json: options.Json = False) -> None:
    if context.invoked_subcommand is not None:
        return
    found = connect().groups(everyone=everyone)
    if json:
        print_json(found)
    elif found:
        print_rows([("GROUP", "MEMBERS"), *((group.name, " ".join(group.members)) for group in found)])
    else:
        remark("You are in no group; `kinmul groups add NAME USER...` makes one.")


@groups.command()
def add(group: Group, members: Members, json: options.Json = False) -> None:
    """Add users to a group of yours, which is made if need be. They get what is shared with it.

    They get no result of a cohort that was closed to the group before.
    """
    client = connect()
    group = client._full_name(group)
    had = {each.name: each.members for each in client.groups()}.get(group)
    try:
        _all_or_none(
            members,
            had or [client.me().name],
            partial(client.add_to_group, group),
            partial(client.remove_from_group, group),
        )
    except Refused:
        if had is None and group in {each.name for each in client.groups()}:
            client.delete_group(group)
        raise
    confirm(f"Added {', '.join(members)} to {group}.", {"group": group, "added": members}, json)


@groups.command()
def remove(group: Group, members: Members, json: options.Json = False) -> None:
    """Remove users from a group of yours, or yourself from somebody else's."""
    client = connect()
    found = _group(client, group, partial(client.remove_from_group, group, members[0]))
    if strangers := _withdraw_unseen(members, found.members, partial(client.remove_from_group, found.name)):
        raise Refused("bad-input", f"{found.name} has no member {strangers}; see `kinmul groups`")
    for member in members:
        client.remove_from_group(found.name, member)
    confirm(
        f"Removed {', '.join(members)} from {found.name}.", {"group": found.name, "removed": members}, json
    )


@groups.command()
def delete(group: Group, json: options.Json = False) -> None:
    """Delete a group of yours, and end all that was shared with it."""
    client = connect()
    name = _group(client, group, partial(client.delete_group, group)).name
    client.delete_group(name)
    confirm(f"Deleted {name}.", {"group": name, "deleted": True}, json)


def _group(client: Client, name: str, removal: Callable[[], object]) -> models.GroupInfo:
    """A misspelt name must not pass for a removal. That is still sent, since an addition may be waiting."""
    names = name, f"{client.me().name}:{name}"
    for group in client.groups():
        if group.name in names:
            return group
    with suppress(Refused):
        removal()
    raise Refused("not-found", f"you are in no group {name!r}; see `kinmul groups`")


def audit(
    what: Annotated[
        str | None, typer.Argument(metavar="[WHAT]", help="Only this cohort, job, group or user.")
    ] = None,
    actor: Annotated[str | None, typer.Option(help="Only what this user did.")] = None,
    limit: Annotated[int, typer.Option(help="List at most this many entries.")] = 100,
    before: Annotated[int | None, typer.Option(help="Only entries older than this one.")] = None,
    everyone: Everyone = False,
    json: options.Json = False,
) -> None:
    """Show who uploaded, read, used, shared and deleted your data, newest first."""
    client = connect()
    named = {cohort.name: cohort.id for cohort in client.cohorts() if cohort.name} if what else {}
    is_a_name = what in named
    if what and is_a_name:
        what = client.cohort(what).id  # which refuses an ambiguous name
    entries = client.audit_log(
        what, actor=actor, limit=limit, before=before, everyone=everyone, all_versions=is_a_name
    )
    print_list(entries, ("ENTRY", "TIME", "WHO", "DID", "TO", "OWNER", "DETAIL"), _audit_row, json)


def _audit_row(entry: models.AuditEntry) -> tuple[object, ...]:
    detail = "everyone" if entry.detail == "*" else entry.detail
    return entry.id, facts.moment(entry.at), entry.actor, entry.action, entry.subject, entry.owner, detail
