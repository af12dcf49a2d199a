"""Reads PostgreSQL's write-ahead log, as `pg_waldump` describes it."""

import itertools
import re
import subprocess
from collections.abc import Iterator

from kinmul.bundled.postgres import server as postgres
from kinmul.bundled.postgres.server import Checkpoint, Server
from kinmul.supervision.children import NodeFailed

_FILTERS_SINCE = 15  # the version of pg_waldump that first has -R


def changed_blocks(server: Server, file: str, since: Checkpoint) -> set[int]:
    """The file's blocks that have changed, on any timeline. Recovery would write each of them anew."""
    relation = file.replace("base", "1663").replace("global", "1664/0")  # the numbers of those tablespaces
    only = ["-R", relation] if int((server.data / "PG_VERSION").read_text()) >= _FILTERS_SINCE else []
    return {
        int(block)
        for record in _records(server, since, *only)
        for block in re.findall(rf"rel {relation} blk (\d+)", record)
    }


def is_dropped(server: Server, file: str, since: Checkpoint) -> bool:
    return any(re.search(rf" {file}\b", record) for record in _records(server, since, "--rmgr=Transaction"))


def last_commits(server: Server, before: Checkpoint) -> set[int]:
    """The transactions that committed before the checkpoint, in its segment or the previous one."""
    names = [name for name in _segments(server) if before.segment[:8] <= name <= before.segment]
    dump = "".join(_dump(server, "--rmgr=Transaction", name) for name in names[-2:])
    commits = re.findall(r"tx: +(\d+), lsn: (\w+)/(\w+).* desc: COMMIT ", dump)
    return {int(number) for number, high, low in commits if _position(high, low) < before.redo}


def _records(server: Server, since: Checkpoint, *only: str) -> Iterator[str]:
    recent = (name for name in _segments(server) if name[8:] >= since.segment[8:])
    if not _dump(server, "--limit=1", since.segment):
        raise NodeFailed(f"pg_waldump cannot read {since.segment}")
    for _, of_timeline in itertools.groupby(recent, lambda name: name[:8]):
        names = list(of_timeline)
        dump = _dump(server, *only, names[0], names[-1])
        for high, low, record in re.findall(r"lsn: (\w+)/(\w+)(.*)", dump):
            if _position(high, low) >= since.redo:
                yield record


def _position(high: str, low: str) -> int:
    return int(high, 16) << 32 | int(low, 16)


def _segments(server: Server) -> list[str]:
    return sorted(file.name for file in server.data.glob("pg_wal/" + "[0-9A-F]" * 24))


def _dump(server: Server, *words: str) -> str:
    """Its exit code says nothing, since it calls the end of the log an error."""
    argv = [str(postgres.programs(server.config) / "pg_waldump"), *words]
    done = subprocess.run(argv, cwd=server.data, capture_output=True, text=True, errors="replace")
    if done.returncode < 0:
        raise NodeFailed("pg_waldump was killed")
    return done.stdout
