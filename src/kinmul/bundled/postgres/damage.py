"""Finds the damage to a ledger's disk that PostgreSQL's checksums miss, and sets that disk's data aside.

PostgreSQL believes zeros: a blank block is an unused one, and a transaction without a status never
committed. So whatever it has written needs a witness in another file. `blanks` compares the tables with
their indexes, and `commit_log` compares the transactions' status with a copy.

Any of these may raise a false alarm, and on all standbys at once, since they replay the same log. So:

- Data is set aside only if a second look, after a flush, finds the same loss.
- It is then examined again and again, and counts again as soon as nothing is found.
- It stays on the disk until a copy that is no older has replaced it (`losses.holds_more`).
- If no other copy is left, `kinmul accept-loss` has it count in spite of what was found.
"""

import contextlib
import json
import logging
import re
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from kinmul.bundled.postgres import blanks, blocks, commit_log
from kinmul.bundled.postgres.server import Server
from kinmul.ledger import connect
from kinmul.ledger.replicas import files
from kinmul.supervision.children import NodeFailed
from kinmul.supervision.private_files import write_private

log = logging.getLogger(__name__)

# These two are in the data folder, so that a copy has them too.
_LIST = "kinmul.tables"
_EXCUSED = "kinmul.excused"  # the losses that the operator has accepted, and PostgreSQL's false alarms
_RELATION = re.compile(r"\d+(_fsm|_vm)?")  # the name of the first file of a table or an index
_POLL_S = 5
_REST_S, _REST_FACTOR = 60, 100  # between searches, so that they take at most a hundredth of the time


def examine(server: Server) -> bool:
    """Returns whether the data is set aside after this examination. It then no longer counts as data.

    Only files are read, so PostgreSQL may be running, stopped or crashed.
    """
    if server.damage.exists():
        _take_back_if_sound(server)
    else:
        examine_commit_log(server)
        _look_twice(server, _lost_blocks)
    return server.damage.exists()


def examine_running(server: Server) -> bool:
    """Like `examine`, but first asks PostgreSQL which tables it has now."""
    _ask_postgres(server)
    return server.damage.exists() or examine(server)


def examine_stopped(server: Server) -> None:
    """Like `examine`, but also runs a single ledger's PostgreSQL in private, to learn which tables it has."""
    if not examine(server) and server.has_data:
        with contextlib.suppress(NodeFailed, OSError):  # it says why when it is started to serve
            tables = json.loads(server.ask_privately(files.TABLES))
            _set_aside(server, _as_losses(server, blanks.absent_files(server, tables)))
            if _note_tables(server, tables):
                examine(server)


def examine_if_requested(server: Server) -> None:
    """Lets a PostgreSQL that has stopped at a block of zeros start again, unless its data is set aside."""
    if server.search_request.exists():
        examine(server)
        server.search_request.unlink()


def examine_commit_log(server: Server) -> None:
    """Also brings the commit log's copy up to date, so call it after each checkpoint and each stop."""
    with contextlib.suppress(OSError):
        _look_twice(server, commit_log.examine)


def keep_examining(server: Server) -> None:
    """Runs in a thread."""
    due_at, started_at, control, has_read_all = 0.0, None, b"", False
    while True:
        with contextlib.suppress(OSError):
            before, control = control, (server.data / "global" / "pg_control").read_bytes()
            if control != before:  # a checkpoint
                examine_commit_log(server)
            if (said := _ask_postgres(server)) and started_at != said.started_at:
                due_at, started_at, has_read_all = 0.0, said.started_at, False
            if (began := time.monotonic()) > due_at:
                examine_commit_log(server)  # first, since a row keeps the status that its first reader finds
                if server.has_data:
                    files.hold_in_memory(server.config, server.node)
                    has_read_all = has_read_all or files.read_large_tables(server.config, server.node)
                searching = time.monotonic()
                examine(server)
                due_at = began + max(_REST_S, _REST_FACTOR * (time.monotonic() - searching))
        time.sleep(_POLL_S if started_at else _POLL_S / 10)


def accept(server: Server) -> None:
    """Lets data that was set aside count again, whatever it has lost. PostgreSQL must not be running.

    A lost block's rows stay lost. The second half of `kinmul accept-loss` rebuilds the indexes without them,
    and the excuses, which name the former indexes, then hide no later loss.
    """
    server.record_loss(time.time_ns() // 1000)  # it may have lost a revocation, and no mark would show that
    commit_log.mend(server)
    for file, number in _rotten(server):  # or PostgreSQL would neither index that table nor copy it
        blocks.blank(file, number)
    _excuse(server, _lost_blocks(server) | _absent_files(server))
    server.damage.unlink(missing_ok=True)
    log.warning("this disk's data is used again, since the operator has accepted its losses")


def _look_twice(server: Server, look: Callable[[Server], set[str]]) -> None:
    if not server.has_data or (server.data / "backup_label").exists():  # a copy needs its log first
        return
    try:
        if suspected := _not_excused(server, look(server)):
            log.warning("looking again after a flush, since it seems that %s", min(suspected))
            files.flush(server.config, server.node)
            _set_aside(server, suspected & look(server))
    except (FileNotFoundError, NodeFailed) as error:  # as when the whole folder is being replaced
        log.warning("the disk could not be examined: %s", error)


def _set_aside(server: Server, losses: set[str]) -> None:
    if losses := _not_excused(server, losses):
        log.error("%s; this disk's data is not used any more", min(losses))
        write_private(server.damage, "\n".join(sorted(losses)))


def _take_back_if_sound(server: Server) -> None:
    looks = commit_log.examine, _absent_files, _lost_blocks, _rotten_blocks
    with contextlib.suppress(OSError, NodeFailed):  # what cannot be examined stays aside
        if not any(_not_excused(server, look(server)) for look in looks):
            server.damage.unlink()
            log.warning("this disk's data is used again, since nothing is wrong with it now")


def _not_excused(server: Server, losses: set[str]) -> set[str]:
    excused = _excused(server) if losses else []
    return {loss for loss in losses if _on_any_node(server, loss) not in excused}


def _excuse(server: Server, losses: set[str]) -> None:
    lines = [*_excused(server), *(_on_any_node(server, loss) for loss in losses)]
    write_private(server.data / _EXCUSED, "\n".join(lines))


def _excused(server: Server) -> list[str]:
    file = server.data / _EXCUSED
    return file.read_text(errors="replace").splitlines() if file.exists() else []


def _on_any_node(server: Server, loss: str) -> str:
    return loss.replace(f"{server.data}/", "")


def _lost_blocks(server: Server) -> set[str]:
    tables = _listed(server)
    named = {file: f"{name}, indexed in {own[1]}," for name, *own in tables for file in own}
    return {
        f"block {block} of the ledger's table {named[file]} is lost from {server.data / file}"
        for file, block in blanks.lost(server, tables)
    }


def _rotten_blocks(server: Server) -> set[str]:
    return {f"block {number} of {file} fails its checksum" for file, number in _rotten(server)}


def _rotten(server: Server) -> Iterator[tuple[Path, int]]:
    """Reads every block, at about 15 MB/s. So it is only for data that is under suspicion already."""
    for file in (*server.data.glob("base/*/*"), *server.data.glob("global/*")):
        with contextlib.suppress(FileNotFoundError):  # its table was dropped
            for number, block in enumerate(blocks.of_file(file) if _RELATION.fullmatch(file.name) else ()):
                if block != blocks.BLANK and not blocks.is_intact(block, number):
                    yield file, number


def _absent_files(server: Server) -> set[str]:
    return _as_losses(server, blanks.absent_files(server, _listed(server)))


def _as_losses(server: Server, absent: set[str]) -> set[str]:
    return {f"the ledger's file {server.data / file} is missing or empty" for file in absent}


def _ask_postgres(server: Server) -> files.Files | None:
    """A bad checksum gives errors and no wrong answer, so a single ledger goes on with one."""
    if said := files.ask(server.config, server.node):
        if said.checksum_failed_at and connect.is_replicated(server.config):
            _confirm_bad_checksum(server, f"a checksum failed at {said.checksum_failed_at}")
        _set_aside(server, _as_losses(server, _lost_files(server, said)))
        _note_tables(server, said.tables)
    return said


def _confirm_bad_checksum(server: Server, alarm: str) -> None:
    """PostgreSQL also counts a block that a standby's copy has read while it was being written."""
    if _not_excused(server, {alarm}):
        _look_twice(server, _rotten_blocks)
        if server.has_data:
            _excuse(server, {alarm})


def _lost_files(server: Server, said: files.Files) -> set[str]:
    """A dropped table's files go only after PostgreSQL has ceased to list them, so it is asked again."""
    absent = blanks.absent_files(server, said.tables)
    again = files.ask(server.config, server.node) if absent and server.has_data else None
    return absent & blanks.absent_files(server, again.tables) if again else set()


def _note_tables(server: Server, tables: list[list[str]]) -> bool:
    """Keeps the list for when PostgreSQL does not run. Returns whether it has changed."""
    if has_changed := tables != _listed(server):
        write_private(server.data / _LIST, json.dumps(tables))
    return has_changed


def _listed(server: Server) -> list[list[str]]:
    try:
        return list(json.loads((server.data / _LIST).read_text()))
    except (FileNotFoundError, ValueError):
        return []
