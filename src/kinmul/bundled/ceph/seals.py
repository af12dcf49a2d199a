"""How a node that was stopped in order shows that its disk is its newest.

A disk cannot vouch for itself, since a snapshot holds all that is on it. So each start of a node has a random
ID, which three other nodes remember: its keepers. A node that stops in order leaves a seal, which names its
start. The seal holds if two keepers have heard of no later start. No daemon starts until two keepers have
heard of the new start, so a seal that has been used never holds again.

In a store of three a node has only two keepers. So that it can start without one, its seal names the other,
whose word is then enough.
"""

import contextlib
import secrets
from collections.abc import Sequence
from pathlib import Path

import msgspec

from kinmul import disks
from kinmul.bundled.ceph.programs import number
from kinmul.bundled.ceph.reports import Heard
from kinmul.bundled.ceph.rules import Reports
from kinmul.config import Node
from kinmul.supervision.private_files import write_private

_KEEPERS, _MAJORITY = 3, 2


def is_keeper(node: Node, peers: Sequence[Node]) -> bool:
    """The first four nodes are, so that each of them has three others."""
    return sum(number(peer) < number(node) for peer in peers) <= _KEEPERS


class Seal(msgspec.Struct, frozen=True):
    start: str
    keepers: tuple[str, ...]


class Start:
    """One start of a node, with the seal that it found on its disk."""

    def __init__(self, node: Node, peers: Sequence[Node], found: Seal | None) -> None:
        self.id, self._node, self._found = secrets.token_hex(8), node, found
        self._keepers = sorted(peers, key=number)[:_KEEPERS]
        self._named = found.keepers if found and len(peers) < _KEEPERS else ()
        self._heard_by: set[str] = set()
        self._vouchers: set[str] = set()

    @property
    def is_vouched_for(self) -> bool:
        by_name = bool(self._named) and self._vouchers.issuperset(self._named)
        return by_name or len(self._vouchers) >= _MAJORITY

    def waits(self, others: Reports) -> str:
        """Whom it waits for, or "" once the seal holds or no earlier seal can hold again."""
        for peer in others.keys() & self._keepers:
            heard = others[peer].heard.get(self._node.name)
            if not heard or heard.last == self.id:  # one that remembers no start vouches for none
                self._heard_by.add(peer.name)
            if self._found and heard == Heard(self.id, self._found.start):
                self._vouchers.add(peer.name)
        if self.is_vouched_for or len(self._heard_by) >= _MAJORITY:
            return ""
        silent = sorted(set(self._named) - self._heard_by)
        return (
            f"{' and '.join(silent) or 'the other nodes'} to return, because its own disk may be an old copy"
        )

    def seal(self, likeliest: Node) -> Seal:
        """Names the keeper that is likeliest to be there at the next start."""
        return Seal(self.id, (likeliest.name,))


class Keeper:
    """Remembers the other nodes' last starts, in a file for each. One thread may call `note`."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.heard = {file.name: Heard(file.read_text(errors="replace")) for file in folder.glob("store-*")}
        self._known = {each.last for each in self.heard.values()}  # a late report must not bring one back

    def note(self, others: Reports) -> None:
        for peer, report in others.items():
            if report.start and report.start not in self._known:
                self._record(self._folder / peer.name, report.start)
                self._known.add(report.start)
                before = self.heard.get(peer.name, Heard(""))
                self.heard = self.heard | {peer.name: Heard(report.start, before.last)}

    def _record(self, file: Path, start: str) -> None:
        """To forget the former start is what matters, and that works on a full disk too."""
        if file.exists():
            file.unlink()
            disks.sync(self._folder)
        with contextlib.suppress(OSError):
            self._folder.mkdir(exist_ok=True)
            write_private(file, start)
