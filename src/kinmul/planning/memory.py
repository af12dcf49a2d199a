"""How a worker's memory is shared out. The worker keeps to it, and the planner makes tasks that fit it."""

import math
from dataclasses import dataclass

from kinmul.check.freivalds import TRIALS
from kinmul.data.chunks import chunk_rows, row_bytes
from kinmul.planning.costs import LONGEST_BATCH, piece_bytes
from kinmul.planning.plan import Plan
from kinmul.planning.pool import WorkerView

LARGEST_SEGMENT = 64 << 20  # as planned. It is held in memory while it is archived or scrubbed
OVERSIZE = 4  # times that. Nobody knows a sparse answer's size beforehand, so a task gives up only beyond it


@dataclass(frozen=True)
class MemoryBudget:
    """A ceiling for each use of a worker's memory.

    The ceilings add up to 106%, since `to_decode` and `one_tile_task` count the same replies. Tasks are
    planned for their worst case, so a busy worker uses about 60%.
    """

    total: int
    threads: int

    @property
    def recent_inputs(self) -> int:
        return self.total * 15 // 100

    @property
    def one_product(self) -> int:
        """Its packed inputs and its sums."""
        return self.total * 35 // 100 // self.threads

    @property
    def lent_to_inputs(self) -> int:
        """Of the products' share, less what running products need. A grid's products need little of it."""
        return self.total * 25 // 100

    @property
    def replies(self) -> int:
        return self.total * 10 // 100

    @property
    def tile_tasks(self) -> int:
        """How many run at once. One more than the cores, since a tile task may be waiting for a peer."""
        return self.threads + 1

    @property
    def one_tile_task(self) -> int:
        return self.total * 25 // 100 // self.tile_tasks

    @property
    def sketches(self) -> int:
        return self.total * 5 // 100

    @property
    def to_check(self) -> int:
        """Tiles from their arrival at a checker until its copy is synced."""
        return self.total * 4 // 100

    @property
    def to_decode(self) -> int:
        """Replies that wait for the rest of their stripe, at the size of parity. Most are half as large."""
        return self.total * 10 // 100

    @property
    def unsynced(self) -> int:
        """Tiles that have been made and wait for the disk."""
        return self.total * 2 // 100


def tile_task_bytes(plan: Plan) -> int:
    entries = math.prod(plan.tile_shape)
    made = entries * (
        plan.entry_type.itemsize * plan.most_products + (4 if plan.reducer.stores_product else 32)
    )
    if plan.screened:  # a recount holds the tile's rows
        made += (sum(plan.tile_shape) + 4 * chunk_rows(plan.markers)) * row_bytes(plan.markers)
    return 2 * plan.needed * piece_bytes(plan) + made + 3 * 4 * TRIALS * plan.markers + terms_bytes(plan)


def product_bytes(plan: Plan) -> int:
    """For a point that reads every block of a stripe.

    The input chunks at each end of a span are held whole.
    """
    tall, wide = plan.stripe_bands
    own_rows = tall * plan.tile_shape[0] + wide * plan.tile_shape[1]
    rows = own_rows + 4 * chunk_rows(plan.markers)
    reduced = 32 * (plan.systematic and not plan.reducer.stores_product)
    reduced += plan.entry_type.itemsize * plan.systematic * (plan.most_products - len(plan.products))
    inputs = rows * row_bytes(plan.markers) + terms_bytes(plan)
    if plan.rounding and plan.screened:  # the kernel copies so many markers, in the order of their weights
        inputs += own_rows * row_bytes(min(plan.markers, 1 << 16) + 75_000)  # with 512 more for each weight
    # The kernel's planes of up to 1,024 rows of each block, and its table. Its counters are among the sums.
    inputs += (2 << 20) + 1344 * min(rows, 1024 * (plan.p + plan.q))
    return inputs + (16 + reduced) * math.prod(plan.reply_shape) + _reply_bytes(plan)


def replies_held(plan: Plan, worker: WorkerView) -> int:
    """How many unverified replies a worker may hold for one job: half of what fits, so that two jobs do."""
    fitting = MemoryBudget(worker.memory_bytes, worker.threads).replies // (2 * _reply_bytes(plan))
    return max(2, min(2 * LONGEST_BATCH * worker.threads, fitting))


def largest_batch(plan: Plan, worker: WorkerView) -> int:
    """The most stripes of one task. Its replies are held until all are checked, while the next task runs."""
    return min(max(worker.threads, replies_held(plan, worker) // 2), replies_held(plan, worker))


def tiles_that_fit(plan: Plan, segment_bytes: int) -> int:
    """In a segment of this size, even if a sparse answer keeps every entry."""
    return max(1, segment_bytes // (math.prod(plan.tile_shape) * (2 if plan.reducer.stores_product else 8)))


def terms_bytes(plan: Plan) -> int:
    """The memory that a relationship matrix's terms add to a task.

    A check has three times the sketches, and a product has the terms as floats, as limbs, and laid out for
    the kernel. `tests/worker/test_marker_counts.py` measures both.
    """
    if not plan.rounding:
        return 0
    return (200 + 36 * len(plan.rounding.bounds) + 170 * plan.screened) * plan.markers


def _reply_bytes(plan: Plan) -> int:
    return piece_bytes(plan) * (1 if plan.systematic else math.prod(plan.stripe_bands))
