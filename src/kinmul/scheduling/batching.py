"""Cutting a region into batches of stripes, so that a worker gets a few tasks and not one for each tile.

Batches are large at first and shrink towards the region's end (guided self-scheduling). So a late one can be
repeated while there is other work to do, and all workers end together.

A table may have millions of tiles, so stripes are listed in arrays. Each row has a stripe's number, and then
its tiles that are still to be made, each in its place, with -1 for the others.
"""

from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from kinmul.planning import geometry
from kinmul.planning.costs import BATCH_SHARE
from kinmul.planning.plan import Plan
from kinmul.scheduling.state import LAST_WAVE, Group, JobState, Listing, Stripe, Tile


@dataclass(frozen=True)
class Sizes:
    """Of a batch before the last wave, in stripes."""

    least: int  # with smaller ones, the job's owner could not keep up with its workers
    most: int


def open_stripes(plan: Plan, settled: Collection[int]) -> Listing:
    listing = listed(plan, np.arange(plan.stripe_count))
    if not len(settled):
        return listing
    tiles = listing[:, 1:]
    tiles[np.isin(tiles, np.fromiter(settled, np.int32, len(settled)))] = -1
    return listing.compress(tiles.max(axis=1) >= 0, axis=0)


def listed(plan: Plan, stripes: geometry.Numbers) -> Listing:
    return np.column_stack([stripes.astype(np.int32), geometry.tiles_of(plan, stripes)])


def last_wave_rounds(plan: Plan) -> int:
    """The stripes of a group's last wave, for each thread of a worker."""
    return plan.workers if plan.needed == 1 else LAST_WAVE


def cut(plan: Plan, region: Listing, threads: int, sizes: Sizes) -> list[Stripe]:
    """The region's batches in order."""
    if not plan.systematic:  # each of its stripes is large already, and each tile is decoded by itself
        return [_batch(plan, region[at : at + 1]) for at in range(len(region))]
    rounds, most = last_wave_rounds(plan), sizes.most
    start, end = 0, max(0, len(region) - rounds * threads)
    batches: list[Stripe] = []
    while start < len(region):
        if start < end:
            share = max(sizes.least, (len(region) - start) * plan.needed // (BATCH_SHARE * plan.workers))
            size = min(end - start, most, max(threads, min(share, most) // threads * threads))
        else:
            size = min(most, -(-(len(region) - end) // rounds) if plan.needed == 1 else threads)
        batches += (_batch(plan, each) for each in _alike(region[start : start + size]))
        start += size
    return batches


def cut_again(plan: Plan, batches: Sequence[Stripe], threads: int, sizes: Sizes) -> list[Stripe]:
    """As a region of their own. Those that are under way stay as they are, and come first."""
    loose = [each.listing for each in batches if each.is_loose]
    kept = [each for each in batches if not each.is_loose]
    return kept + (cut(plan, np.concatenate(loose), threads, sizes) if loose else [])


def split(state: JobState, group: Group, batch: Stripe, at: int) -> tuple[Stripe, Stripe]:
    """Puts its first `at` stripes and the others in the place of a batch that has not been dealt."""
    parts = _batch(state.plan, batch.listing[:at]), _batch(state.plan, batch.listing[at:])
    for queue in group.queues:
        if batch in queue:
            queue[place := queue.index(batch)] = parts[1]
            queue.insert(place, parts[0])
    parts[0].group = parts[1].group = group
    state.exchange([batch], parts)
    return parts


def dissolve(state: JobState, batch: Stripe, size: int) -> list[Stripe]:
    """Puts parts of this size in the place of a batch that was under way, for the tiles that it lacks."""
    listing = _only(batch.listing, list(batch.tiles))
    parts = [_batch(state.plan, listing[at : at + size]) for at in range(0, batch.size, size)]
    for part in parts:
        part.group = batch.group
    state.exchange([batch], parts)
    batch.tiles.clear()
    return parts


def as_before(plan: Plan, lost: Iterable[Sequence[int]]) -> list[Stripe]:
    """Batches that make these segments again, each with the very tiles that it had."""
    firsts: dict[tuple[int, ...], list[int]] = {}
    for segment in lost:
        firsts.setdefault(tuple(map(plan.stripe_of, segment)), []).append(segment[0])
    batches = []
    for stripes, tiles in firsts.items():
        batches.append(batch := _batch(plan, _only(listed(plan, np.array(stripes)), tiles)))
        batch.repairs = True
    return batches


def _batch(plan: Plan, listing: Listing) -> Stripe:
    """Its stripes must have their open tiles at the same points."""
    index, *tiles = listing[0].tolist()
    points = range(len(tiles)) if plan.systematic else [None] * len(tiles)
    open_tiles = {
        tile: Tile(tile, point, len(listing)) for tile, point in zip(tiles, points, strict=True) if tile >= 0
    }
    return Stripe(index, open_tiles, listing, len(listing))


def _only(listing: Listing, firsts: Sequence[int]) -> Listing:
    """With no segments but those that begin with these tiles."""
    return np.where([True, *np.isin(listing[0, 1:], firsts)], listing, np.int32(-1))


def _alike(listing: Listing) -> Iterator[Listing]:
    """Stripes at an edge, on the diagonal or half done have tiles at fewer points, and are kept apart."""
    if listing.min() >= 0:
        yield listing
        return
    while len(listing):
        same = ((listing < 0) == (listing[0] < 0)).all(axis=1)
        yield listing[same]
        listing = listing[~same]
