"""`kinmul backup` and `kinmul restore`. Each imports the server's packages only when it runs."""

import asyncio
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from kinmul.cli import display
from kinmul.cli.nodes import ConfigFile
from kinmul.cli.options import Json
from kinmul.config import load

if TYPE_CHECKING:
    from kinmul.backup.transfer import Report

Folder = Annotated[Path, typer.Argument(help="The folder of backups.")]


def backup(
    folder: Folder,
    config_file: ConfigFile,
    keep: Annotated[int | None, typer.Option(min=1, help="Then delete all but so many snapshots.")] = None,
    verify: Annotated[bool, typer.Option("--verify", help="Recheck and mend what is there already.")] = False,
    json: Json = False,
) -> None:
    """Add a snapshot of a running cluster to a folder, copying only what is new."""
    from kinmul.backup import transfer
    from kinmul.backup.archive import Archive

    config, archive = load(config_file), Archive(folder)
    with archive.locked(writing=True), display.bar("backing up") as progress:
        report = asyncio.run(transfer.back_up(config, archive, verify=verify, progress=progress))
        if keep and not report.lost:
            archive.prune(config.cluster_id, keep)
    _conclude("wrote", report, json)


def restore(
    folder: Folder,
    config_file: ConfigFile,
    snapshot: Annotated[str | None, typer.Option(help="Default: the newest.")] = None,
    despite_damage: Annotated[
        bool, typer.Option("--despite-damage", help="Go on without objects that fail their hashes.")
    ] = False,
    json: Json = False,
) -> None:
    """Fill a fresh, running cluster from a snapshot."""
    from kinmul.backup import transfer
    from kinmul.backup.archive import Archive

    config, archive = load(config_file), Archive(folder)
    with archive.locked(writing=False), display.bar("restoring") as progress:
        work = transfer.restore(config, archive, snapshot, despite_damage=despite_damage, progress=progress)
        report = asyncio.run(work)
    _conclude("restored", report, json)


def _conclude(verb: str, report: "Report", json: bool) -> None:
    text = (
        f"{verb} snapshot {report.snapshot}: {report.objects:,} objects, of which {report.copied:,} were "
        f"copied ({report.copied_bytes / 1e6:,.1f} MB)"
    )
    if report.lost:
        text += (
            f"\n{len(report.lost):,} objects are LOST, such as {report.lost[0]}. A table's chunk is computed "
            "again when it is read; a cohort must be uploaded again"
        )
    display.confirm(text, report, json)
    raise typer.Exit(int(bool(report.lost)))
