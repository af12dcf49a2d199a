"""Feeding the check with the original inputs, a few chunks at a time.

Whole input chunks, each compared with its hash, are all that this takes from the product's side, besides
single rows that it has seen in those chunks. Which rows belong to a tile, and what their codes stand for,
comes from `kinmul.check`.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from functools import cache, partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.grm import GrmReducer
from kinmul.check import codings, freivalds, matrix, rows, sampled, terms
from kinmul.check.codings import Coding
from kinmul.check.freivalds import Expectation, Sketch
from kinmul.check.inequalities import Goal
from kinmul.check.pairs import candidates, multiply
from kinmul.check.pairs import recount as recount_pairs
from kinmul.check.sums import Sums
from kinmul.errors import KinmulError
from kinmul.planning.memory import RECOUNTED_CHUNKS
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks import marker_classes, marker_counts, preparing
from kinmul.worker.tasks.context import ANY_JOB, Awaited, JobContext, SketchKey
from kinmul.worker.tasks.preparing import Need

CHUNKS_AT_ONCE = 8
DRAWN: tuple[
    Coding, ...
] = ()  # in place of a view's codings: those of the sampled screen, at the drawn markers

Count = Callable[..., NDArray[np.int64]]  # as `check.pairs.recount`


@dataclass(frozen=True)
class Required:
    """One of a tile's products, as the check sees it."""

    views: tuple[tuple[Coding, ...], tuple[Coding, ...]]  # the codings under which A and B are sketched
    expected: Expectation


def tile_rows(context: JobContext, tile: int) -> tuple[range, range]:
    """Its samples of A, and of B."""
    plan = context.plan
    down, across = (1, 1) if plan.basis == "grid" else (plan.p, plan.q)
    return rows.of_tile(tile, (down * plan.block_shape[0], across * plan.block_shape[1]), plan.b.samples)


async def required(context: JobContext, effort: Effort, markers: range) -> list[Required]:
    """What these markers add to each of a tile's coded products."""
    if context.plan.sampling:
        return [Required((DRAWN, DRAWN), (await _draw(context, effort)).expected)]
    return await _unsampled(context, effort, markers)


async def _draw(context: JobContext, effort: Effort) -> sampled.Draw:
    """The table and the seeds are one coordinator's work, so each checker proves the table for itself."""
    plan, sampling = context.plan, context.plan.sampling
    assert sampling and plan.reducer.minimum is not None
    async with context.drawing:
        if context.checks_draw is None:
            goal, classes = (
                Goal.of(plan.reducer.kind, plan.reducer.minimum),
                await marker_classes.fetch(context, effort),
            )
            table, cohorts = ((sampling.lam, sampling.mu), sampling.lines), (plan.a.digest, plan.b.digest)
            make = partial(sampled.Draw, goal, *table, classes, sampling.seeds, cohorts)
            keep = context.equipment.of_markers.keep_arrays_of
            try:
                context.checks_draw = await context.equipment.tile_threads.run(effort, lambda: keep(make()))
            except ValueError as error:
                raise KinmulError(
                    f"the job's sampled screen could lose a pair, since {error}; submit it again, and tell "
                    "the operator, since a coordinator's memory may be faulty"
                ) from None
    return context.checks_draw


async def _unsampled(
    context: JobContext, effort: Effort, markers: range, *, completed: bool = False
) -> list[Required]:
    """The products over all markers. A screened tile has one of them, unless `completed`."""
    plan, each = context.plan, codings.EACH_GENOTYPE
    has_missing = plan.a.missing + plan.b.missing > 0
    reducer, rounding = plan.reducer, plan.rounding
    if isinstance(reducer, GrmReducer) and reducer.at_mean and rounding:
        has_missing = False  # such a call adds nothing to a sum of terms, and every pair has all markers
    pairs = codings.required(reducer.kind, has_missing=has_missing, centred=not rounding)
    if plan.screened and reducer.kind == "kinship" and not completed:
        pairs = pairs[:1]
    ordinary = [Required(((left,), (right,)), freivalds.expected) for left, right in pairs]
    if not (isinstance(reducer, GrmReducer) and rounding):
        return ordinary
    of_all = await marker_counts.fetch(context, effort)  # which tests `rounding.markers` too
    counts = of_all[16 * markers.start : 16 * markers.stop]
    given = cache(partial(marker_counts.given, context, counts, markers))

    def digits(limb: int) -> NDArray[np.int32]:
        variance = rounding.variance
        if plan.splits_markers and reducer.method == "vanraden" and not variance:
            variance = float(
                context.kept("the check's variance", lambda: np.array(terms.mean_variance(of_all)))
            )
        digit = partial(terms.digit, place=limb, places=len(rounding.bounds), bits=rounding.limb_bits)
        how = reducer.method, rounding.fraction_bits, digit, variance, given()[0]
        return terms.of_relationship(counts, *how, haploid=bool(reducer.haploid))

    def of_terms(limb: int) -> NDArray[np.int32]:
        return digits(limb) if plan.splits_markers else context.kept(limb, partial(digits, limb))

    def of_weights(limb: int) -> NDArray[np.int32]:
        weights, own = given()[0].weights, rounding.of_weights
        assert weights is not None and own
        if reducer.own_variances and rounding.variance:
            weights = weights * terms.variances(counts, given()[0]) / rounding.variance
        whole = np.rint(np.ldexp(weights, rounding.fraction_bits)).astype(np.int64)
        return terms.of_each_call(terms.digit(whole, place=limb, places=len(own.bounds), bits=own.limb_bits))

    def over(make: Callable[[], NDArray[np.int32]], group: int | None = None) -> Required:
        def expected(left: Sketch, right: Sketch) -> list[int]:
            if reducer.has_divisors:
                context.kept("the check's divisors", partial(marker_counts.require_divisors, context, of_all))
            if (groups := context.marker_lists.groups) is None:
                return terms.expected(left, right, make())
            return terms.expected_among(left, right, make(), groups[markers.start : markers.stop] == group)

        return Required((each, each), expected)

    sums = [partial(of_terms, limb) for limb in range(len(rounding.bounds))]
    if has_missing and reducer.has_weights:
        assert rounding.of_weights
        sums += [partial(of_weights, limb) for limb in range(len(rounding.of_weights.bounds))]
    if has_missing and (reducer.is_grouped or rounding.markers not in (None, plan.markers)):
        sums, ordinary = [*sums, partial(lambda: terms.of_each_call(given()[1]))], []
    makers = list(map(cache, sums)) if reducer.matrices > 1 else sums
    wanted = [over(make, group) for group in range(reducer.matrices) for make in makers] + ordinary
    if plan.screened:
        return [
            over(lambda: matrix.product_terms(_summands(context, counts))),
            *(wanted if completed else []),
        ]
    return wanted


def _summands(context: JobContext, counts: bytes) -> matrix.Summands:
    reducer, rounding = context.plan.reducer, context.plan.rounding
    assert isinstance(reducer, GrmReducer) and rounding and reducer.minimum
    how = reducer.method, rounding.fraction_bits, reducer.minimum

    def make() -> matrix.Summands:
        given, _ = marker_counts.given(context, counts, range(context.plan.markers))
        return matrix.summands(counts, *how, given, haploid=bool(reducer.haploid))

    return context.kept("the check's screen", make)


async def passes(
    context: JobContext, tile: int, products: list[NDArray[np.signedinteger]], effort: Effort
) -> bool:
    """Freivalds' test of each of a tile's products."""
    markers = range(context.plan.markers)
    if context.plan.sampling:
        first, *products = products  # the others come only with a crowded tile
        sound = await _passes_by_bands(
            context, tile, await required(context, effort, markers), [first], effort
        )
        if not (sound and products):
            return sound
    if context.plan.splits_markers:
        return await _passes_by_spans(context, tile, products, effort)
    wanted = await _unsampled(context, effort, markers, completed=len(products) > 1)
    return await _passes_by_bands(context, tile, wanted, products, effort)


async def _passes_by_bands(
    context: JobContext,
    tile: int,
    wanted: list[Required],
    products: list[NDArray[np.signedinteger]],
    effort: Effort,
) -> bool:
    for product, entries in zip(wanted, products, strict=True):
        left, right = await _tile_sketches(context, tile, product, effort)
        test = partial(freivalds.passes, entries, left, right, product.expected)
        if not await context.equipment.tile_threads.run(effort, test):
            _forget_sketches(context)
            return False
        del left, right, test  # or they would still be held while the next are made
    return True


async def _passes_by_spans(
    context: JobContext, tile: int, products: list[NDArray[np.signedinteger]], effort: Effort
) -> bool:
    """Its weights serve this one test."""
    prepared = context.awaited.pop(tile, None)
    if not prepared or len(prepared.sums) != len(products):
        prepared = await _awaited(context, tile, effort, completed=len(products) > 1)
    (left, right), sums = prepared
    if any(each.shape != (left.shape[1], right.shape[1]) for each in products):
        return False
    return sums == await context.equipment.tile_threads.run(
        effort, lambda: [freivalds.observed(each, left, right) for each in products]
    )


async def _awaited(context: JobContext, tile: int, effort: Effort, *, completed: bool = False) -> Awaited:
    """sᵀ·C·r is a sum over the markers, so it is added up span by span, under the same weights."""
    bands, totals = tile_rows(context, tile), np.array(0, object)
    weights = [freivalds.fresh_weights(len(band)) for band in bands]

    async def part(product: Required, markers: range) -> list[int]:
        left, right = [
            await sketch(context, side, bands[side], product.views[side], weights[side], effort, markers)
            for side in (0, 1)
        ]
        return await context.equipment.tile_threads.run(effort, partial(product.expected, left, right))

    for markers in _spans(context):
        wanted = await _unsampled(context, effort, markers, completed=completed)
        totals = totals + np.array([await part(each, markers) for each in wanted], object)
    return Awaited(weights, totals.tolist())


class Searched(NamedTuple):
    passed: bool
    found: NDArray[np.int32]  # the large entries as in `ExactTile`, or a sampled screen's survivors


async def passes_packed(
    context: JobContext, tile: int, packed: Sequence[NDArray[np.integer]], room: int, effort: Effort
) -> Searched | None:
    """Freivalds' test of a tile's only product as it is packed. None if it must be expanded after all."""
    if context.plan.splits_markers and not context.plan.sampling:
        return None
    [product] = await required(context, effort, range(context.plan.markers))
    left, right = await _tile_sketches(context, tile, product, effort)

    def test() -> Searched | None:
        if draw := context.checks_draw:
            found = draw.search(packed, *_bands(left, right))
            return found and Searched(*found)
        minimum = context.plan.reducer.least_entry
        seen = freivalds.observed_packed(packed, left.weights, right.weights, minimum, room)
        return seen and Searched(seen[0] == product.expected(left, right), seen[1])

    if (outcome := await context.equipment.tile_threads.run(effort, test)) and not outcome.passed:
        _forget_sketches(context)
    return outcome


async def recount(
    context: JobContext,
    tile: int,
    entries: NDArray[np.signedinteger],
    counts: Sequence[NDArray[np.int64]],
    effort: Effort,
) -> NDArray[np.integer]:
    """A screened tile's `recounted`, by the check's own screen and count. `entries` must have passed."""
    plan, equipment, spans = context.plan, context.equipment, tile_rows(context, tile)
    count: Count = recount_pairs
    if plan.rounding:
        packed = await marker_counts.fetch(context, effort)
        table = await equipment.tile_threads.run(effort, partial(_summands, context, packed))
        allowed = [
            await context.of_band(
                "allowances", side, span, partial(_allowances, context, table, side, span, effort)
            )
            for side, span in enumerate(spans)
        ]
        screen = partial(
            matrix.candidates, entries, allowed, diagonal=spans[0] == spans[1] and not plan.counts_of_b
        )
        count = partial(matrix.recount, table)
    else:
        [product] = await _unsampled(context, effort, range(plan.markers))
        screen = partial(
            candidates, entries, product.views[0][0], counts, plan.markers, plan.reducer.minimum or 0
        )
    pairs = await equipment.tile_threads.run(effort, screen)
    return await _recount(context, tile, pairs, count, 2 if plan.rounding else 5, effort)


async def recount_sampled(
    context: JobContext, tile: int, entries: NDArray[np.signedinteger] | Searched, effort: Effort
) -> NDArray[np.integer]:
    """Recounts the surviving pairs of a sampled product that has passed.

    Of a table, a pair's only count is its entry.
    """
    plan = context.plan
    [product] = await required(context, effort, range(plan.markers))
    bands = _bands(*await _tile_sketches(context, tile, product, effort))
    if isinstance(entries, Searched):
        pairs = entries.found[np.lexsort(entries.found.T[::-1])].astype(np.intp)
    else:
        pairs = await context.equipment.tile_threads.run(effort, partial(sampled.survivors, entries, *bands))
    ends = [
        cohort.samples - span.start
        for cohort, span in zip((plan.a, plan.b), tile_rows(context, tile), strict=True)
    ]
    count, width = (recount_pairs, 5) if plan.reducer.kind == "kinship" else (multiply, 1)
    return await _recount(context, tile, pairs[(pairs < ends).all(axis=1)], count, width, effort, bands)


def _bands(left: Sketch, right: Sketch) -> tuple[sampled.Band, sampled.Band]:
    assert isinstance(left, sampled.Band) and isinstance(right, sampled.Band)
    return left, right


async def _recount(
    context: JobContext,
    tile: int,
    pairs: NDArray[np.intp],
    count: Count,
    width: int,
    effort: Effort,
    bands: Sequence[sampled.Band] = (),
) -> NDArray[np.integer]:
    """A line for each of these pairs of the tile: its row and column, and `width` counts."""
    plan, equipment, spans = context.plan, context.equipment, tile_rows(context, tile)
    if plan.reducer.within and not plan.rounding:
        pairs = pairs[spans[0].start + pairs[:, 0] < spans[1].start + pairs[:, 1]]
    if not len(pairs):
        return np.empty((0, 2 + width), np.int64)
    if bands and (found := await _recount_picked(context, spans, pairs, count, bands, effort)) is not None:
        return np.column_stack([pairs, found])
    samples, chunkings = (
        pairs + np.array([span.start for span in spans], np.intp),
        [await _chunking(context, s) for s in (0, 1)],
    )
    found = np.zeros((len(pairs), width), np.int64)
    at_once = max(plan.tile_shape) + 1 if plan.splits_markers else RECOUNTED_CHUNKS
    for some in rows.in_few_chunks(samples, chunkings, at_once):
        located = [chunkings[side].locate(samples[some, side]) for side in (0, 1)]
        places = np.column_stack([within_them for _, within_them in located])
        for markers in _spans(context):
            parts = [await _chunks(context, s, located[s][0], markers, effort) for s in (0, 1)]
            found[some] += await equipment.tile_threads.run(effort, partial(count, parts, places))
            del parts  # or they would still be held while the next are read
    return np.column_stack([pairs, found])


async def _recount_picked(
    context: JobContext,
    spans: Sequence[range],
    pairs: NDArray[np.intp],
    count: Count,
    bands: Sequence[sampled.Band],
    effort: Effort,
) -> NDArray[np.int64] | None:
    """Counts from only the pairs' rows. None unless those are the very rows that the check has sketched."""
    equipment, sides, total = context.equipment, await context.sides(), np.zeros((), np.int64)
    own, places = zip(*(np.unique(side, return_inverse=True) for side in pairs.T), strict=True)

    def count_if_intact(number: int, picked: list[NDArray[np.uint8]]) -> NDArray[np.int64] | None:
        is_intact = all(bands[s].has_rows(number, own[s], picked[s]) for s in (0, 1))
        return count([[each] for each in picked], np.column_stack(places)) if is_intact else None

    for number, markers in enumerate(_spans(context)):
        picked = []
        for side, span in enumerate(spans):
            chunking = await _chunking(context, side)
            wanted = sides[side], chunking.holding(span), markers, effort, equipment.tile_threads
            picked.append(await equipment.inputs.load_span(*wanted, own[side] + span.start % chunking.height))
        if (
            more := await equipment.tile_threads.run(effort, partial(count_if_intact, number, picked))
        ) is None:
            return None
        total = total + more
    return total


async def _chunks(
    context: JobContext, side: int, indices: Sequence[int], markers: range, effort: Effort
) -> list[NDArray[np.uint8]]:
    """All the rows of these chunks, in parts."""
    source, inputs, threads = (
        (await context.sides())[side],
        context.equipment.inputs,
        context.equipment.tile_threads,
    )
    if context.plan.splits_markers:
        return [await inputs.load_span(source, indices, markers, effort, threads)]
    loaded = await inputs.load(source, indices, effort)
    await threads.run(effort, partial(inputs.verify, source, loaded))
    return [loaded[index].reshape(-1, -(-len(markers) // 4)) for index in indices]


async def _allowances(
    context: JobContext, table: matrix.Summands, side: int, span: range, effort: Effort
) -> NDArray[np.int64]:
    return np.concatenate(
        [
            await context.equipment.tile_threads.run(effort, partial(matrix.allowances, table, parts))
            async for _, parts in read(context, side, span, effort)
        ]
    )


async def prepare(context: JobContext, tile: int, effort: Effort, others: Sequence[Need] = ()) -> None:
    """Does all of the check that does not need the tile, so that it is done by the time the tile is."""
    await marker_counts.fetch(context, effort)
    needs = list(others)
    if context.plan.splits_markers and not context.plan.sampling:
        async with context.tile_turn(effort, only_checks=True):
            context.awaited[tile] = await _awaited(context, tile, effort)
    else:
        needs += [
            Need(key, context.equipment.sketches.get, partial(_band_sketch, context, side, key))
            for product in await required(context, effort, range(context.plan.markers))
            for side, key in enumerate(_sketch_keys(context, tile, product))
        ]
    await preparing.prepare(context, needs, effort)


async def prefetch_bands(context: JobContext, tile: int, effort: Effort) -> None:
    sides, spans = await context.sides(), tile_rows(context, tile)
    wanted = [(await _chunking(context, side)).holding(spans[side]) for side in (0, 1)]
    inputs = context.equipment.inputs
    with context.equipment.meter.during("inputs"):
        await asyncio.gather(*(inputs.prefetch(sides[s], wanted[s], effort) for s in (0, 1)))


async def sketch(
    context: JobContext,
    side: int,
    span: range,
    views: tuple[Coding, ...],
    weights: NDArray[np.uint8],
    effort: Effort,
    markers: range,
) -> Sketch:
    """The sums of these rows under each of the codings in `views`, end to end."""
    threads = context.equipment.tile_threads
    if views == DRAWN:
        sampler = sampled.Sampler(await _draw(context, effort), weights)
        for some in (spans := [each for each in _spans(context) if each.start in markers]):
            async for samples, parts in read(context, side, span, effort, some):
                await threads.run(effort, partial(sampler.add, some, samples.start - span.start, parts))
        return await threads.run(effort, partial(sampler.band, spans))
    sums = Sums(weights, views, len(markers))
    async for samples, parts in read(context, side, span, effort, markers):
        await threads.run(effort, partial(sums.add, samples.start - span.start, parts))
    return sums.sketch()


async def read(
    context: JobContext, side: int, span: range, effort: Effort, markers: range | None = None
) -> AsyncIterator[tuple[range, list[NDArray[np.uint8]]]]:
    """Consecutive samples of `span` with their packed rows, up to the cohort's end, by default whole."""
    source, equipment = (await context.sides())[side], context.equipment
    chunking = await _chunking(context, side)
    indices = chunking.holding(span)
    if markers and context.plan.splits_markers and indices:
        joined = await equipment.inputs.load_span(source, indices, markers, effort, equipment.tile_threads)
        yield chunking.cut_joined(span, joined)
        return
    if context.plan.sampling and not context.plan.splits_markers and indices:  # it has room for a whole band
        joined = await equipment.inputs.load_band(source, indices, effort, equipment.tile_threads)
        yield chunking.cut_joined(span, joined)
        return
    for start in range(0, len(indices), CHUNKS_AT_ONCE):
        loaded = await equipment.inputs.load(source, indices[start : start + CHUNKS_AT_ONCE], effort)
        await equipment.tile_threads.run(effort, partial(equipment.inputs.verify, source, loaded))
        yield chunking.cut(span, loaded)


def _spans(context: JobContext) -> list[range]:
    return rows.covering(context.plan.marker_spans, context.plan.a.markers)


async def _chunking(context: JobContext, side: int) -> rows.Chunking:
    cohort, source = (context.plan.a, context.plan.b)[side], (await context.sides())[side]
    if source.cohort != cohort:
        raise ValueError(f"side {side} of the job is cohort {cohort.id}, but {source.cohort.id} was opened")
    return rows.Chunking(cohort.samples, cohort.markers, len(source.digests))


async def _tile_sketches(context: JobContext, tile: int, product: Required, effort: Effort) -> list[Sketch]:
    keys = _sketch_keys(context, tile, product)
    return [await _band_sketch(context, side, key, effort) for side, key in enumerate(keys)]


def _sketch_keys(context: JobContext, tile: int, product: Required) -> list[SketchKey]:
    """Of its band of A, and of B. In A·Aᵀ one sketch of a band serves on either side, but never on both.

    Equal weights on both sides would pass any error that is the negative of its transpose.
    """
    cohorts = context.plan.a, context.plan.b
    left, right = (
        SketchKey(context.job, context.epoch, cohort.digest, span, views)
        for cohort, span, views in zip(cohorts, tile_rows(context, tile), product.views, strict=True)
    )
    keys = [left, right._replace(second=left == right)]
    # A draw serves only one job.
    if (panel := context.plan.panel_side) is not None and product.views[panel] != DRAWN:
        keys[panel] = keys[panel]._replace(job=ANY_JOB, epoch=0, missing=cohorts[panel].missing)
    return keys


async def _band_sketch(context: JobContext, side: int, key: SketchKey, effort: Effort) -> Sketch:
    """A band's sketch, made once for all its tiles, and a panel's for those of later jobs too.

    That is safe because its weights stay secret. A right tile passes whatever they are, so it says nothing of
    them. The first wrong tile therefore meets weights that are as good as fresh, and they are then forgotten.
    """
    async with context.sketching[key]:
        if not isinstance(known := context.equipment.sketches.get(key), Sketch):
            weights = freivalds.fresh_weights(len(key.rows))
            known = await sketch(
                context, side, key.rows, key.codings, weights, effort, range(context.plan.markers)
            )
            context.equipment.sketches.put(key, known, sum(each.nbytes for each in vars(known).values()))
    return known


def _forget_sketches(context: JobContext) -> None:
    """A failed check says something about the weights, and may have been their fault."""
    for key in context.equipment.sketches.keys():  # noqa: SIM118 (not a dict)
        if key.job in (context.job, ANY_JOB):
            context.equipment.sketches.discard(key)
