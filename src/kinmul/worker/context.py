"""What a task has to work with: the worker's equipment, and the job that it belongs to."""

import asyncio
import math
from collections import defaultdict
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from typing import NamedTuple

from kinmul.coding.check import Sketch
from kinmul.kernel import Lens
from kinmul.mesh.lanes import Lanes
from kinmul.scheduling.memory import Budget, chore_bytes, product_bytes
from kinmul.scheduling.messages import Address, Brief
from kinmul.scheduling.plan import Plan
from kinmul.scheduling.replies import Tag
from kinmul.scheduling.spreading import Trees
from kinmul.store.client import Store
from kinmul.worker.cache import Recent
from kinmul.worker.drills import Drill
from kinmul.worker.heap import Heap
from kinmul.worker.held import Held
from kinmul.worker.inputs import Input, Inputs
from kinmul.worker.turns import Effort, Gate, Threads


class SketchKey(NamedTuple):
    job: str
    epoch: int
    cohort: str  # its digest
    rows: range
    lens: Lens
    second: bool = False  # for a chunk that has these rows on both sides


@dataclass(frozen=True)
class Equipment:
    name: str
    budget: Budget
    heap: Heap
    store: Store
    lanes: Lanes
    inputs: Inputs
    held: Held
    sketches: Recent[SketchKey, Sketch]
    drill: Drill
    # Chores have threads of their own, so that a stripe's end never waits for another's product.
    product_gate: Gate
    product_threads: Threads
    chore_gate: Gate
    chore_threads: Threads


class JobContext:
    def __init__(self, job: str, epoch: int, brief: Brief, equipment: Equipment) -> None:
        self.job = job
        self.epoch = epoch
        self.plan: Plan = brief.plan
        self.equipment = equipment
        self.roster: tuple[Address, ...] = brief.roster
        # Checks that come together often want one sketch, which only the first should make.
        self.sketching: dict[SketchKey, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._trees = Trees(self.plan, brief.roster, equipment.name)
        self._sides: list[Input] = []

    async def sides(self) -> list[Input]:
        """A and B."""
        if not self._sides:
            cohorts = self.plan.a, self.plan.b
            self._sides = await asyncio.gather(
                *(self.equipment.inputs.open(c, self._trees, side) for side, c in enumerate(cohorts))
            )
        return self._sides

    def product_turn(self, effort: Effort) -> AbstractAsyncContextManager[None]:
        size = product_bytes(self.plan, *self.plan.stripe_bands) / self.equipment.budget.one_product
        return self.equipment.product_gate.turn(effort.rank, math.ceil(size))

    def chore_turn(self, effort: Effort) -> AbstractAsyncContextManager[None]:
        size = chore_bytes(self.plan) / self.equipment.budget.one_chore
        return self.equipment.chore_gate.turn(effort.rank, math.ceil(size))

    def tag(self, stripe: int, chunk: int, point: int) -> Tag:
        return Tag(self.job, self.plan.digest, self.epoch, stripe, chunk, point)
