"""Commands that upload, list, grow and delete cohorts."""

import warnings
from typing import Annotated

import typer

from kinmul.cli import options
from kinmul.cli.arguments import a_and_b
from kinmul.cli.display import Terminal, bar, print_id, print_json, print_rows, remark
from kinmul.cli.jobs import print_deleted
from kinmul.client import facts
from kinmul.client.cohorts import appending, merging
from kinmul.client.connection import connect
from kinmul.data.cohorts.batches import read_batch
from kinmul.data.cohorts.name_lists import mostly_not_found, read_lists
from kinmul.data.cohorts.patterns import in_pattern_order
from kinmul.data.cohorts.reading import OPTIONS, Filters, Reading
from kinmul.data.cohorts.sources import read_source
from kinmul.errors import Refused

Which = Annotated[str, typer.Argument(metavar="COHORT", help="A cohort's name or ID.")]

cohorts = typer.Typer(help="List, append to, filter, merge and delete cohorts.")


@options.reading_without("align")
def upload(
    files: Annotated[list[str], typer.Argument(help="A genotype file, or one for each chromosome.")],
    name: Annotated[str | None, typer.Option(help="What to call the cohort.")] = None,
    shared: Annotated[bool, typer.Option("--shared", help="Let every user of the service use it.")] = False,
    reading: Reading = options.READING,
    json: options.Json = False,
) -> None:
    """Upload a cohort and print its ID. After an interruption, run it again to resume."""
    client, terminal = connect(), Terminal()
    client.me()
    with terminal.reading():
        source = read_source(in_pattern_order(files), reading.for_upload())
    for note in mostly_not_found([source], reading):
        terminal.note(note)
    with terminal.uploading(source) as progress:
        cohort = client.upload(source, name, shared, progress=progress)
    print_id(cohort.info, json)


@cohorts.callback(invoke_without_command=True)
def _alone(context: typer.Context, json: options.Json = False) -> None:
    if context.invoked_subcommand is None:
        list_cohorts(json)


@cohorts.command("list")
def list_cohorts(json: options.Json = False) -> None:
    """List your own cohorts and the shared ones."""
    found = [cohort.info for cohort in connect().cohorts()]
    if json:
        print_json(found)
    elif rows := [facts.of_cohort(info) for info in found]:
        print_rows([[name.upper() for name in rows[0]], *(list(row.values()) for row in rows)])
    else:
        remark("There are no cohorts yet; see `kinmul upload --help`.")


@cohorts.command()
@options.all_reading
def append(
    which: Which,
    files: Annotated[list[str], typer.Argument(help="The new samples' file, or one for each chromosome.")],
    key: Annotated[str | None, typer.Option(help="The same key appends only once.")] = None,
    reading: Reading = options.READING,
    json: options.Json = False,
) -> None:
    """Add samples to a cohort, and print the new version's ID. The name and shares pass on to it."""
    client, terminal = connect(), Terminal()
    before = client.cohort(which).info
    with terminal.reading():
        reading = read_lists(reading)
        source = read_batch(in_pattern_order(files), reading)
    with terminal.uploading(source) as progress:
        grown = appending.append(
            client._service, which, source, reading, key=key, progress=progress, note=terminal.note
        )
    if grown.created_at > before.created_at:
        remark(f"Appended {source.samples:,} samples. Version {grown.version} has {grown.samples:,}.")
    print_id(grown, json)


@cohorts.command("filter")
@options.reading_without(*(OPTIONS.keys() - {*Filters.__annotations__, "autosomes"}))
def filter_cohort(
    which: Which,
    name: Annotated[str | None, typer.Option(help="What to call the new cohort.")] = None,
    reading: Reading = options.READING,
    json: options.Json = False,
) -> None:
    """Store some of a cohort's samples and markers as a new cohort, and print its ID."""
    parent = connect().cohort(which)
    with bar(f"filter {which}") as progress, warnings.catch_warnings(record=True) as notes:
        cohort = parent.filter(
            name,
            progress=progress,
            **options.keywords(reading),
        )
    for note in notes:
        Terminal().note(str(note.message))
    remark(f"Kept {cohort.shape[0]:,} samples and {cohort.shape[1]:,} markers.")
    print_id(cohort.info, json)


@cohorts.command()
@options.reading_without(unlisted="missing")  # missing calls are always accepted
def merge(
    files: Annotated[
        list[str],
        typer.Argument(metavar="A B", help="Each is a stored cohort, a genotype file or a pattern."),
    ],
    name: Annotated[str, typer.Option(help="What to call the new cohort.")],
    reading: Reading = options.READING,
    json: options.Json = False,
) -> None:
    """Store the samples of two cohorts as one, at the markers that both have, and print its ID."""
    client, notes = connect(), list[str]()
    a, b = a_and_b(files, align=reading.align)
    if b is None:
        raise typer.BadParameter("a merge needs two cohorts", param_hint="A B")
    with bar(f"merge {name}") as progress:
        info = merging.merge(client._service, a, b, reading, name=name, progress=progress, note=notes.append)
    for note in notes:
        Terminal().note(note)
    remark(f"Merged {info.samples:,} samples at {info.markers:,} markers.")
    print_id(info, json)


@cohorts.command()
def delete(
    which: Annotated[list[str], typer.Argument(metavar="COHORT...", help="The cohorts' names or IDs.")],
    json: options.Json = False,
) -> None:
    """Delete cohorts' genotypes. A name means all its versions that have no other, and an ID only one."""
    client = connect()
    found, user = {word: client.cohort(word) for word in which}, client.me().name
    for word, cohort in found.items():
        if cohort.info.user != user:
            raise Refused("not-found", f"you have no cohort {word!r}; it is {cohort.info.user}'s")
    # Names go first, since each is deleted through its newest version, which an ID may mean too.
    for at, (word, cohort) in enumerate(sorted(found.items(), key=lambda each: each[0] == each[1].id)):
        try:
            cohort.delete()
        except Refused as refusal:
            if refusal.reason != "not-found" or not at:  # or else it has gone with an earlier one
                raise
        if word == cohort.id and cohort.info.previous_version:
            remark("An ID means one version. Any earlier ones stay stored and shared; see `kinmul cohorts`.")
        remark(f"Deleted cohort {cohort.id}.")
    if json:
        print_deleted([cohort.id for cohort in found.values()], several=len(which) > 1)
