"""Reads PostgreSQL's write-ahead log, as `pg_waldump` describes it."""

import itertools
import re
from collections.abc import Collection, Iterator
from subprocess import DEVNULL, PIPE, Popen

from kinmul.bundled.postgres import server as postgres
from kinmul.bundled.postgres.server import Checkpoint, Server
from kinmul.supervision.children import NodeFailed

SEGMENT_BYTES = 16 << 20


def changed_blocks(server: Server, files: Collection[str], since: Checkpoint) -> Iterator[tuple[str, int]]:
    """Yields the blocks of these files that have changed, on any timeline. Recovery would write each anew."""
    # The log has the numbers of those two tablespaces.
    by_relation = {file.replace("base", "1663").replace("global", "1664/0"): file for file in files}
    for record in _records(server, since):
        for relation, block in re.findall(r"rel ([\d/]+) blk (\d+)", record):
            if relation in by_relation:
                yield by_relation[relation], int(block)


def is_dropped(server: Server, file: str, since: Checkpoint) -> bool:
    return any(re.search(rf" {file}\b", record) for record in _records(server, since, "--rmgr=Transaction"))


def next_transaction(server: Server, checkpoint: Checkpoint) -> int:
    """Returns the first transaction that had not begun at the checkpoint.

    pg_control's NextXID will not do. A standby raises that at each checkpoint that it replays, and flushes
    its files only minutes later.
    """
    high, low = (int(half, 16) for half in checkpoint.record.split("/"))
    first = f"{checkpoint.segment[:8]}{high:08X}{low // SEGMENT_BYTES:08X}"
    # It may go on in the next segment. Without names, pg_waldump would open any file, even a blank spare.
    last = min((name for name in _segments(server) if name[:8] == first[:8] and name > first), default=first)
    record = "".join(_dump(server, f"--start={checkpoint.record}", "--limit=1", first, last))
    if found := re.search(r"CHECKPOINT_.*; xid \d+:(\d+);", record):
        return int(found[1])
    raise NodeFailed(f"pg_waldump finds no checkpoint at {checkpoint.record}")


def committed(server: Server, transactions: set[int], before: Checkpoint) -> set[int]:
    """Returns those that committed before the checkpoint, in its segment or the previous one."""
    if not transactions:
        return set()
    names = [name for name in _segments(server) if before.segment[:8] <= name <= before.segment]
    dump = "".join(line for name in names[-2:] for line in _dump(server, "--rmgr=Transaction", name))
    commits = re.findall(r"tx: +(\d+), lsn: (\w+)/(\w+).* desc: COMMIT ", dump)
    return transactions & {int(number) for number, high, low in commits if _position(high, low) < before.redo}


def _records(server: Server, since: Checkpoint, *only: str) -> Iterator[str]:
    recent = (name for name in _segments(server) if name[8:] >= since.segment[8:])
    if not list(_dump(server, "--limit=1", since.segment)):
        raise NodeFailed(f"pg_waldump cannot read {since.segment}")
    for _, of_timeline in itertools.groupby(recent, lambda name: name[:8]):
        names = list(of_timeline)
        for line in _dump(server, *only, names[0], names[-1]):
            record = re.search(r"lsn: (\w+)/(\w+)(.*)", line)
            if record and _position(record[1], record[2]) >= since.redo:
                yield record[3]


def _position(high: str, low: str) -> int:
    return int(high, 16) << 32 | int(low, 16)


def _segments(server: Server) -> list[str]:
    return sorted(file.name for file in server.data.glob("pg_wal/" + "[0-9A-F]" * 24))


def _dump(server: Server, *words: str) -> Iterator[str]:
    """Yields its lines. Its exit code says nothing, since it calls the end of the log an error."""
    argv = [str(postgres.programs(server.config) / "pg_waldump"), *words]
    with Popen(argv, cwd=server.data, stdout=PIPE, stderr=DEVNULL, text=True, errors="replace") as dump:
        yield from dump.stdout or ()
    if dump.returncode < 0:
        raise NodeFailed("pg_waldump was killed")
