"""Commands that send cohorts and look after them."""

from pathlib import Path
from typing import Annotated, Any

import typer

from kinmul.cli import options
from kinmul.cli.display import bar, confirm, print_json, print_rows, remark, spinner
from kinmul.client import facts
from kinmul.client.cohort import Cohort
from kinmul.client.connection import Client, connect
from kinmul.client.inputs import open_inputs
from kinmul.errors import Refused
from kinmul.genotypes.files import is_path
from kinmul.genotypes.sources import Source, describe, open_source

Which = Annotated[str, typer.Argument(metavar="COHORT", help="A cohort's name or ID.")]

cohorts = typer.Typer(help="List, share and delete cohorts.")


def upload(
    files: Annotated[list[str], typer.Argument(help="A genotype file, or one for each chromosome.")],
    name: Annotated[str | None, typer.Option(help="What to call the cohort.")] = None,
    shared: Annotated[bool, typer.Option("--shared", help="Let every user of the service use it.")] = False,
    missing: options.Missing = "refuse",
    keep: options.Keep = None,
    extract: options.Extract = None,
    drop_unusable: options.DropUnusable = False,
    autosomes: options.Autosomes = False,
    json: options.Json = False,
) -> None:
    """Send a cohort, and print its ID. Run it again after an interruption, and it carries on."""
    client = connect()
    client.me()
    with spinner("reading"):
        source = open_source(
            files,
            missing=missing,
            keep=keep,
            extract=extract,
            drop_unusable=drop_unusable,
            autosomes=autosomes,
        )
    cohort = send(client, source, name, shared)
    if json:
        print_json(cohort.info)
    else:
        print(cohort.id)


def cohorts_of(client: Client, a: str, b: str | None, **reading: Any) -> list[Cohort]:
    """The one or two cohorts that a command names. Files go through `open_inputs`, and are uploaded."""
    client.me()  # a wrong address or token should show before the files are read
    named = [word if is_path(word) else _stored(client, word) for word in (a, b) if word is not None]
    with spinner("reading"):
        sides = open_inputs(*named, **reading)
    return [side if isinstance(side, Cohort) else send(client, side) for side in sides]


def _stored(client: Client, word: str) -> Cohort:
    try:
        return client.cohort(word)
    except Refused as refusal:
        if refusal.reason != "not-found":
            raise
        raise Refused("not-found", f"{word!r} is no file, and none of `kinmul cohorts`") from None


def send(client: Client, source: Source, name: str | None = None, shared: bool = False) -> Cohort:
    if source.report:
        remark(f"Markers and samples of {source.name}: {describe(source.report)}.")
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
