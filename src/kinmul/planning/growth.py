"""Planning a job of which only the tiles with a newcomer need computing."""

import dataclasses
from collections.abc import Iterable

from msgspec import UNSET
from msgspec.structs import replace

from kinmul.planning import costs
from kinmul.planning.census import Census
from kinmul.planning.costs import Capacity, Forecast
from kinmul.planning.layout import has_room, layouts, most_tiles
from kinmul.planning.plan import Earlier, Plan
from kinmul.planning.planner import GROUP_COUNTS, SHARING


def capacity_for(old: Plan, pool: Census) -> Capacity:
    """Of the workers that have room for an earlier plan's tiles, if most have. Others are called last."""
    sizes = {size for size in {each.memory_bytes for each in pool.live} if has_room(old, size)}
    roomy = [each for each in pool.live if each.memory_bytes in sizes]
    return Capacity.of(roomy) if max(2, len(pool.live) / 2) <= len(roomy) < len(pool.live) else pool.capacity


def adopting(fresh: Plan, job: str, old: Plan, same: tuple[int, int], capacity: Capacity) -> Plan | None:
    """`fresh` with the tile shape of an earlier job's plan, of whose samples the first are the `same`.

    None if that saves no work, as when a small cohort with small tiles has become a large one.
    """
    if not fresh.systematic or fresh.symmetric != old.symmetric:
        return None
    if old.has_missing and old.reducer != fresh.reducer:  # an earlier version did not list samples' calls
        return None
    if fresh.rounding and _meaning(old) != _meaning(fresh):  # as when the first missing calls have come
        return None
    whole = costs.predict(fresh, capacity)
    earlier = Earlier(
        job=job,
        samples=same,
        across=old.grid[1],
        same_code=old.systematic and old.stripe_bands == fresh.stripe_bands,
        same_lists=old.reducer == fresh.reducer,
        saves_s=round(whole.seconds),
        sampled=old.is_sampled or UNSET,
    )
    plan = replace(fresh, block_shape=old.tile_shape, earlier=earlier)
    fits = costs.tile_count(plan) <= most_tiles(plan) and has_room(plan, capacity.least_memory_bytes)
    return plan if fits and plan.old_tiles and forecast(plan, capacity).effort < whole.effort else None


def _meaning(plan: Plan) -> object:
    """All that decides the bits and the layers of a relationship matrix's tiles, beside its reducer."""
    codings = plan.reducer.codings(has_missing=plan.has_missing)
    return codings, plan.rounding and replace(plan.rounding, counts="", screen=None)


def for_new_pairs(fresh: Plan, capacity: Capacity) -> tuple[Plan, Forecast]:
    """`fresh` with the tile shape that suits the newcomers, if its reducer keeps only their pairs."""
    cuts = layouts(fresh, capacity) if costs.tile_count(fresh) > 1 else []
    return cheapest([fresh, *(cut for cut in cuts if costs.tile_count(cut) <= most_tiles(cut))], capacity)


def cheapest(plans: Iterable[Plan], capacity: Capacity) -> tuple[Plan, Forecast]:
    """One of these, perhaps with fewer groups."""
    candidates = (
        replace(plan, groups=groups)
        for plan in plans
        for groups in (plan.groups, *GROUP_COUNTS)
        if groups <= plan.groups
    )
    priced = ((plan, forecast(plan, capacity)) for plan in candidates)
    return min(priced, key=lambda each: each[1].seconds + SHARING * each[1].cpu_s / capacity.cores)


def forecast(plan: Plan, capacity: Capacity) -> Forecast:
    """The open tiles are priced as a strip along the table's edge."""
    if not plan.old_tiles:
        return costs.predict(plan, capacity)
    left, (down, across) = costs.tile_count(plan) - plan.old_tiles, plan.grid
    strip = replace(plan, symmetric=False, earlier=UNSET)
    if plan.old_bands[1] == across:
        strip = replace(strip, a=replace(plan.a, samples=-(-left // across) * plan.tile_shape[0]))
    else:
        strip = replace(strip, b=replace(plan.b, samples=-(-left // down) * plan.tile_shape[1]))
    size = plan.reducer.expected_bytes(plan.a.samples, plan.b.samples)
    return dataclasses.replace(costs.predict(strip, capacity), table_bytes=size)
