"""What a task has to work with: the worker's equipment, and the job that it belongs to."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.centring import Centring
from kinmul.analyses.marker_lists import NO_LISTS
from kinmul.analyses.sampling import Classes, Drawn
from kinmul.check.codings import Coding
from kinmul.check.freivalds import Sketch
from kinmul.check.sampled import Draw
from kinmul.data.chunks import digest
from kinmul.planning.memory import MemoryBudget, tile_task_bytes
from kinmul.protocol import strictly
from kinmul.protocol.replies import WHOLE, Piece, Tag
from kinmul.protocol.tasks import DECODED, Address, Fault
from kinmul.store.signed import SignedStore
from kinmul.worker.drills import Drill
from kinmul.worker.inputs.cache import DiskCache, Recent
from kinmul.worker.inputs.paged import PagedMemory
from kinmul.worker.inputs.rows import Input, Inputs
from kinmul.worker.peers import Peers
from kinmul.worker.resources import ceiling
from kinmul.worker.resources.heap import Heap
from kinmul.worker.resources.room import Room
from kinmul.worker.resources.turns import Demand, Effort, Gate, Threads
from kinmul.worker.resources.usage import UsageMeter
from kinmul.worker.segments.held import Held
from kinmul.worker.segments.tile_files import TileFiles

ANY_JOB = ""  # in the key of what is known of a panel, which serves every lookup in it


class SketchKey(NamedTuple):
    job: str
    epoch: int
    cohort: str  # its digest
    rows: range
    codings: tuple[Coding, ...]
    second: bool = False  # for a tile that has these rows on both sides
    missing: int = 0  # a panel's count of missing calls, which sketching tests


class Awaited(NamedTuple):
    """All that is kept of a tile's sketches if markers are split."""

    weights: list[NDArray[np.uint8]]  # of its rows, and of its columns
    sums: list[list[int]]  # what sᵀ·C·r must be, for each product and trial


class LimbKey(NamedTuple):
    """For the check's own version of one limb of a job's terms, its two screens, and a panel's counts."""

    job: str
    plan: str  # its digest, or the panel's
    limb: int | str


class BandKey(NamedTuple):
    """For numbers that a job keeps of each sample of a band."""

    job: str
    epoch: int
    name: str
    cohort: str  # its digest
    rows: range


@dataclass(frozen=True)
class Equipment:
    name: str
    budget: MemoryBudget
    heap: Heap
    store: SignedStore
    peers: Peers
    inputs: Inputs
    cache: DiskCache
    of_markers: PagedMemory  # for whatever a job keeps of each marker
    to_keep: Room
    totals: Recent[BandKey, NDArray[np.int64]]
    held: Held
    tiles: TileFiles
    sketches: Recent[SketchKey | LimbKey, Sketch | NDArray[Any]]
    drill: Drill
    demand: Demand
    meter: UsageMeter
    next_products: Gate  # those that run, and the next round's, whose bands are prepared meanwhile
    # Tile tasks have threads of their own, so that a stripe's end never waits for another's product.
    product_gate: Gate
    product_threads: Threads
    passing_threads: Threads  # for a product that must not be slowed by the bytes of the jobs behind it
    tile_gate: Gate
    tile_threads: Threads
    to_check: Room
    to_decode: Room
    unsynced: Room


class JobContext:
    def __init__(self, job: str, epoch: int, plan: bytes, equipment: Equipment, lists: bytes = b"") -> None:
        self.job = job
        self.epoch = epoch
        self.plan, self._plan_digest = strictly.read_plan(plan), digest(plan)
        self.equipment = equipment
        self.roster: dict[int, Address] = {}  # by slot, of the workers that its tasks have named
        self.rank = 0.0
        self.key = b""  # for vouchers
        # Checks that come together often want one sketch, which only the first should make.
        self.sketching: dict[SketchKey, asyncio.Lock] = defaultdict(asyncio.Lock)
        # Each piece that tasks are waiting for is fetched once: the fetch, and how many tasks want it.
        self.arrivals: dict[Tag, tuple[asyncio.Task[Piece | Fault], int]] = {}
        self.received: set[int] = set()  # tiles whose own replies have come to be checked
        self.centring: Centring | None = None  # for a reducer that centres
        self.totals = equipment.totals
        self.totalling: dict[Hashable, asyncio.Lock] = defaultdict(asyncio.Lock)
        self.counting = asyncio.Lock()  # so that lost counts of the markers are made again only once
        self.marker_counts = b""  # once they are tested
        self.packed_lists, self.marker_lists = lists, NO_LISTS  # which are unpacked and tested with those
        self.classifying = asyncio.Lock()
        self.classes: Classes | None = None  # of the markers, for a sampled screen
        self.drawing = asyncio.Lock()
        self.checks_draw: Draw | None = None  # once the check has proved that screen's table
        self.awaited: dict[int, Awaited] = {}  # by tile, from its check's preparation until its test
        self._sides: list[Input] = []
        self.preparing: dict[Hashable, asyncio.Lock] = defaultdict(asyncio.Lock)  # by `Need.key`
        self.drawn: Drawn | None = None  # the maker's version of a sampled screen's draw

    async def sides(self) -> list[Input]:
        """A and B."""
        if not self._sides:
            plan = self.plan
            open_side = partial(
                self.equipment.inputs.open, by_bands=bool(plan.sampling) and not plan.splits_markers
            )
            self._sides = await asyncio.gather(*map(open_side, (plan.a, plan.b)))
        return self._sides

    def kept(self, name: int | str, make: Callable[[], NDArray[Any]]) -> NDArray[Any]:
        """An array that all of the job's tasks use. It is made again if the cache had no room for it."""
        key, cache = LimbKey(self.job, self._plan_digest, name), self.equipment.sketches
        if not isinstance(array := cache.get(key), np.ndarray):
            cache.put(key, array := make(), array.nbytes)
        return array

    async def of_band(
        self,
        name: str,
        side: int,
        span: range,
        make: Callable[[], Awaitable[NDArray[np.int64]]],
        *,
        alone: bool = False,
    ) -> NDArray[np.int64]:
        """Numbers for each of a band's samples, worked out once for all its tiles, on either side.

        Those of a panel serve later lookups too, if they follow from its rows `alone`.
        """
        cohort, cache = (self.plan.a, self.plan.b)[side].digest, self.equipment.sketches
        key, of_panel = self.band_key(name, side, span), LimbKey(ANY_JOB, cohort, f"{name} {span}")
        async with self.totalling[key]:
            if (found := self.totals.get(key)) is None:
                known = cache.get(of_panel)
                found = known if isinstance(known, np.ndarray) else await make()
                self.totals.put(key, found, found.nbytes)
                if alone and side == self.plan.panel_side:
                    cache.put(of_panel, found, found.nbytes)
        return found

    def band_key(self, name: str, side: int, span: range) -> BandKey:
        """Returns the key under which `totals` keeps what `of_band` has worked out."""
        return BandKey(self.job, self.epoch, name, (self.plan.a, self.plan.b)[side].digest, span)

    def forget_bands(self) -> None:
        """Frees what only this job can use, which would otherwise push a paused job's sketches out."""
        for known in self.equipment.sketches.keys():  # noqa: SIM118 (not a dict)
            if known.job == self.job:
                self.equipment.sketches.discard(known)
        for key in self.totalling:
            if isinstance(key, BandKey):
                self.totals.discard(key)

    def product_turn(self, effort: Effort, needed_bytes: int) -> AbstractAsyncContextManager[None]:
        own = self.equipment
        return self._turn(own.product_gate, effort, needed_bytes, own.budget.one_product)

    def tile_turn(self, effort: Effort, *, only_checks: bool = False) -> AbstractAsyncContextManager[None]:
        own = self.equipment
        return self._turn(
            own.tile_gate,
            effort,
            tile_task_bytes(self.plan, only_checks=only_checks),
            own.budget.one_tile_task,
        )

    @asynccontextmanager
    async def _turn(self, gate: Gate, effort: Effort, size: int, place: int) -> AsyncIterator[None]:
        """For a task of `size` bytes, at a gate whose places each have `place` bytes."""
        with ceiling.using(self.equipment.name, size):
            async with gate.turn(effort.rank, size / place):
                yield

    def tag(self, stripe: int, tile: int, point: int, task: int) -> Tag:
        whole = self.plan.systematic and point != DECODED
        return Tag(self.job, self._plan_digest, self.epoch, stripe, WHOLE if whole else tile, point, task)
