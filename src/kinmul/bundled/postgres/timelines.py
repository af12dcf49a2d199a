"""No two primaries take the same timeline number, since positions on their logs could not be compared.

PostgreSQL takes the number after the last that it has heard of. So a candidate first claims a number in etcd,
and waits until a majority of the nodes have it on disk, for etcd forgets everything in a power cut.
"""

import contextlib
import secrets
import sys
import time
from collections.abc import Mapping
from pathlib import Path

from kinmul.bundled.postgres import patroni
from kinmul.bundled.postgres.etcd import Etcd
from kinmul.errors import Unavailable
from kinmul.ledger.replicas.positions import Standby
from kinmul.supervision.private_files import write_private

_PREFIX = "/kinmul/timelines/"  # for each node, the highest claim that its disk holds
_CLAIM = ""  # under the prefix: the latest claim, and a token that tells it from any other
_FILE = "timeline"
_POLL_S = 0.15


def witness(etcd: Etcd, directory: Path, name: str) -> None:
    """Keeps the highest claim on this node's disk, and says so in etcd. Runs in a thread of its own."""
    file = directory / _FILE
    while True:
        with contextlib.suppress(Unavailable, OSError):
            known = _numbers(etcd.read(_PREFIX))
            text = file.read_text(errors="replace") if file.exists() else ""
            own = int(text) if text.isdecimal() else 0
            if (highest := max([own, *known.values()])) > own:
                write_private(file, str(highest))
            if known.get(name) != highest:
                etcd.put(_PREFIX + name, str(highest))
        time.sleep(_POLL_S)


def latest(etcd: Etcd) -> int:
    """The number that the last candidate has claimed, or 0."""
    return _numbers(etcd.read(_PREFIX)).get(_CLAIM, 0)


class Claim:
    """One candidate's claim. Call `witnesses` before asking for any vote."""

    def __init__(self, etcd: Etcd, name: str) -> None:
        self._etcd, self._name = etcd, name
        self._known: dict[str, int] = {}
        self._earlier: str | None = None  # the claim that we found, or "" if there was none
        self._ours = self._latest = ""

    def witnesses(self) -> set[str]:
        """The nodes that have said which claims they know of. Only their votes may count."""
        values = self._etcd.read(_PREFIX)
        self._known, self._latest = _numbers(values), values.get(_CLAIM, "")
        if self._earlier is None:
            self._earlier = self._latest
        if self._latest not in ("", self._earlier, self._ours):
            # It may have confirmed commits since our votes were cast.
            sys.exit(f"another candidate has claimed a timeline since {self._name} stood")
        return self._known.keys() - {_CLAIM}

    def secure(self, data: Path, voters: Mapping[str, Standby], nodes: int, after: int = 0) -> bool:
        """Whether PostgreSQL will now take a number of its own. If not, call `witnesses` and this again."""
        own = voters[self._name].position[0]
        if not self._ours or self._latest != self._ours:
            heard = (int(file.stem, 16) for file in data.glob("pg_wal/*.history"))
            followed = (voter.position[0] for voter in voters.values())
            number = max(after, *self._known.values(), *heard, *followed) + 1
            self._earlier, self._ours = self._latest, f"{number} {secrets.token_hex(8)}"
            expected = {patroni.LEADER_KEY: self._name, _PREFIX + _CLAIM: self._latest}
            self._etcd.swap(expected, {_PREFIX + _CLAIM: self._ours})
            return False
        number = self._known[_CLAIM]
        if sum(held >= number for name, held in self._known.items() if name != _CLAIM) <= nodes // 2:
            return False
        for skipped in range(own + 1, number):  # PostgreSQL takes the first number that has no file
            if not (file := data / "pg_wal" / f"{skipped:08X}.history").exists():
                write_private(file, "# Another candidate claimed this timeline.\n")
        return True


def _numbers(values: Mapping[str, str]) -> dict[str, int]:
    return {name: int(value.split()[0]) for name, value in values.items()}
