"""`kinmul backup`, `restore`, `accept-loss` and `archive`. Each imports the server's packages as it runs."""

import asyncio
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from kinmul.cli import display
from kinmul.cli.nodes import ConfigFile
from kinmul.cli.options import Json
from kinmul.config import load
from kinmul.errors import Unavailable

if TYPE_CHECKING:
    from kinmul.integrity.accepting import Accepted
    from kinmul.ledger.access.withdrawals import Ended
    from kinmul.ops.backup.transfer import TransferReport

ARCHIVE_STALLED_S = 60

Folder = Annotated[Path, typer.Argument(help="The folder of backups.")]


def backup(
    folder: Folder,
    config_file: ConfigFile,
    # It bounds the folder's size, a gain that was not measured. It is off since it deletes snapshots. Use it
    # for scheduled backups. See journal/whose-snapshot.md.
    keep: Annotated[
        int | None, typer.Option(min=1, help="Afterwards, keep only this many of this ledger's snapshots.")
    ] = None,
    # It finds rot in what only earlier snapshots need. It is off since it reads all of those too, and the new
    # snapshot is checked anyway. Use it now and then. See journal/backups.md.
    verify: Annotated[bool, typer.Option("--verify", help="Also check the earlier snapshots.")] = False,
    json: Json = False,
) -> None:
    """Add a snapshot of a running cluster to a folder, copying only what is new."""
    from kinmul.ops.backup import transfer
    from kinmul.ops.backup.archive import Archive

    config, archive = load(config_file), Archive(folder)
    with archive.locked(writing=True), display.bar("backing up") as progress:
        report = asyncio.run(transfer.back_up(config, archive, progress=progress))
        others = transfer.prune(config, archive, keep) if keep and not report.lost else []
        report.damaged = archive.damaged(report.snapshot) if verify else []
    if others:
        display.remark(
            f"kept {len(others):,} snapshots that this ledger did not write, such as {others[-1]}; restore "
            f"one if this cluster was rebuilt, or delete them from {folder / 'snapshots'} once you are sure"
        )
    _conclude("wrote", report, json)


def restore(
    folder: Folder,
    config_file: ConfigFile,
    snapshot: Annotated[
        str | None, typer.Option(help="The snapshot to restore. Default: the latest, if that is unambiguous.")
    ] = None,
    # It restores what is sound, a gain that was not measured. It is off since the cluster then lacks data.
    # Use it when no snapshot is whole. See journal/backups.md.
    despite_damage: Annotated[
        bool, typer.Option("--despite-damage", help="Go on without objects that fail their hashes.")
    ] = False,
    # It spares users new tokens and sharing again. It is off since it revives whatever was withdrawn after
    # the last backup. Use it for a planned move. See journal/backups.md.
    keep_access: Annotated[
        bool,
        typer.Option("--keep-access", help="Keep the snapshot's tokens and shares, as for a planned move."),
    ] = False,
    json: Json = False,
) -> None:
    """Fill a fresh, running cluster from a snapshot."""
    from kinmul.ops.backup import transfer
    from kinmul.ops.backup.archive import Archive

    config, archive = load(config_file), Archive(folder)
    with archive.locked(writing=False), display.bar("restoring") as progress:
        work = transfer.restore(
            config,
            archive,
            snapshot,
            despite_damage=despite_damage,
            keep_access=keep_access,
            progress=progress,
        )
        report = asyncio.run(work)
    _conclude("restored", report, json, _of_access(report))


def accept_loss(
    config_file: ConfigFile,
    # It spares users new tokens and sharing again. It is off since it revives whatever was withdrawn in the
    # lost time. Use it if you know that nothing was. See journal/accepting-a-loss.md.
    keep_access: Annotated[
        bool, typer.Option("--keep-access", help="Keep an old ledger's tokens and shares, even revoked ones.")
    ] = False,
    directory: Annotated[
        Path | None, typer.Option("--dir", help="The only ledger's folder, if that says that it is damaged.")
    ] = None,
) -> None:
    """Go on with a ledger or store that is on an old, a new or a damaged disk, and give up what it lacks."""
    from kinmul.bundled.postgres import damage, last_resort, promotion
    from kinmul.integrity import accepting
    from kinmul.ops.nodes import ledger_node, node

    config = load(config_file)
    if server := ledger_node.damaged_and_alone(config, config_file.parent, directory):
        node.occupy(server.directory)
        damage.accept(server)
        display.remark("The ledger's disk counts again. Start the ledger, and run this command once more.")
        return
    # First, since there is no primary to ask until then.
    if of_replicas := last_resort.accept(config) or promotion.accept_loss(config):
        display.remark(f"This loss is now accepted: {of_replicas}.")
    done = (
        accepting.accept_loss(config, keep_access=keep_access) if config.store_urls else accepting.Accepted()
    )
    for line in _of_acceptance(done, config.secrets.admin_token):
        display.remark(line)
    if not (of_replicas or done.lost or done.moved):
        display.remark("The ledger and the store agree, so nothing was changed.")


def _of_acceptance(done: "Accepted", admin_token: str) -> Iterator[str]:
    if done.moved:
        yield "The ledger's move is now accepted. Its former database counts as an old disk."
    if done.lost:
        yield f"This loss is now accepted: {done.lost}."
        yield "If a store node has refused to start, start it again. `kinmul doctor` then names lost cohorts."
    if done.deleted:
        yield f"{len(done.deleted):,} cohorts and tables that were deleted in the lost time stay deleted."
    if done.unknown:
        fate = (
            "Another ledger has used this bucket, so they stay. Remove them if nobody needs them"
            if done.erased_after_s is None
            else f"They will be erased in {done.erased_after_s / 3600:.2g} hours"
        )
        yield f"The ledger does not know these parts of the bucket: {', '.join(done.unknown)}. {fate}."
    if done.ended:
        yield _of_ended(done.ended, admin_token)


def archive(config_file: ConfigFile) -> None:
    """Wait until every table that is done is in the store, as before an upgrade or a shutdown."""
    from kinmul.integrity.agreement import known_mismatch
    from kinmul.ops.draining import drain_archive

    config = load(config_file)
    with display.bar("archiving") as progress:
        left = drain_archive(config, ARCHIVE_STALLED_S, progress)
    if config.store_urls and (why := known_mismatch(config)):  # then the ledger's count proves nothing
        raise Unavailable(why)
    if left:
        raise Unavailable(
            f"{left:,} tiles are not archived, and none was in the last {ARCHIVE_STALLED_S} s; see whether "
            "the coordinators, the workers and the store are up, and whether the store has room"
        )
    display.remark("every table that was done is archived")


def _conclude(verb: str, report: "TransferReport", json: bool, afterword: str = "") -> None:
    text = (
        f"{verb} snapshot {report.snapshot}: {report.objects:,} objects, of which {report.copied:,} were "
        f"copied ({report.copied_bytes / 1e6:,.1f} MB)"
    )
    if report.unarchived:
        text += (
            f"\n{report.unarchived:,} tiles could not be archived first, so the snapshot lacks them. A "
            "restored cluster would compute them again, unless their cohort's owner was erased"
        )
    if gone := sorted(set(report.lost) - set(report.unanswered)):
        text += (
            f"\n{len(gone):,} objects are LOST, such as {gone[0]}. A table's tile is computed again when it "
            "is read; a cohort must be uploaded again"
        )
    if report.unanswered:
        text += (
            f"\n{len(report.unanswered):,} objects may be LOST, such as {report.unanswered[0]}: the store "
            "serves others but is silent on these, so the snapshot lacks them and reading them fails. Bring "
            "back every store node and back up again. If `kinmul doctor` still calls them unfound, give them "
            "up as docs/store.md says"
        )
    if report.damaged:
        text += (
            f"\nThese earlier snapshots are DAMAGED, in files that this cluster cannot give again: "
            f"{', '.join(report.damaged)}. Mend them from another copy of the folder, or delete them"
        )
    display.confirm(text + afterword, report, json)
    raise typer.Exit(int(bool(report.lost or report.damaged)))


def _of_access(report: "TransferReport") -> str:
    withdrawn, text = report.withdrawn, ""
    if withdrawn.tokens or withdrawn.shares:
        text += (
            f"\nAs later snapshots have it, {withdrawn.shares:,} shares and places in groups were taken "
            f"back, and {withdrawn.tokens:,} tokens were ended. `kinmul user list` shows who needs a new one."
        )
    if withdrawn.erased:
        text += (
            f"\nThese users were erased later: {', '.join(withdrawn.erased)}. Their data is back, but closed "
            "to everybody, apart from what they have shared since the erasure. Run `kinmul user erase` "
            "again, unless that was a mistake."
        )
    if report.unread:
        text += f"\nThese files are damaged, and may have told of more: {', '.join(report.unread)}."
    text += (
        "\nA restore cannot know what was done after the last backup into this folder. Whatever was deleted "
        "or erased after the restored snapshot is back."
    )
    if not (ended := report.ended):
        return text + (
            " Tokens that were revoked or replaced since then WORK AGAIN, and what was unshared is shared "
            "again, so repeat all that."
        )
    return f"{text} {_of_ended(ended, report.admin_token)}"


def _of_ended(ended: "Ended", admin_token: str | None) -> str:
    return (
        f"Any access may have been withdrawn, so {len(ended.tokens):,} tokens, {len(ended.shares):,} shares "
        f"and {len(ended.members):,} places in groups were ended. The administrator's token is now:"
        f"\n  export KINMUL_TOKEN={admin_token}"
        "\nRun `kinmul user token NAME` for each user who should still have access. These had it: "
        f"{', '.join(ended.tokens) or 'nobody'}."
        "\nOwners see what was ended in `kinmul audit`, and grant it again with `kinmul share` and "
        "`kinmul groups add`. What was filtered from a colleague's cohort waits 14 days for that."
    )
