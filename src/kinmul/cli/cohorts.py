"""Commands that send cohorts and look after them."""

from pathlib import Path
from typing import Annotated

import typer

from kinmul.cli import options
from kinmul.cli.display import bar, confirm, print_json, print_rows, remark
from kinmul.client import facts
from kinmul.client.cohort import Cohort
from kinmul.client.connection import Client, connect
from kinmul.errors import Refused
from kinmul.genotypes.sources import Missing, Source, open_source

Which = Annotated[str, typer.Argument(metavar="COHORT", help="A cohort's name or ID.")]

cohorts = typer.Typer(help="List, share and delete cohorts.")


def upload(
    file: Annotated[str, typer.Argument(help="A genotype file.")],
    name: Annotated[str | None, typer.Option(help="What to call the cohort.")] = None,
    shared: Annotated[bool, typer.Option("--shared", help="Let every user of the service use it.")] = False,
    missing: options.Missing = "refuse",
    json: options.Json = False,
) -> None:
    """Send a cohort, and print its ID. Run it again after an interruption, and it carries on."""
    client = connect()
    client.me()
    cohort = _send(client, open_source(file, missing=missing), name, shared)
    if json:
        print_json(cohort.info)
    else:
        print(cohort.id)


def cohorts_of(client: Client, a: str, b: str | None, *, missing: Missing = "refuse") -> list[Cohort]:
    """The one or two cohorts that a command's arguments name, uploaded if they are files."""
    client.me()  # a wrong address or token should show before the files are read
    sides = [_find(client, word, missing) for word in (a, b) if word is not None]
    return [side if isinstance(side, Cohort) else _send(client, side) for side in sides]


def _find(client: Client, word: str, missing: Missing) -> Cohort | Source:
    path = Path(word)
    if "/" in word or path.exists() or any(Path(f"{word}{ending}").exists() for ending in (".bed", ".pgen")):
        return open_source(word, missing=missing)
    try:
        return client.cohort(word)
    except Refused as refusal:
        if refusal.reason != "not-found":
            raise
        raise Refused("not-found", f"{word!r} is no file, and none of `kinmul cohorts`") from None


def _send(client: Client, source: Source, name: str | None = None, shared: bool = False) -> Cohort:
    with bar(f"upload {Path(source.name).name}") as progress:
        return client.upload(source, name, shared, progress=progress)


@cohorts.callback(invoke_without_command=True)
def _alone(context: typer.Context, json: options.Json = False) -> None:
    if context.invoked_subcommand is None:
        list_cohorts(json)


@cohorts.command("list")
def list_cohorts(json: options.Json = False) -> None:
    """Your own cohorts, and the shared ones."""
    found = [cohort.info for cohort in connect().cohorts()]
    if json:
        print_json(found)
    elif rows := [facts.of_cohort(info) for info in found]:
        print_rows([[name.upper() for name in rows[0]], *(list(row.values()) for row in rows)])
    else:
        remark("There are no cohorts yet; see `kinmul upload --help`.")


@cohorts.command()
def share(which: Which, json: options.Json = False) -> None:
    """Let every user of the service use a cohort."""
    _share(which, True, json)


@cohorts.command()
def unshare(which: Which, json: options.Json = False) -> None:
    """Make a cohort private again."""
    _share(which, False, json)


def _share(which: str, shared: bool, json: bool) -> None:
    cohort = connect().cohort(which)
    cohort.share(shared)
    confirm(f"Cohort {cohort.id} is {'shared' if shared else 'private'}.", cohort.info, json)


@cohorts.command()
def delete(which: Which, json: options.Json = False) -> None:
    """Delete a cohort's genotypes from the service."""
    cohort = connect().cohort(which)
    cohort.delete()
    confirm(f"Deleted cohort {cohort.id}.", {"id": cohort.id, "deleted": True}, json)
