"""How a worker's memory is shared out. The worker keeps to it, and the planner makes tasks that fit it."""

import math
from dataclasses import dataclass

from kinmul.coding.check import TRIALS
from kinmul.genotypes.chunks import chunk_rows, row_bytes
from kinmul.scheduling.costs import piece_bytes
from kinmul.scheduling.plan import Plan


@dataclass(frozen=True)
class Budget:
    """A tenth is left for bytes on their way to peers and to the store."""

    total: int
    slots: int

    @property
    def recent_inputs(self) -> int:
        return self.total * 15 // 100

    @property
    def one_product(self) -> int:
        """Its packed inputs and its sums."""
        return self.total * 35 // 100 // self.slots

    @property
    def replies(self) -> int:
        return self.total * 10 // 100

    @property
    def chores(self) -> int:
        """How many run at once. One more than the cores, since a chore may be waiting for a peer."""
        return self.slots + 1

    @property
    def one_chore(self) -> int:
        return self.total * 25 // 100 // self.chores

    @property
    def sketches(self) -> int:
        return self.total * 5 // 100


def chore_bytes(plan: Plan) -> int:
    entries = math.prod(plan.chunk_shape)
    made = 4 * entries * (len(plan.products) + (1 if plan.reducer.kind == "table" else 8))
    return 2 * plan.needed * piece_bytes(plan) + made + 3 * 4 * TRIALS * plan.markers


def product_bytes(plan: Plan, tall: int, wide: int) -> int:
    """For a point that reads every block. The chunks at each end of a span are held whole."""
    rows = tall * plan.chunk_shape[0] + wide * plan.chunk_shape[1] + 4 * chunk_rows(plan.markers)
    entries = tall * wide * math.prod(plan.grain)
    return rows * row_bytes(plan.markers) + 16 * entries + tall * wide * piece_bytes(plan)
