"""How a worker's memory is shared out. The worker keeps to it, and the planner makes tasks that fit it."""

import math
from dataclasses import dataclass

from kinmul.analyses.pc_relate import PcRelate
from kinmul.check.freivalds import TRIALS
from kinmul.data.chunks import chunk_rows, row_bytes
from kinmul.planning.costs import LONGEST_BATCH, piece_bytes
from kinmul.planning.plan import Plan
from kinmul.planning.pool import WorkerView

LARGEST_SEGMENT = 64 << 20  # as planned. It is held in memory while it is archived or scrubbed
RECOUNTED_CHUNKS = 4  # of each side, that a check holds at a time
OVERSIZE = 4  # times that. Nobody knows a sparse answer's size beforehand, so a task gives up only beyond it


@dataclass(frozen=True)
class MemoryBudget:
    """A ceiling for each use of a worker's memory.

    The ceilings add up to 122%, but `to_decode` and `one_tile_task` count the same replies, and tasks are
    planned for their worst case. So a busy worker uses about 60%.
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
    def band_totals(self) -> int:
        """What the running jobs keep of each sample, such as its counts of genotypes."""
        return self.total * 4 // 100

    @property
    def of_markers(self) -> int:
        """What the running jobs keep of each marker, such as its counts. The rest lies on the disk."""
        return self.total * 8 // 100

    @property
    def to_keep(self) -> int:
        """Counts and rows, from their fetch until what a job keeps of each marker is made of them."""
        return self.total * 4 // 100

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


def tile_task_bytes(plan: Plan, *, only_checks: bool = False) -> int:
    """To decode, reduce, check or audit a tile."""
    entries, products = math.prod(plan.tile_shape), plan.most_products
    if plan.sampling and only_checks:  # the check of a crowded tile takes the larger turn
        products = 1
    made = entries * (plan.entry_type.itemsize * products + (4 if plan.reducer.stores_product else 32))
    made += _groups_bytes(plan)
    if plan.splits_markers:
        made += _rows_bytes(plan, sum(plan.tile_shape) if plan.screened else max(plan.tile_shape))
    elif plan.screened:  # a maker's recount holds the tile's rows, and a checker's a few chunks of them
        few = (2 * RECOUNTED_CHUNKS - 4) * chunk_rows(plan.markers)
        made += _rows_bytes(
            plan,
            min(few, sum(plan.tile_shape)) if only_checks and not plan.sampling else sum(plan.tile_shape),
        )
    replies = 0 if only_checks else 2 * plan.needed * piece_bytes(plan)
    if plan.sampling:  # a band's gathered rows, and the check's three sketches of each side
        made += (
            max(plan.tile_shape) * row_bytes(plan.multiplied_markers)
            + 6 * 4 * TRIALS * plan.multiplied_markers
        )
    return replies + made + 3 * 4 * TRIALS * plan.held_markers + terms_bytes(plan)


def product_bytes(plan: Plan, *, on_grid: bool = False) -> int:
    """For a point that reads every block of a stripe, or for one whose reply is a tile."""
    tall, wide = (1, 1) if on_grid else plan.stripe_bands
    own_rows = tall * plan.tile_shape[0] + wide * plan.tile_shape[1]
    rows = own_rows + 4 * chunk_rows(plan.markers)
    reduced = 32 * (plan.systematic and not plan.reducer.stores_product)
    reduced += plan.entry_type.itemsize * plan.systematic * (plan.most_products - len(plan.products))
    inputs = _rows_bytes(plan, own_rows) + terms_bytes(plan) + relating_bytes(plan) + _groups_bytes(plan)
    if plan.products[0].group is not None:  # a group's markers are copied side by side
        inputs += own_rows * row_bytes(plan.held_markers)
    if plan.rounding and plan.screened:  # the kernel copies so many markers, in the order of their weights
        inputs += own_rows * row_bytes(min(plan.markers, 1 << 16) + 75_000)  # with 512 more for each weight
    if plan.sampling:
        inputs += own_rows * row_bytes(plan.multiplied_markers)
    # The kernel's planes of up to 1,024 rows of each block, and its table. Its counters are among the sums.
    inputs += (2 << 20) + 1344 * min(rows, 1024 * (plan.p + plan.q))
    return inputs + (16 + reduced) * math.prod(plan.reply_shape) + _reply_bytes(plan)


def crowded_bytes(plan: Plan) -> int:
    """The part of `product_bytes` that a sampled tile needs only if too many of its pairs survive."""
    more = 32 + plan.entry_type.itemsize * (plan.most_products - len(plan.products))
    return more * math.prod(plan.tile_shape) if plan.sampling and plan.systematic else 0


def replies_held(plan: Plan, worker: WorkerView) -> int:
    """How many unverified replies a worker may hold for one job: half of what fits, so that two jobs do."""
    fitting = MemoryBudget(worker.memory_bytes, worker.threads).replies // (2 * _reply_bytes(plan))
    return max(2, min(2 * LONGEST_BATCH * worker.threads, fitting))


def largest_batch(plan: Plan, worker: WorkerView) -> int:
    """The most stripes of one task. Its replies are held until all are checked, while the next task runs."""
    return min(max(worker.threads, replies_held(plan, worker) // 2), replies_held(plan, worker))


def tiles_that_fit(plan: Plan, segment_bytes: int) -> int:
    """In a segment of this size, even if a sparse answer keeps every entry."""
    entries = math.prod(plan.tile_shape) * plan.reducer.matrices
    return max(1, segment_bytes // (entries * (2 if plan.reducer.stores_product else 8)))


def terms_bytes(plan: Plan) -> int:
    """The memory that a relationship matrix's terms add to a task.

    A check has three times the sketches, and a product has the terms as floats, as limbs, and laid out for
    the kernel. `tests/worker/test_marker_counts.py` measures both.
    """
    if not plan.rounding:
        return 0
    limbs = 2 * plan.passes if plan.products[0].group is not None else len(plan.rounding.bounds)
    return (200 + 36 * limbs + 170 * plan.screened) * plan.held_markers


def _groups_bytes(plan: Plan) -> int:
    """What a tile's further matrices take, with their sums, as they are reduced, packed and compared."""
    return (plan.reducer.matrices - 1) * (32 + 16 * plan.passes) * math.prod(plan.tile_shape)


def _rows_bytes(plan: Plan, rows: int) -> int:
    """A few input chunks are held whole: those at the ends of the bands, or those that are being read."""
    return rows * row_bytes(plan.held_markers) + 4 * chunk_rows(plan.markers) * row_bytes(plan.markers)


def relating_bytes(plan: Plan) -> int:
    """What PC-Relate adds to a task if every pair passes its screen."""
    if not isinstance(plan.reducer, PcRelate):
        return 0
    rows = (sum(plan.tile_shape) + 4 * chunk_rows(plan.markers)) * row_bytes(plan.markers)
    lists, factors = 110 * math.prod(plan.tile_shape), 8192 * sum(plan.tile_shape)
    return rows + lists + factors + 8 * (plan.reducer.components + 3) * plan.markers


def _reply_bytes(plan: Plan) -> int:
    return piece_bytes(plan) * (1 if plan.systematic else math.prod(plan.stripe_bands))
