"""A keeper makes its part of a relationship matrix, and multiplies it.

It sums its share of the tiles. The rest it gets from its *twins*, the part's other keepers, and checks by
Freivalds' test. So the pool sums each pair once, and a keeper's part is right if its own machine is.
"""

import asyncio
import itertools
import math
import secrets
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps import pair_counts
from kinmul.arithmetic.kernel import Packed, Stop
from kinmul.arithmetic.kernel.operand import height
from kinmul.arithmetic.thin.symmetric import TILE, VECTORS, Part
from kinmul.check import codings, freivalds, sums, terms
from kinmul.data.chunks import digest
from kinmul.errors import Unavailable
from kinmul.loops import all_of
from kinmul.protocol.steps import AskKeeper, Keep, SumPairs
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps import reading
from kinmul.worker.steps.links import Reply
from kinmul.worker.steps.racing import helped_or_own
from kinmul.worker.steps.shares import THREAD_ENTRIES, on_a_core, on_cores
from kinmul.worker.tasks.context import Equipment, LimbKey

# A twin may take LATE times as long for a tile as this keeper does on average. Once it has held this keeper
# up by LATE_S beyond that, the keeper does without it.
LATE, LATE_S = 2, 2.0
# A tile takes so much for the sums, and for rows and sketches at each marker.
TILE_BYTES, MARKER_BYTES = 6 << 20, 300

Band = list[Packed]  # its rows, in parts
Summer = Callable[[SumPairs], Awaitable[Reply]]


class Pace:
    """Measures how long this worker takes to sum a tile, including its wait for a core.

    A keeper cannot time its own requests for that, since one returns at once if a twin has asked first.
    """

    def __init__(self) -> None:
        self._seconds, self._tiles = 0.0, 0

    async def timed(self, summing: Callable[[], Awaitable[Reply]]) -> Reply:
        began = time.monotonic()
        reply = await summing()
        self._seconds += time.monotonic() - began
        self._tiles += 1
        return reply

    @property
    def tile_s(self) -> float:
        """The mean so far. Before the first tile it is infinite, so that no twin counts as late."""
        return self._seconds / self._tiles if self._tiles else math.inf


class Maker:
    def __init__(self, equipment: Equipment, wish: Keep, summers: dict[str, Summer], pace: Pace) -> None:
        """`summers` are this worker and its twins. Each keeps its latest sums, since all ask for them."""
        self._equipment, self._wish, self._summers, self._pace = equipment, wish, summers, pace
        # For each summer that still takes part, the seconds by which it has held this keeper up.
        self._behind_s = dict.fromkeys(summers, 0.0)
        self._effort = Effort(wish.rank)
        self._weights_name = secrets.token_hex(8)  # under which the checks' sketches are kept

    async def make(self, allocate: Callable[[int], NDArray[np.uint8]]) -> tuple[Part, Reply]:
        """The part, and a reply that says in decimal how many seconds it took."""
        began = time.monotonic()
        part = await self._equipment.tile_threads.run(
            Effort(self._wish.rank), partial(Part, self._wish.part.tiles, allocate)
        )
        numbers = range(len(part.tiles))
        size = len(self._summers)
        rounds = (numbers[first : first + size] for first in numbers[::size])

        async def fill() -> None:
            for tiles in rounds:
                totals = {nth: np.zeros((2, TILE, TILE), np.int64) for nth in tiles}
                for first in range(0, self._wish.part.cohort.markers, pair_counts.SLAB):
                    await self._add_slab(totals, first)
                divide = [partial(_divide, part, *each) for each in totals.items()]
                await on_cores(self._equipment, divide, self._effort)

        with self._equipment.demand.working(self._wish.rank):
            await all_of(fill() for _ in range(self._rounds_at_once()))
        return part, Reply.of(b"%f" % (time.monotonic() - began), self._effort.cpu_s)

    def _rounds_at_once(self) -> int:
        """Enough to keep the cores busy, as far as the memory for products allows."""
        budget, markers = self._equipment.budget, min(self._wish.part.cohort.markers, pair_counts.SLAB)
        room = budget.threads * budget.one_product // (TILE_BYTES + MARKER_BYTES * markers)
        return max(1, min(budget.threads + 1, room // len(self._summers)))

    async def _add_slab(self, totals: dict[int, NDArray[np.int64]], first: int) -> None:
        """Adds the slab of markers that begins at `first` to the sums and counts of a round's tiles."""
        own = self._equipment.name
        names = {nth: self._summer_of(nth) if len(totals) == len(self._summers) else own for nth in totals}
        shares = Counter(names.values())

        async def add(nth: int, name: str) -> None:
            wish = self._tile(nth, first)
            found = await (self._summed(wish) if name == own else self._from_twin(name, wish, shares[name]))
            left, right = await _rows(self._equipment, wish)
            counting = partial(_add, totals[nth], found, wish, left, right)
            await on_a_core(self._equipment, counting, self._effort)

        await all_of([add(*each) for each in names.items()])

    async def _from_twin(self, twin: str, wish: SumPairs, share: int) -> NDArray[np.int64]:
        """Returns a twin's checked sums, or this keeper's own if the twin fails or is late.

        `share` is the number of this round's tiles that the twin is asked for.
        """
        began, has_answered = time.monotonic(), False

        def excess_s() -> float:
            return time.monotonic() - began - LATE * share * self._pace.tile_s

        async def ask(wish: SumPairs) -> Reply:
            nonlocal has_answered
            reply = await self._summers[twin](wish)
            has_answered = True  # the time for the check is this keeper's own
            if twin in self._behind_s:  # all rounds that are under way wait out the same pause
                self._behind_s[twin] = max(0, self._behind_s[twin] + excess_s() / self._rounds_at_once())
            return reply

        def is_late() -> bool:
            if has_answered:
                return False
            return self._behind_s.get(twin, math.inf) + max(0, excess_s()) > LATE_S

        return await helped_or_own(self._checked(ask, wish), partial(self._without, twin, wish), is_late)

    def _summer_of(self, nth: int) -> str:
        """Those who are left share the tiles of a twin that they do without."""
        turn, place = divmod(nth, len(self._summers))
        name, left = list(self._summers)[place], list(self._behind_s)
        return name if name in left else left[turn % len(left)]

    def _tile(self, nth: int, first: int) -> SumPairs:
        wish, part = self._wish, self._wish.part
        rows, columns = (part.samples[4 * TILE * band :][: 4 * TILE] for band in part.tiles[nth])
        frequencies = part.frequencies[4 * first : 4 * (first + pair_counts.SLAB)]
        return SumPairs(wish.job, wish.rank, part.cohort, (rows, columns), first, frequencies)

    async def _summed(self, wish: SumPairs) -> NDArray[np.int64]:
        reply = await self._summers[self._equipment.name](wish)
        self._effort.cpu_s += reply.cpu_s
        return _entries(reply, wish)

    async def _without(self, twin: str, wish: SumPairs) -> NDArray[np.int64]:
        self._behind_s.pop(twin, None)
        return await self._summed(wish)

    async def _checked(self, twin: Summer, wish: SumPairs) -> NDArray[np.int64]:
        found = _entries(await twin(wish), wish)
        checking = partial(self._passes, found, wish, await _rows(self._equipment, wish))
        if not await on_a_core(self._equipment, lambda _: checking(), self._effort):
            self._weights_name = secrets.token_hex(8)  # the failure says something about the former ones
            raise Unavailable("the sums of a keeper's twin fail the check")
        return found

    def _passes(self, found: NDArray[np.int64], wish: SumPairs, bands: Sequence[Band]) -> bool:
        """One sketch of a band serves all its tiles on one side. `tasks/sketching.py` says why it may."""

        def sketch(side: int, rows: Band) -> freivalds.Sketch:
            key = LimbKey(wish.job, self._weights_name, f"{side} {wish.markers} {digest(wish.samples[side])}")
            if not isinstance(known := self._equipment.sketches.get(key), freivalds.Sketch):
                weights = freivalds.fresh_weights(height(rows))
                weighted = sums.Sums(weights, codings.EACH_GENOTYPE, len(wish.markers))
                weighted.add(0, rows)
                self._equipment.sketches.put(key, known := weighted.sketch(), known.sums.nbytes)
            return known

        left, right = itertools.starmap(sketch, enumerate(bands))
        expected = partial(terms.expected_of_wide, terms=_terms(wish).transpose(1, 2, 0))
        return freivalds.passes(found, left, right, expected)


async def sum_pairs(equipment: Equipment, wish: SumPairs) -> Reply:
    (left, right), effort = await _rows(equipment, wish), Effort(wish.rank)
    found = await on_a_core(equipment, lambda stop: pair_counts.sums(left, right, _terms(wish), stop), effort)
    return Reply.of(equipment.drill.product(found).tobytes(), effort.cpu_s)


async def multiply(equipment: Equipment, part: Part, ask: AskKeeper) -> Reply:
    vectors, effort = np.frombuffer(ask.vectors, "<f4").reshape(VECTORS, -1), Effort(ask.rank)
    count = len(part.tiles)
    step = max(-(-count // equipment.budget.threads), THREAD_ENTRIES // TILE**2)
    works = [partial(part.multiply, slice(at, at + step), vectors, ask.scale) for at in range(0, count, step)]
    with equipment.demand.working(ask.rank):
        total, *others = await on_cores(equipment, works, effort)
    for each in others:
        total += each
    return Reply.of(equipment.drill.product(total).tobytes(), effort.cpu_s)


async def _rows(equipment: Equipment, wish: SumPairs) -> list[Band]:
    """Whole rows in one run are used where they lie. Others are copied, so that their chunks are not held."""
    cohort, effort = wish.cohort, Effort(wish.rank)

    async def band(samples: NDArray[np.int32]) -> Band:
        run = range(int(samples[0]), int(samples[0]) + len(samples))
        if len(wish.markers) == cohort.markers and (np.diff(samples) == 1).all():
            return await reading.read(equipment, cohort, run, effort)
        return [await reading.chosen(equipment, cohort, samples, wish.markers, effort)]

    return await asyncio.gather(*(band(np.frombuffer(each, "<i4")) for each in wish.samples))


def _terms(wish: SumPairs) -> NDArray[np.int64]:
    return pair_counts.terms_of(wish.frequencies)


def _entries(reply: Reply, wish: SumPairs) -> NDArray[np.int64]:
    return np.frombuffer(reply.body, "<i8").reshape([len(each) // 4 for each in wish.samples])


def _add(
    totals: NDArray[np.int64],
    found: NDArray[np.int64],
    wish: SumPairs,
    left: Band,
    right: Band,
    stop: Stop,
) -> None:
    totals[0, : height(left), : height(right)] += found
    totals[1, : height(left), : height(right)] += pair_counts.counts(left, right, len(wish.markers), stop)


def _divide(part: Part, nth: int, totals: NDArray[np.int64]) -> None:
    part.put(nth, pair_counts.relationships(*totals))
