"""Finds the damage to a ledger's disk that PostgreSQL's checksums miss, and takes that disk out of use.

PostgreSQL believes zeros: a blank block is an unused one, and a transaction without a status never
committed. So whatever it has written needs a witness in another file. `blanks` compares the tables with
their indexes, and `commit_log` compares the transactions' status with a copy.
"""

import contextlib
import json
import logging
import time

from kinmul.bundled.postgres import blanks, commit_log
from kinmul.bundled.postgres.server import Server
from kinmul.ledger import connect
from kinmul.ledger.replicas import files
from kinmul.supervision.children import NodeFailed
from kinmul.supervision.private_files import write_private

log = logging.getLogger(__name__)

_LIST = "kinmul.tables"  # in the data folder, so that a copy has it too
_POLL_S = 5
_REST_S, _REST_FACTOR = 60, 100  # between searches, so that they take at most a hundredth of the time


def examine(server: Server) -> bool:
    """Whether the data is damaged. It is then marked, and no longer counts as data.

    Only files are read, so PostgreSQL may be running, stopped or crashed.
    """
    examine_commit_log(server)
    tables = _listed(server) if _is_whole(server) else []
    with contextlib.suppress(FileNotFoundError, NodeFailed):  # the whole folder may be replaced
        lost = blanks.lost(server, tables)
        files_of_lost = {file for file, _ in lost}
        suspects = [table for table in tables if files_of_lost.intersection(table[1:])]
        if confirmed := lost & blanks.lost(server, suspects):
            file, block = min(confirmed)
            name = next(name for name, *own in suspects if file in own)
            _mark(server, f"block {block} of the ledger's table {name} is lost from {server.data / file}")
    return server.damage.exists()


def examine_running(server: Server) -> bool:
    """Like `examine`, but first asks PostgreSQL which tables it has now."""
    _ask_postgres(server)
    return examine(server)


def examine_stopped(server: Server) -> None:
    """Like `examine`, but also runs a single ledger's PostgreSQL in private, to learn which tables it has."""
    if not examine(server) and server.has_data:
        with contextlib.suppress(NodeFailed, OSError):  # it says why when it is started to serve
            tables = json.loads(server.ask_privately(files.TABLES))
            _mark_lost(server, blanks.absent_files(server, tables))
            if _note_tables(server, tables):
                examine(server)


def examine_commit_log(server: Server) -> None:
    """Also brings the commit log's copy up to date, so call it after each checkpoint and each stop."""
    with contextlib.suppress(OSError, NodeFailed):
        if _is_whole(server) and commit_log.examine(server) and (loss := commit_log.examine(server)):
            _mark(server, loss)


def keep_examining(server: Server) -> None:
    """Runs in a thread."""
    due_at, started_at, control = 0.0, None, b""
    while True:
        with contextlib.suppress(OSError):
            before, control = control, (server.data / "global" / "pg_control").read_bytes()
            if control != before:  # a checkpoint
                examine_commit_log(server)
            if (said := _ask_postgres(server)) and started_at != said.started_at:
                due_at, started_at = 0.0, said.started_at
            if (began := time.monotonic()) > due_at:
                examine_commit_log(server)  # first, since a row keeps the status that its first reader finds
                if server.has_data:
                    files.hold_in_memory(server.config, server.node)
                examine(server)
                due_at = began + max(_REST_S, _REST_FACTOR * (time.monotonic() - began))
        time.sleep(_POLL_S if started_at else _POLL_S / 10)


def _is_whole(server: Server) -> bool:
    return server.has_data and not (server.data / "backup_label").exists()  # a copy needs its log first


def _mark(server: Server, damage: str) -> None:
    log.error("%s; this disk's data is not used any more", damage)
    write_private(server.damage, damage)


def _mark_lost(server: Server, lost: set[str]) -> None:
    if lost:
        _mark(server, f"the ledger's file {server.data / min(lost)} is missing or empty")


def _ask_postgres(server: Server) -> files.Files | None:
    """A bad checksum gives errors and no wrong answer, so a single ledger goes on with one."""
    if said := files.ask(server.config, server.node):
        if said.checksum_failures and server.has_data and connect.is_replicated(server.config):
            _mark(server, f"a block in {server.data} has failed its checksum")
        _mark_lost(server, _lost_files(server, said))
        _note_tables(server, said.tables)
    return said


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
