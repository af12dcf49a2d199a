"""Cutting a table into chunks and stripes, once its code is chosen."""

import math
from collections.abc import Iterator

import msgspec

from kinmul.genotypes.chunks import chunk_rows
from kinmul.scheduling import costs
from kinmul.scheduling.costs import Capacity
from kinmul.scheduling.memory import Budget, chore_bytes, product_bytes
from kinmul.scheduling.plan import Plan

SIDES = (4096, 2048, 1024, 512, 256, 64, 16, 1)  # of a chunk, in entries
LONGEST_TASK_S = 0.3  # a small job waits for one task of a large one
SHORTEST_TASK_S = 0.04
ROUNDS = 12  # tasks for each slot, so that the ragged end is a small part of the job


def layouts(draft: Plan, capacity: Capacity) -> list[Plan]:
    """A few good ways to cut this plan that fit the workers' memory, if need be with fewer tasks at once."""
    slots = capacity.slots
    while slots and not (found := list(_within(Budget(capacity.memory_bytes, slots), draft, capacity))):
        slots //= 2
    return found


def _within(budget: Budget, draft: Plan, capacity: Capacity) -> Iterator[Plan]:
    seen: set[tuple[int, int, bool]] = set()
    for side in SIDES:
        for grain, symmetric in _cuts(draft, side):
            plan = msgspec.structs.replace(draft, grain=grain, symmetric=symmetric)
            if symmetric and plan.grid[0] == 1:
                continue
            if draft.symmetric and not symmetric and math.lcm(plan.p, plan.q) * 4 < side < plan.a.samples / 2:
                continue  # the triangle is sure to be better
            if (key := (*grain, symmetric)) not in seen and _chunk_fits(plan, budget):
                seen.add(key)
                for bands in _stripe_shapes(plan, capacity, budget):
                    yield msgspec.structs.replace(plan, stripe_bands=bands)
        if seen and side <= 512:
            return


def _cuts(plan: Plan, side: int) -> Iterator[tuple[tuple[int, int], bool]]:
    """Grains that give chunks of about side² entries, and whether each is for a triangle."""
    if plan.symmetric:
        yield _grain(plan, side, True), True
        if side >= 1024:  # half of each chunk on the diagonal is wasted, so the size is worth a finer search
            yield _grain(plan, side * 3 // 4, True), True
    yield _grain(plan, side, False), False
    if plan.needed == 1:  # a task is then at least a chunk, and squares alone would go in steps of four
        yield (_even_share(plan.a.samples, 1, side), _even_share(plan.b.samples, 1, max(1, side // 2))), False
    # Blocks of whole input chunks, so that a worker fetches no rows of its neighbours'.
    step = chunk_rows(plan.markers)
    split = 0 if plan.q == 1 else 1
    cohorts, blocks = (plan.a, plan.b), (plan.p, plan.q)
    if (
        plan.needed > 1
        and not costs.reads_whole(plan, split)
        and cohorts[split].samples > blocks[split] * step / 2
    ):
        aligned = step * max(1, round(side / (blocks[split] * step)))
        rows = max(256, side * side // (aligned * blocks[split]))
        other = _even_share(cohorts[1 - split].samples, blocks[1 - split], rows)
        yield ((aligned, other) if split == 0 else (other, aligned)), False


def _grain(plan: Plan, side: int, symmetric: bool) -> tuple[int, int]:
    """Bands of about `side` rows that leave as little padding as may be."""
    if symmetric:
        unit = math.lcm(plan.p, plan.q)
        band = unit * _even_share(plan.a.samples, unit, side)
        return band // plan.p, band // plan.q
    # A thin table has long chunks, so that they are not many and tiny.
    tall = min(4 * side, max(side, side * side // plan.b.samples))
    wide = min(4 * side, max(side, side * side // plan.a.samples))
    return _even_share(plan.a.samples, plan.p, tall), _even_share(plan.b.samples, plan.q, wide)


def _even_share(samples: int, blocks: int, side: int) -> int:
    bands = -(-samples // max(side, blocks))
    return -(-samples // (bands * blocks))


def _chunk_fits(plan: Plan, budget: Budget) -> bool:
    return chore_bytes(plan) <= budget.one_chore and product_bytes(plan, 1, 1) <= budget.one_product


def _stripe_shapes(plan: Plan, capacity: Capacity, budget: Budget) -> set[tuple[int, int]]:
    """Stripes whose tasks take a good time, as found by growing whichever side saves the most encoding."""
    units = costs.unit_price(plan, 0)
    piece_s = math.prod(plan.grain) * plan.markers * units / capacity.core_rate
    slot_s = costs.chunk_count(plan) * plan.needed * piece_s / (plan.seats * capacity.slots)
    task_s = min(slot_s, max(SHORTEST_TASK_S, min(LONGEST_TASK_S, slot_s / ROUNDS)))
    # What a band costs to prepare, for the spares too, in proportion to the stripes that they answer.
    spares = (plan.workers / plan.needed - 1) * units / costs.unit_price(plan, plan.workers - 1)
    prices = zip(
        plan.grain, costs.band_prices(plan, 0), costs.band_prices(plan, plan.workers - 1), strict=True
    )
    tall_cost, wide_cost = (grain * (usual + spares * spare) for grain, usual, spare in prices)
    shapes = set()
    for area in (task_s / piece_s, min(3 * task_s, slot_s) / piece_s):
        while True:
            tall = _even_bands(
                plan.grid[0], max(math.sqrt(area * wide_cost / tall_cost), area / plan.grid[1])
            )
            wide = _even_bands(plan.grid[1], area / tall)
            tall = _even_bands(plan.grid[0], area / wide)
            if product_bytes(plan, tall, wide) <= budget.one_product:
                break
            area *= 0.7
        shapes.add((tall, wide))
    return shapes


def _even_bands(bands: int, wanted: float) -> int:
    """About `wanted` bands, such that the last stripe is nearly as large as the rest."""
    parts = max(1, round(bands / max(1, wanted)))
    return -(-bands // parts)
