"""How a thin matrix reaches its holders: in pieces, which each passes on as they come, along a tree.

So a leader sends it once or twice, however many holders there are.
"""

import asyncio
import contextlib
import statistics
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
# A holder also asks its next source after so many times as long as such a matrix usually takes, and so long
# for each source that it has left, so that those who fetch from it wait longer.
LATE, RELAY_S = 1.5, 0.015
SLOWEST_BYTES_S = 10e6  # until it knows how long that is
KEPT_BYTES = 48 << 20
COMING_S = 1.0  # for which a request for a piece waits for it


def pieces_of(message: memoryview) -> list[Reply]:
    return [Reply.of(message[at : at + PIECE_BYTES]) for at in range(0, len(message), PIECE_BYTES)]


class Tree:
    """For one thin matrix. It grows as holders are asked."""

    def __init__(self, leader: Address, fan_out: int = FAN_OUT) -> None:
        """`fan_out` is the leader's own."""
        self._sources: dict[Address, tuple[Address, ...]] = {leader: ()}
        self._room: dict[str | None, dict[Address, int]] = {None: {leader: fan_out}}  # by host; None is any
        self._room[leader.host] = {leader: FAN_OUT_ON_HOST}

    def sources(self, holder: Address, *, doubtful: bool) -> tuple[Address, ...]:
        """Whom it is to ask in turn, which ends with the leader. Nobody depends on a doubtful holder."""
        if holder not in self._sources:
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
        self._took_s: dict[int, deque[float]] = {}  # the latest matrices, by their numbers of pieces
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
        """From its first source, and from each next one too while that takes long."""
        began, count = time.monotonic(), len(ask.pieces)
        took_s = self._took_s.setdefault(count, deque([count * PIECE_BYTES / SLOWEST_BYTES_S], maxlen=7))
        bytes_s = LATE * statistics.median(took_s)
        is_coming = all(name in self._pins for name in ask.pieces)  # for another leader's request
        with self._pinning(ask.pieces) as wanted:
            for nth, source in enumerate(ask.sources[:-1]):
                if nth or not is_coming:
                    self._fetch_lacking(ask, source)
                if not (await asyncio.wait(wanted, timeout=bytes_s + RELAY_S * (len(ask.sources) - nth)))[1]:
                    break
            else:
                if is_coming and len(ask.sources) == 1:
                    await asyncio.wait(wanted, timeout=bytes_s + RELAY_S)
                for found, fetch in self._fetch_lacking(ask, ask.leader):
                    either: list[asyncio.Future[Any]] = [found, fetch]
                    await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        if not all(each.done() for each in wanted):
            raise Unavailable(f"{ask.leader.name} has not sent its thin matrix")
        if not is_coming:
            took_s.append(time.monotonic() - began)
        return b"".join(each.result().body for each in wanted)

    def _fetch_lacking(
        self, ask: Ask, source: Address
    ) -> list[tuple[asyncio.Future[Reply], asyncio.Task[None]]]:
        async def fetch(name: bytes) -> None:
            try:
                with contextlib.suppress(Unavailable):
                    self._keep(await self._links.call(source, Fetch(ask.job, name)))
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
