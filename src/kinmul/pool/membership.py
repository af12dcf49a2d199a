"""The list of the pool's addresses, which a coordinator sends to each worker as changes.

A worker's report says which version it has, so changes that are lost, late or repeated do no harm.
"""

from collections.abc import Iterable
from itertools import takewhile

import msgspec

from kinmul.protocol.members import PoolChanges
from kinmul.protocol.tasks import Address

FEWEST_REMEMBERED = 100  # workers that have left. If the pool has more workers, then as many

_decode = msgspec.msgpack.Decoder(PoolChanges).decode


class Membership:
    """A coordinator's list."""

    def __init__(self) -> None:
        self.version = 0
        self._addresses: dict[str, Address] = {}
        self._changed_in: dict[str, int] = {}  # each worker's latest version, oldest first
        self._oldest = 0  # the earliest version from which all changes are still known
        self._encoded: dict[int, bytes] = {}  # by the version that a worker has

    def update(self, addresses: Iterable[Address]) -> bool:
        """True if that makes a new version."""
        before, now = self._addresses, {each.name: each for each in addresses}
        if now == before:
            return False
        self._addresses, self._encoded = now, {}
        self.version += 1
        if len(self._changed_in) > len(now) + max(len(now), FEWEST_REMEMBERED):
            self._changed_in, self._oldest = {}, self.version
        for name in before.keys() | now.keys():
            if before.get(name) != now.get(name):
                self._changed_in.pop(name, None)
                self._changed_in[name] = self.version
        return True

    def changes_since(self, version: int) -> bytes:
        """Encoded `PoolChanges`, or nothing if there are none."""
        if version == self.version:
            return b""
        since = version if version >= self._oldest else 0
        if since not in self._encoded:
            newer = takewhile(lambda name: self._changed_in[name] > since, reversed(self._changed_in))
            names = list(newer if since else self._addresses)
            joined = tuple(self._addresses[name] for name in names if name in self._addresses)
            left = tuple(name for name in names if name not in self._addresses)
            self._encoded[since] = msgspec.msgpack.encode(PoolChanges(since, self.version, joined, left))
        return self._encoded[since]


class MembershipCopy:
    """A worker's copy of one coordinator's list."""

    def __init__(self) -> None:
        self.version = 0
        self._addresses: dict[str, Address] = {}

    @property
    def addresses(self) -> list[Address]:
        return list(self._addresses.values())

    def apply(self, encoded: bytes) -> bool:
        """False if these changes are old, or follow some that it lacks."""
        changes = _decode(encoded)
        if not changes.since <= self.version < changes.version:
            return False
        if not changes.since:
            self._addresses = {}
        self._addresses |= {each.name: each for each in changes.joined}
        for name in changes.left:
            self._addresses.pop(name, None)
        self.version = changes.version
        return True
