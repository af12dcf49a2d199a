"""Cutting a table into tiles and stripes, once its code is chosen."""

import math
import sys
from collections.abc import Iterator

from msgspec.structs import replace

from kinmul.arithmetic.kernel.bits import MOST_ROWS
from kinmul.data.chunks import chunk_rows
from kinmul.planning import costs
from kinmul.planning.costs import Capacity
from kinmul.planning.memory import MemoryBudget, product_bytes, terms_bytes, tile_task_bytes
from kinmul.planning.plan import SPAN_MARKERS, TABLE_ROWS, Plan

# The sides that a tile may have. They are multiples of 8, or it would take up to twice the room compressed.
SIDES = (4096, 2048, 1536, 1280, 1024, 768, 512, 384, 256, 128, 64, 32, 16, 8)
# The ledger and a job's owner hold a few bytes for each tile. This allows all pairs of 8 million samples.
MAX_TILES = 1 << 23
MANY_TILES = 1 << 18  # beyond this, tiles grow even if they then take long. A textbook code's are tasks each
TINY_TILE = 64 * 64  # below this, a tile costs more in messages than a further thread gains
SMALL_TILE, FEW_TILES = 256 * 256, 1024  # so does one below this, which matters once there are so many
LARGEST_RAW_TILE = 2048 * 2048  # whoever reads one entry fetches its whole tile
LARGEST_SPARSE_TILE = 4096 * 4096  # with few markers, a smaller one costs more in Python than in the kernel
# A task with terms has work for each marker whatever its size, so it may be this large even if that
# takes long.
ALLOWED_TERMS_TILE = 1024 * 1024
LONGEST_TASK_S = 0.4  # a small job waits for one task of a large one
# Beyond so many markers, a tile that is so quick, or whose rows fit the memory, is too small for the kernel.
MANY_MARKERS, LONGEST_WIDE_TASK_S = 1 << 18, 2.0
SHORTEST_TASK_S = 0.04
COUNTS_BYTES = (
    32  # for each marker: its counts, and their test. They take the room of the rows that are on disk
)
ROUNDS = 12  # tasks for each thread, so that the ragged end is a small part of the job


def layouts(draft: Plan, capacity: Capacity) -> list[Plan]:
    """Good ways to cut this plan that fit the workers' memory.

    If all have too many tiles, or tiny ones, the tasks grow, and the workers run fewer of them at once.
    If none fits with whole rows, the tasks take the markers in spans.
    """
    cuts = _grid_cuts if draft.systematic else _textbook_cuts
    last_resort = list(cuts(draft, capacity, MemoryBudget(capacity.least_memory_bytes, 1)))
    if not (last_resort or draft.splits_markers) and _may_split_markers(draft, SPAN_MARKERS):
        return layouts(replace(draft, splits_markers=True), capacity)
    largest = max((math.prod(cut.tile_shape) for cut in last_resort), default=0)

    def is_good(cut: Plan) -> bool:
        least = TINY_TILE if (tiles := costs.tile_count(cut)) <= FEW_TILES else SMALL_TILE
        return tiles <= most_tiles(cut) and math.prod(cut.tile_shape) >= min(least, largest)

    for halvings in range(capacity.threads.bit_length()):
        found = list(cuts(draft, capacity, typical_budget(capacity, capacity.threads >> halvings)))
        if any(map(is_good, found)):
            return found
    return last_resort


def most_tiles(plan: Plan) -> int:
    return MAX_TILES if plan.systematic else MANY_TILES


def has_room(plan: Plan, memory_bytes: int) -> bool:
    """Whether a worker with so much memory can run the plan's tasks, if only one at a time."""
    return fits(plan, MemoryBudget(memory_bytes, 1))


def typical_budget(capacity: Capacity, threads: int) -> MemoryBudget:
    """A typical worker's, but with no task that is too large for the smallest worker."""
    return MemoryBudget(min(capacity.memory_bytes, capacity.least_memory_bytes * (threads + 1) // 2), threads)


def _grid_cuts(draft: Plan, capacity: Capacity, budget: MemoryBudget) -> Iterator[Plan]:
    """A tile is one block by one, and a stripe is p tiles by q."""
    # Blocks of whole input chunks, so that a worker fetches no rows of its neighbours'.
    unit = max(8, min(128, chunk_rows(draft.markers)))
    heights, widths = (
        {even_block(samples, blocks, side, unit if side >= 256 else 8) for side in SIDES}
        | {side for side in SIDES if side % TABLE_ROWS == 0 and blocks * side <= samples}
        for samples, blocks in ((draft.a.samples, draft.p), (draft.b.samples, draft.q))
    )
    thin = min(max(heights), max(widths))  # a thin table has long tiles, so that they are not many and tiny
    shapes = [(h, w) for h in heights for w in widths if max(h, w) <= 2 * min(h, w) or min(h, w) == thin]
    if draft.symmetric:
        shapes = [(side, side) for side in heights]
    passes = max(costs.raw_products(draft), costs.TERMS * bool(draft.rounding))  # a screen may not suffice
    passes *= draft.multiplied_markers / draft.markers
    is_wide = draft.markers > MANY_MARKERS
    entries_s = capacity.core_rate / (
        draft.markers * (passes + costs.recount_price(draft) / 4)
    )  # of one core
    quick = (LONGEST_WIDE_TASK_S if is_wide else LONGEST_TASK_S) * entries_s
    # A long job's tasks may take longer, until they fill one call of the kernel.
    for_each_round = draft.a.samples * draft.b.samples / (1 + draft.symmetric) / (capacity.cores * ROUNDS)
    quick = max(quick, min(MOST_ROWS**2, LONGEST_WIDE_TASK_S * entries_s, for_each_round))
    # Rather long tasks than too many tiles. The next smaller shape has at least a third of the area.
    few = 3 * draft.a.samples * draft.b.samples / MANY_TILES
    allowed = ALLOWED_TERMS_TILE if draft.rounding else (TABLE_ROWS if is_wide else 256) ** 2
    ceiling = LARGEST_RAW_TILE if draft.reducer.minimum is None else LARGEST_SPARSE_TILE
    most, largest = max(min(ceiling, quick), min(LARGEST_RAW_TILE, max(allowed, few))), 0
    if draft.reducer.matrices > 1:
        most = min(most, LARGEST_RAW_TILE // draft.reducer.matrices)
    for shape in sorted(shapes, key=lambda shape: (-math.prod(shape), shape)):
        plan = replace(draft, block_shape=shape, stripe_bands=(draft.p, draft.q))
        if math.prod(shape) < largest / 100:
            return
        if _may_split_markers(plan) and not fits(plan, budget, capacity.least_memory_bytes):
            plan = replace(plan, splits_markers=True)
            # Each tile reads and sketches its rows anew, so smaller ones cost more than further threads gain.
            if not plan.rounding and 1.5 * math.prod(shape) < min(largest, TABLE_ROWS**2):
                continue
        if math.prod(shape) <= most and fits(plan, budget, capacity.least_memory_bytes):
            largest = largest or math.prod(shape)
            yield plan


def _textbook_cuts(draft: Plan, capacity: Capacity, budget: MemoryBudget) -> Iterator[Plan]:
    """A tile is p blocks by q, and a stripe is enough tiles that encoding a block serves several."""
    seen: set[tuple[int, int]] = set()
    for side in SIDES:
        plan = replace(draft, block_shape=_textbook_blocks(draft, side))
        if _may_split_markers(plan) and not fits(plan, budget):
            plan = replace(plan, splits_markers=True)
        if plan.block_shape not in seen and fits(plan, budget):
            seen.add(plan.block_shape)
            yield from (replace(plan, stripe_bands=bands) for bands in _stripe_shapes(plan, capacity, budget))
        if seen and side <= 512:
            return


def _may_split_markers(plan: Plan, beyond: int = MANY_MARKERS) -> bool:
    """Whether its tasks can take the markers in spans. A sparse matrix's screen needs whole rows."""
    return plan.markers > beyond and not (plan.rounding and plan.screened)


def _textbook_blocks(plan: Plan, side: int) -> tuple[int, int]:
    if plan.symmetric:
        tile = even_block(plan.a.samples, 1, side, math.lcm(plan.p, plan.q, 8))
        return tile // plan.p, tile // plan.q
    tall = min(4 * side, max(side, side * side // plan.b.samples))
    wide = min(4 * side, max(side, side * side // plan.a.samples))
    height = even_block(plan.a.samples, 1, tall, math.lcm(plan.p, 8))
    return height // plan.p, even_block(plan.b.samples, 1, wide, math.lcm(plan.q, 8)) // plan.q


def even_block(samples: int, blocks: int, side: int, unit: int) -> int:
    """At most about `side` rows, in whole units, such that runs of so many blocks leave little padding."""
    runs = -(-samples // (blocks * max(side, unit)))
    rows = -(-samples // (runs * blocks))
    unit = unit if rows > unit or (blocks == 1 and unit % 128) else 8
    return -(-rows // unit) * unit


def fits(plan: Plan, budget: MemoryBudget, least_bytes: int = sys.maxsize) -> bool:
    """Whether every thread has room for its usual tasks.

    A parity or a decode may take the room of several, but must fit a worker with `least_bytes`.
    """
    if plan.splits_markers and plan.marker_counts and COUNTS_BYTES * plan.markers > budget.recent_inputs:
        return False
    if plan.systematic and budget.threads > 1:
        return (
            tile_task_bytes(plan, only_checks=True) <= budget.one_tile_task
            and product_bytes(plan, on_grid=True) <= budget.one_product
            and has_room(plan, min(budget.total, least_bytes))
        )
    # Terms do not shrink with the tiles, so as a last resort they may take the other place of a worker's two.
    room = budget.one_tile_task + (budget.threads == 1) * min(terms_bytes(plan), budget.one_tile_task)
    return tile_task_bytes(plan) <= room and product_bytes(plan) <= budget.one_product


def _stripe_shapes(plan: Plan, capacity: Capacity, budget: MemoryBudget) -> set[tuple[int, int]]:
    """Stripes whose tasks take a good time, as found by growing whichever side saves the most encoding."""
    piece_s = math.prod(plan.block_shape) * plan.markers * costs.unit_price(plan, 0) / capacity.core_rate
    thread_s = costs.tile_count(plan) * plan.needed * piece_s / (plan.slots * capacity.threads)
    task_s = min(thread_s, max(SHORTEST_TASK_S, min(LONGEST_TASK_S, thread_s / ROUNDS)))
    tall_cost, wide_cost = (
        rows * each for rows, each in zip(plan.block_shape, costs.row_prices(plan, 0), strict=True)
    )
    shapes = set()
    for area in (task_s / piece_s, min(3 * task_s, thread_s) / piece_s):
        while True:
            tall = _even_bands(
                plan.grid[0], max(math.sqrt(area * wide_cost / tall_cost), area / plan.grid[1])
            )
            wide = _even_bands(plan.grid[1], area / tall)
            tall = _even_bands(plan.grid[0], area / wide)
            if product_bytes(replace(plan, stripe_bands=(tall, wide))) <= budget.one_product:
                break
            area *= 0.7
        shapes.add((tall, wide))
    return shapes


def _even_bands(bands: int, wanted: float) -> int:
    """About `wanted` bands, such that the last stripe is nearly as large as the rest."""
    parts = max(1, round(bands / max(1, wanted)))
    return -(-bands // parts)
