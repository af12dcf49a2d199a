"""How a thin matrix reaches its holders: in pieces, which each passes on as they come, along a tree.

So a leader sends it once or twice, however many holders there are.
"""

import asyncio
import contextlib
import time
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from typing import Any

from kinmul.errors import Unavailable
from kinmul.protocol.steps import Ask, Fetch
from kinmul.protocol.tasks import Address
from kinmul.worker.inputs.cache import Recent
from kinmul.worker.steps.links import Links, Reply

PIECE_BYTES = 112 << 10  # each level of the tree lags by the time of two, and each costs a call
FAN_OUT, FAN_OUT_ON_HOST = 2, 5  # holders that fetch from one worker: over its link, and on its own machine
# A holder also asks its next source once no piece has come for so long, for each source that it has left. So
# those who fetch from it wait longer.
QUIET_S = 0.015
KEPT_BYTES = 48 << 20
COMING_S = 1.0  # for which a request for a piece waits for it


def pieces_of(message: memoryview, *, is_local: bool) -> list[Reply]:
    """`is_local` says that it will not leave this machine, so that calls cost more than bytes do."""
    size = PIECE_BYTES * (32 if is_local else 1)
    return [Reply.of(message[at : at + size]) for at in range(0, len(message), size)]


class Tree:
    """For one thin matrix. It grows as holders are asked."""

    def __init__(self, leader: Address, fan_out: int = FAN_OUT) -> None:
        """`fan_out` is the leader's own."""
        self._sources: dict[Address, tuple[Address, ...]] = {leader: ()}
        self._room: dict[str | None, dict[Address, int]] = {None: {leader: fan_out}}  # by host; None is any
        self._room[leader.host] = {leader: FAN_OUT_ON_HOST}
        self._leader, self._replied = leader, deque[Address]()

    def note_reply(self, holder: Address) -> None:
        """It has the whole matrix, so those who are asked from now on get it there."""
        self._replied.append(holder)

    def sources(self, holder: Address, *, doubtful: bool) -> tuple[Address, ...]:
        """Whom it is to ask in turn, which ends with the leader. Nobody depends on a doubtful holder."""
        if holder not in self._sources and self._replied:
            self._replied.rotate(-1)
            self._sources[holder] = self._replied[-1], self._leader
        elif holder not in self._sources:
            room = self._room.get(holder.host) or self._room[None]
            self._sources[holder] = (parent := next(iter(room)), *self._sources[parent])
            if not doubtful:
                if holder.host not in self._room:  # a machine's workers share its link
                    self._room[None][holder] = FAN_OUT
                self._room.setdefault(holder.host, {})[holder] = FAN_OUT_ON_HOST
                room[parent] -= 1
                if not room[parent]:
                    del room[parent]
        return self._sources[holder]


class Pieces:
    """Those of one job's thin matrices that this worker has or awaits, by their checksums."""

    def __init__(self, links: Links) -> None:
        self._links = links
        self._came_at = 0.0  # the latest piece of any matrix
        self._kept: Recent[bytes, Reply] = Recent(KEPT_BYTES)
        self._pinned: dict[bytes, asyncio.Future[Reply]] = {}
        self._pins: Counter[bytes] = Counter()
        self._fetching: dict[tuple[bytes, Address], asyncio.Task[None]] = {}

    @contextlib.contextmanager
    def offering(self, pieces: Sequence[Reply]) -> Iterator[None]:
        """As a leader, for as long as their step lasts."""
        with self._pinning([each.checksum for each in pieces]):
            for each in pieces:
                self._keep(each)
            yield

    async def piece(self, name: bytes) -> Reply:
        with self._pinning([name]) as [found]:
            if not found.done():
                await asyncio.wait([found], timeout=COMING_S)
        if not found.done():
            raise Unavailable("a thin matrix has not come")
        return found.result()

    async def whole(self, ask: Ask) -> bytes:
        """From its first source, and from each next one too whenever the pieces stop coming."""
        is_coming = any(name == ask.pieces[-1] for name, _ in self._fetching)  # for another leader
        with self._pinning(ask.pieces) as wanted:
            if is_coming:
                await self._wait(wanted, QUIET_S * (1 + len(ask.sources)))
            for nth, source in enumerate(ask.sources[:-1]):
                self._fetch_lacking(ask, source)
                await self._wait(wanted, QUIET_S * (len(ask.sources) - nth))
            for found, fetch in self._fetch_lacking(ask, ask.leader):
                either: list[asyncio.Future[Any]] = [found, fetch]
                await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        if not all(each.done() for each in wanted):
            raise Unavailable(f"{ask.leader.name} has not sent its thin matrix")
        return b"".join(each.result().body for each in wanted)

    async def _wait(self, wanted: list[asyncio.Future[Reply]], quiet_s: float) -> None:
        """Until all are here, or nothing has come for so long."""
        left_s = quiet_s
        while left_s > 0.001 and not all(each.done() for each in wanted):
            await asyncio.wait(wanted, timeout=left_s)
            left_s = self._came_at + quiet_s - time.monotonic()

    def _fetch_lacking(
        self, ask: Ask, source: Address
    ) -> list[tuple[asyncio.Future[Reply], asyncio.Task[None]]]:
        async def fetch(name: bytes) -> None:
            try:
                with contextlib.suppress(Unavailable):
                    self._keep(await self._links.call(source, Fetch(ask.job, name)))
                    self._came_at = time.monotonic()
            finally:
                del self._fetching[name, source]

        lacking = [name for name in ask.pieces if not self._pinned[name].done()]
        for name in lacking:
            if (name, source) not in self._fetching:
                self._fetching[name, source] = asyncio.create_task(fetch(name))
        return [(self._pinned[name], self._fetching[name, source]) for name in lacking]

    @contextlib.contextmanager
    def _pinning(self, names: Sequence[bytes]) -> Iterator[list[asyncio.Future[Reply]]]:
        """Meanwhile none of these pieces is dropped to make room."""
        for name in names:
            if name not in self._pinned:
                self._pinned[name] = asyncio.get_running_loop().create_future()
                if kept := self._kept.get(name):
                    self._pinned[name].set_result(kept)
        self._pins.update(names)
        try:
            yield [self._pinned[name] for name in names]
        finally:
            for name in names:
                self._pins[name] -= 1
                if not self._pins[name]:
                    del self._pins[name], self._pinned[name]

    def _keep(self, piece: Reply) -> None:
        self._kept.put(piece.checksum, piece, len(piece.body))
        if (awaited := self._pinned.get(piece.checksum)) and not awaited.done():
            awaited.set_result(piece)
