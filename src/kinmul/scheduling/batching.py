"""Cutting a region into batches of stripes, so that a worker gets a few tasks and not one for each tile.

Batches are large at first and shrink towards the region's end (guided self-scheduling). So a late one can be
repeated while there is other work to do, and all workers end together.
"""

from collections.abc import Collection, Iterable, Iterator, Sequence

from kinmul.planning.plan import Plan
from kinmul.scheduling.state import LAST_WAVE, Group, JobState, Stripe, Tile

# A batch is late at half as long again as it should take, and is then made from its start. So at a fifth of
# the time that is left, its second try ends in good time.
SHARE = 5

OpenTiles = dict[int, tuple[int, ...]]  # by the plan's stripe


def open_tiles(plan: Plan, settled: Collection[int]) -> OpenTiles:
    listed = (stripe.tiles for stripe in plan.stripes)
    if settled:
        listed = (tuple(tile for tile in tiles if tile not in settled) for tiles in listed)
    return {stripe: tiles for stripe, tiles in enumerate(listed) if tiles}


def last_wave_rounds(plan: Plan) -> int:
    """The stripes of a group's last wave, for each thread of a worker."""
    return plan.workers if plan.needed == 1 else LAST_WAVE


def cut(plan: Plan, region: Sequence[int], tiles: OpenTiles, threads: int, most: int) -> list[Stripe]:
    """The region's batches in order, none of over `most` stripes."""
    if not plan.systematic:  # each of its stripes is large already, and each tile is decoded by itself
        return [Stripe(each, {tile: Tile(tile, None) for tile in tiles[each]}) for each in region]
    rounds = last_wave_rounds(plan)
    start, end = 0, max(0, len(region) - rounds * threads)
    batches: list[Stripe] = []
    while start < len(region):
        if start < end:
            share = (len(region) - start) * plan.needed // (SHARE * plan.workers)
            size = min(end - start, most, max(threads, min(share, most) // threads * threads))
        else:
            size = min(most, -(-(len(region) - end) // rounds))
        batches += _alike(plan, region[start : start + size], tiles)
        start += size
    return batches


def cut_again(plan: Plan, batches: Sequence[Stripe], threads: int, most: int) -> list[Stripe]:
    """As a region of their own. Those that are under way stay as they are, and come first."""
    loose = [each for each in batches if each.is_loose]
    tiles: OpenTiles = {}
    for batch in loose:
        segments = ((tile.index, *tile.following) for tile in batch.tiles.values())
        tiles.update(zip((batch.index, *batch.following), zip(*segments, strict=True), strict=True))
    replaced = set(loose)
    return [each for each in batches if each not in replaced] + cut(plan, list(tiles), tiles, threads, most)


def split(state: JobState, group: Group, batch: Stripe, at: int) -> tuple[Stripe, Stripe]:
    """Puts its first `at` stripes and the others in the place of a batch that has not been dealt."""

    def part(span: slice) -> Stripe:
        first, *following = (batch.index, *batch.following)[span]
        segments = ((tile.point, (tile.index, *tile.following)[span]) for tile in batch.tiles.values())
        return Stripe(
            first, {each[0]: Tile(each[0], point, each[1:]) for point, each in segments}, tuple(following)
        )

    parts = part(slice(at)), part(slice(at, None))
    for queue in group.queues:
        if batch in queue:
            queue[place := queue.index(batch)] = parts[1]
            queue.insert(place, parts[0])
    parts[0].group = parts[1].group = group
    state.exchange([batch], parts)
    return parts


def as_before(plan: Plan, lost: Iterable[Sequence[int]]) -> list[Stripe]:
    """Batches that make these segments again, each with the very tiles that it had."""
    batches: dict[tuple[int, ...], Stripe] = {}
    for first, *following in lost:
        stripes = tuple(map(plan.stripe_of, (first, *following)))
        batch = batches.setdefault(stripes, Stripe(stripes[0], {}, stripes[1:], divisible=False))
        batch.tiles[first] = Tile(first, plan.point_of(first), tuple(following))
    return list(batches.values())


def _alike(plan: Plan, stripes: Sequence[int], tiles: OpenTiles) -> Iterator[Stripe]:
    """Stripes at an edge, on the diagonal or half done have tiles at fewer points, and are kept apart."""
    by_points: dict[tuple[int | None, ...], list[int]] = {}
    for stripe in stripes:
        by_points.setdefault(tuple(map(plan.point_of, tiles[stripe])), []).append(stripe)
    for points, alike in by_points.items():
        segments = zip(points, zip(*(tiles[stripe] for stripe in alike), strict=True), strict=True)
        yield Stripe(
            alike[0], {each[0]: Tile(each[0], point, each[1:]) for point, each in segments}, tuple(alike[1:])
        )
