"""Reading parts of segments from whichever holder answers first, or from the store.

A request that is late at all of a segment's holders stays open. The ledger is told, so that a coordinator has
the segment computed again (`coordinator/results/late_reads.py`). As soon as the ledger names another place,
that is asked too, and the first answer wins.
"""

import asyncio
import contextlib
import itertools
import math
import random
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from functools import partial
from http import HTTPStatus
from typing import cast

from kinmul.config import MIB, Config
from kinmul.data.chunks import digest
from kinmul.errors import Corrupt, Unavailable
from kinmul.ledger.fairness import RESERVED, FairSlots, on_behalf_of
from kinmul.ledger.records.segments import Segments, StoredSegment
from kinmul.net import http, tls
from kinmul.net.bulk import BulkClient
from kinmul.net.policy import Attempt, Declined, Policy
from kinmul.protocol.segments import EMPTY_TILE
from kinmul.store import keys
from kinmul.store.client import Mismatch, Missing, Store

LATE_S = 0.05  # after which the second holder is asked too
ALL_LATE_S = 0.5  # beyond the usual time, from when the last holder was asked. The ledger is then told
SILENT_S = 1.0  # after which a request to silent holders fails, and may be made afresh
LOOK_AGAIN_S = 0.1  # between looks at where the ledger says that a segment lies
PARTS_PER_REQUEST = 64  # to a holder. Their names must fit the request's first line
GAP_BYTES = MIB // 2  # between two parts of an object, which take less time to read than a request does
THREADED_BYTES = MIB // 4  # parts that are larger, on average, are hashed beside the event loop
AT_ONCE = 32  # requests for one reader
STREAMS_PER_STORE_NODE = 12  # enough to keep it busy, though each read picks its node at random
FEWEST_STREAMS, EXTERNAL_STREAMS = 32, 512
FEWEST_OF_A_PROCESS = 4  # since connections fall unevenly on the processes

Outcome = bytes | Corrupt | Unavailable


def store_streams(config: Config, processes: int) -> int:
    """Returns how many reads each of a gateway's processes may have under way at the store.

    A store only queues what it cannot serve, and uploads and the inputs of jobs would wait in that queue.
    """
    bundled = max(FEWEST_STREAMS, STREAMS_PER_STORE_NODE * len(config.nodes_of("store")))
    total = config.policy.read_streams or (EXTERNAL_STREAMS if config.external.store_urls else bundled)
    return max(FEWEST_OF_A_PROCESS, total // max(1, processes * len(config.gateways)))


class Wanted:
    """One tile of a segment, or all of it."""

    __slots__ = "part", "segment", "tile"

    def __init__(self, segment: StoredSegment, tile: int | None = None) -> None:
        self.segment, self.tile = segment, tile
        self.part = segment.whole if tile is None else segment.part_of(tile)


class _Read:
    """The state of one call. A part goes by its position in `wanted`, and may have several requests."""

    def __init__(self, wanted: Sequence[Wanted], user: str = "") -> None:
        self.user = user
        self.wanted = list(wanted)  # each with the latest place that is known
        self.outcomes: list[Outcome] = [b"" if each.tile is None else EMPTY_TILE for each in wanted]
        self.open = {at for at, each in enumerate(wanted) if each.part.size}  # without a final outcome
        self.requests = Counter[int]()  # for each part, those that have not ended
        # The open parts for which there is nobody left to ask, each with the looks that it has waited since.
        # Looks are counted, and not seconds, so that a pause of this process is not blamed on the holders.
        self.looks: dict[int, int] = {}
        self.streams: set[asyncio.Task[None]] = set()
        self.ended: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def asked_everyone(self, parts: dict[int, Wanted]) -> None:
        for at, each in parts.items():
            if at in self.open and self.wanted[at].segment.copies == each.segment.copies:
                self.looks.setdefault(at, 0)

    def note(self, parts: dict[int, Wanted], outcomes: Sequence[Outcome]) -> None:
        """Takes the outcomes of one request. `Unavailable` leaves a part open."""
        self.requests.subtract(parts.keys())
        for at, outcome in zip(parts, outcomes, strict=True):
            if at in self.open:
                self.outcomes[at] = outcome
                if not isinstance(outcome, Unavailable):
                    self.open.remove(at)
                    self.looks.pop(at, None)
        self.asked_everyone(parts)
        if not (self.open or self.ended.done()):
            self.ended.set_result(None)

    def relocate(self, latest: dict[int, StoredSegment]) -> list[int]:
        """Takes the ledger's segments, by their first tiles. Returns the parts that have a new place."""
        moved = []
        for at in list(self.looks):
            before = self.wanted[at]
            if segment := latest.get(before.segment.tile):
                self.wanted[at] = Wanted(segment, before.tile)
                if segment.copies != before.segment.copies:
                    del self.looks[at]
                    moved.append(at)
        return moved

    def watch(self, task: asyncio.Task[None]) -> None:
        """The task is cancelled at the end of the read, and an error of its own ends the read."""

        def pass_on(_: object) -> None:
            self.streams.discard(task)
            error = None if task.cancelled() else task.exception()
            if error and not self.ended.done():
                self.ended.set_exception(error)

        self.streams.add(task)
        task.add_done_callback(pass_on)


class Reader:
    """All bytes that it returns have their digest. One call reads one table."""

    def __init__(self, config: Config, segments: Segments, store: Store, processes: int = 1) -> None:
        self._segments, self._store = segments, store
        self._store_turns = FairSlots(store_streams(config, processes) + RESERVED)  # for other users' reads
        self._workers = BulkClient(config.secrets.pool_key, tls.pool_context(config))
        # A frozen holder can hold up every read that is under way, and each of those needs a backup.
        self._policy = Policy("holder", min_delay_s=LATE_S, burst=2 * AT_ONCE, in_flight=http.MAX_ASKING)

    async def read(self, wanted: Sequence[Wanted], wait_s: float, user: str = "") -> list[Outcome]:
        """Follows segments that are archived or computed again meanwhile. Retries for `wait_s` seconds."""
        read = _Read(wanted, user)
        if not read.open:
            return read.outcomes
        first = self._ask(read, read.open)
        read.watch(asyncio.create_task(self._follow(read, first, time.monotonic() + wait_s)))
        try:
            await read.ended
        finally:
            for task in read.streams:
                task.cancel()
        return read.outcomes

    async def read_once(self, wanted: Sequence[Wanted]) -> list[Outcome]:
        """Asks only at the places given, and tells the ledger nothing."""
        read = _Read(wanted)
        await asyncio.gather(*self._ask(read, read.open))
        return read.outcomes

    async def _follow(self, read: _Read, first: list[asyncio.Task[None]], deadline: float) -> None:
        """Makes further requests for the open parts, until none is under way after the deadline."""
        await asyncio.wait(first, timeout=LOOK_AGAIN_S)
        while time.monotonic() < deadline or any(read.requests[at] for at in read.open):
            moved = []
            with contextlib.suppress(Unavailable):  # the holders may answer while the ledger is away
                moved = await self._look(read) if read.looks else []
            failed = [at for at in read.looks if not read.requests[at]] if time.monotonic() < deadline else []
            self._ask(read, moved + failed)
            await asyncio.sleep(LOOK_AGAIN_S)
        if not read.ended.done():
            read.ended.set_result(None)

    async def _look(self, read: _Read) -> list[int]:
        """Tells the ledger which segments are late. Returns the parts that it now has at another place."""
        table_id, late_s = read.wanted[0].segment.table_id, ALL_LATE_S + self._policy.hedge_delay_s
        waiting = {at: read.wanted[at].segment for at in read.looks}
        late = [each for at, each in waiting.items() if read.looks[at] * LOOK_AGAIN_S >= late_s]
        read.looks = {at: looks + 1 for at, looks in read.looks.items()}
        if held := [each.tile for each in late if not each.is_archived]:
            await self._segments.want(table_id, held)
        latest = await self._segments.named(table_id, list({each.tile for each in waiting.values()}))
        if not latest:
            raise Missing("the table was deleted")
        return read.relocate({each.tile: each for each in latest})

    def _ask(self, read: _Read, asked: Iterable[int]) -> list[asyncio.Task[None]]:
        """Starts requests for these parts. Those in one object, or with the same holders, share one."""
        requests = [{at: read.wanted[at] for at in places} for places in _requests(read.wanted, asked)]
        read.requests.update(itertools.chain.from_iterable(requests))
        waiting = iter(requests)

        async def stream() -> None:
            for parts in waiting:
                asked_everyone = partial(read.asked_everyone, parts)
                read.note(parts, await self._fetch(list(parts.values()), read.user, asked_everyone))

        streams = [asyncio.create_task(stream()) for _ in requests[:AT_ONCE]]
        for task in streams:
            read.watch(task)
        return streams

    async def _fetch(
        self, wanted: Sequence[Wanted], user: str, asked_everyone: Callable[[], None]
    ) -> list[Outcome]:
        try:
            if wanted[0].segment.is_archived:
                return await self._from_store(wanted, user)
            return await self._from_holders(wanted, asked_everyone)
        except (Corrupt, Unavailable) as error:
            return [error] * len(wanted)

    async def _from_store(self, wanted: Sequence[Wanted], user: str) -> list[Outcome]:
        """`wanted` are in the order of one object."""
        key = keys.table_tile(*wanted[0].segment.place)
        starts = [each.segment.start + each.part.start for each in wanted]
        with on_behalf_of(user):
            async with self._store_turns.held(None):
                data = await self._store.get_range(key, first := starts[0], starts[-1] + wanted[-1].part.size)
        found = await _checked(data, [start - first for start in starts], wanted)
        rotten = Mismatch(f"the store has {key}, but it fails its hash")
        return [rotten if each is None else each for each in found]

    async def _from_holders(
        self, wanted: Sequence[Wanted], asked_everyone: Callable[[], None]
    ) -> list[Outcome]:
        segment = wanted[0].segment
        unasked = set(segment.holders.values())
        names = ",".join(f"{each.segment.digest}.{each.part.start}.{each.part.size}" for each in wanted)

        async def send(attempt: Attempt) -> list[Outcome]:
            unasked.discard(attempt.endpoint)
            if not unasked:
                asked_everyone()
            reply = await self._workers.request(attempt, "GET", f"/segments/{segment.table_id}/{names}")
            starts = itertools.accumulate((each.part.size for each in wanted[:-1]), initial=0)
            found = await _checked(bytes(reply.body), starts, wanted)
            if reply.status != HTTPStatus.OK or None in found:
                raise Declined("it has no sound copy")
            return cast(list[Outcome], found)

        holders = random.sample(list(segment.holders.values()), len(segment.holders))
        with contextlib.suppress(Unavailable):
            return await self._policy.call(holders, send, timeout_s=SILENT_S + self._policy.hedge_delay_s)
        if not segment.good and (why := await self._segments.why_beyond_repair(segment.table_id)):
            raise Missing(why)
        raise Unavailable(
            f"tile {segment.tile} of job {segment.table_id} is not archived yet, and no worker that holds it "
            "answers; it is not lost, so try again when the workers are up"
        )


def _requests(wanted: Sequence[Wanted], asked: Iterable[int]) -> list[list[int]]:
    """The positions of the parts that each request fetches, for those at the positions `asked`."""
    by_source: dict[Hashable, list[int]] = defaultdict(list)
    for at in sorted(asked):
        segment = wanted[at].segment
        by_source[segment.place if segment.is_archived else frozenset(segment.holders)].append(at)
    requests = []
    for source, places in by_source.items():
        if isinstance(source, tuple):
            requests += _near_each_other(wanted, places)
        else:
            requests += [
                places[at : at + PARTS_PER_REQUEST] for at in range(0, len(places), PARTS_PER_REQUEST)
            ]
    return requests


def _near_each_other(wanted: Sequence[Wanted], places: list[int]) -> list[list[int]]:
    runs, end = list[list[int]](), -math.inf
    for start, at in sorted((wanted[at].segment.start + wanted[at].part.start, at) for at in places):
        if start > end + GAP_BYTES:
            runs.append([])
        runs[-1].append(at)
        end = start + wanted[at].part.size
    return runs


async def _checked(data: bytes, starts: Iterable[int], wanted: Sequence[Wanted]) -> list[bytes | None]:
    """The parts that begin there, and None for each that lacks its digest."""

    def check() -> list[bytes | None]:
        parts = zip(starts, (each.part for each in wanted), strict=True)
        found = ((data[start : start + part.size], part.digest) for start, part in parts)
        return [each if digest(each) == wanted_digest else None for each, wanted_digest in found]

    return await asyncio.to_thread(check) if len(data) > THREADED_BYTES * len(wanted) else check()
