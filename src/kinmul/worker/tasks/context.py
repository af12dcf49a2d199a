"""What a task has to work with: the worker's equipment, and the job that it belongs to."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.centring import Centring
from kinmul.check.codings import Coding
from kinmul.check.freivalds import Sketch
from kinmul.data.chunks import digest
from kinmul.planning.memory import MemoryBudget, product_bytes, tile_task_bytes
from kinmul.planning.plan import Plan
from kinmul.protocol.replies import WHOLE, Piece, Tag
from kinmul.protocol.tasks import DECODED, Address, Fault
from kinmul.store.client import Store
from kinmul.worker.drills import Drill
from kinmul.worker.inputs.cache import Recent
from kinmul.worker.inputs.rows import Input, Inputs
from kinmul.worker.peers import Peers
from kinmul.worker.resources.heap import Heap
from kinmul.worker.resources.room import Room
from kinmul.worker.resources.turns import Demand, Effort, Gate, Threads
from kinmul.worker.segments.held import Held
from kinmul.worker.segments.tile_files import TileFiles


class SketchKey(NamedTuple):
    job: str
    epoch: int
    cohort: str  # its digest
    rows: range
    codings: tuple[Coding, ...]
    second: bool = False  # for a tile that has these rows on both sides


class LimbKey(NamedTuple):
    """For the check's own version of one limb of a job's terms, and for the two versions of its screen."""

    job: str
    plan: str  # its digest
    limb: int | str


@dataclass(frozen=True)
class Equipment:
    name: str
    budget: MemoryBudget
    heap: Heap
    store: Store
    peers: Peers
    inputs: Inputs
    held: Held
    tiles: TileFiles
    sketches: Recent[SketchKey | LimbKey, Sketch | NDArray[Any]]
    drill: Drill
    demand: Demand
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
    def __init__(self, job: str, epoch: int, plan: bytes, equipment: Equipment) -> None:
        self.job = job
        self.epoch = epoch
        self.plan, self._plan_digest = msgspec.json.decode(plan, type=Plan), digest(plan)
        self.equipment = equipment
        self.roster: dict[int, Address] = {}  # by slot, of the workers that its tasks have named
        self.rank = 0.0
        self.key = b""  # for vouchers
        # Checks that come together often want one sketch, which only the first should make.
        self.sketching: dict[SketchKey, asyncio.Lock] = defaultdict(asyncio.Lock)
        # Each piece that tasks are waiting for is fetched once: the fetch, and how many tasks want it.
        self.arrivals: dict[Tag, tuple[asyncio.Task[Piece | Fault], int]] = {}
        self.received: set[int] = set()  # tiles whose own replies have come to be checked
        self.code_counts: dict[tuple[int, range], NDArray[np.int64]] = {}  # by side and band, for the reducer
        self.centring: Centring | None = None  # for a reducer that centres
        self.totals: dict[tuple[str, range], NDArray[np.int64]] = {}  # by cohort and band
        self.totalling: dict[tuple[str, range], asyncio.Lock] = defaultdict(asyncio.Lock)
        self.counting = asyncio.Lock()  # so that lost counts of the markers are made again only once
        self.weights_tested = False
        self._sides: list[Input] = []

    async def sides(self) -> list[Input]:
        """A and B."""
        if not self._sides:
            self._sides = await asyncio.gather(*map(self.equipment.inputs.open, (self.plan.a, self.plan.b)))
        return self._sides

    def kept(self, name: int | str, make: Callable[[], NDArray[Any]]) -> NDArray[Any]:
        """An array that all of the job's tasks use. It is made again if the cache had no room for it."""
        key, cache = LimbKey(self.job, self._plan_digest, name), self.equipment.sketches
        if not isinstance(array := cache.get(key), np.ndarray):
            cache.put(key, array := make(), array.nbytes)
        return array

    async def of_band(
        self, name: str, side: int, span: range, make: Callable[[], Awaitable[NDArray[np.int64]]]
    ) -> NDArray[np.int64]:
        """A number for each of a band's samples, worked out once for all its tiles, on either side."""
        key = f"{name} {(self.plan.a, self.plan.b)[side].digest}", span
        async with self.totalling[key]:
            if key not in self.totals:
                self.totals[key] = await make()
        return self.totals[key]

    def product_turn(self, effort: Effort) -> AbstractAsyncContextManager[None]:
        size = product_bytes(self.plan) / self.equipment.budget.one_product
        return self.equipment.product_gate.turn(effort.rank, size)

    def tile_turn(self, effort: Effort) -> AbstractAsyncContextManager[None]:
        size = tile_task_bytes(self.plan) / self.equipment.budget.one_tile_task
        return self.equipment.tile_gate.turn(effort.rank, size)

    def tag(self, stripe: int, tile: int, point: int, task: int) -> Tag:
        whole = self.plan.systematic and point != DECODED
        return Tag(self.job, self._plan_digest, self.epoch, stripe, WHOLE if whole else tile, point, task)
