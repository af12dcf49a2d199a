"""A job's products of two blocks as they are, and the markers' terms and weights that go into them."""

from collections.abc import Iterator, Sequence
from functools import partial
from itertools import groupby
from operator import attrgetter, iadd

import numpy as np

from kinmul.analyses import grm_screen
from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.terms import unpack_counts
from kinmul.arithmetic import kernel
from kinmul.arithmetic.coding import encode
from kinmul.arithmetic.kernel import Entries, Rows, Share, Stop, Terms
from kinmul.arithmetic.kernel.gathering import Gathering
from kinmul.arithmetic.kernel.pairs import products_by_pairs, suits_pairs
from kinmul.planning.plan import SAMPLED, SCREEN, Product
from kinmul.worker.resources.turns import Effort, Threads
from kinmul.worker.tasks import marker_counts, sampled
from kinmul.worker.tasks.context import JobContext


async def of_bands(
    context: JobContext, wanted: Sequence[Product], bands: Sequence[range], effort: Effort, threads: Threads
) -> list[Entries]:
    """The products of these samples of A and of B, added up over the plan's spans of markers."""
    counts, totals = await marker_counts.fetch(context, effort), list[Entries]()
    stop = stop_on(context, threads, effort)
    if wanted[0].limb == SAMPLED:
        return [await sampled.product(context, bands, effort, threads, stop)]

    def add(markers: range, left: Rows, right: Rows) -> None:
        more = _of_blocks(context, wanted, counts, markers, left, right, stop)
        totals[:] = map(iadd, totals, more) if totals else more

    for markers in context.plan.marker_spans:
        rows = await load(context, [[band] for band in bands], markers, effort, threads)
        await threads.run(effort, partial(add, markers, *rows))
        del rows  # or they would still be held while the next are read
    return totals


async def load(
    context: JobContext, samples: Sequence[Sequence[range]], markers: range, effort: Effort, threads: Threads
) -> list[Rows]:
    """These samples of A and of B, with zeros for those past a cohort's end."""
    inputs = context.equipment.inputs
    return [
        (await inputs.load_rows(source, source.chunks_of(spans), markers, effort, threads))(spans)
        for source, spans in zip(await context.sides(), samples, strict=True)
    ]


def stop_on(context: JobContext, threads: Threads, effort: Effort) -> Stop:
    """The threads of tile tasks are too few to be held by paused work."""
    return Stop() if threads is context.equipment.tile_threads else effort.stop


def _of_blocks(
    context: JobContext,
    wanted: Sequence[Product],
    counts: bytes,
    markers: range,
    left: Rows,
    right: Rows,
    stop: Stop,
) -> list[Entries]:
    if (first := wanted[0]).limb == SCREEN:
        shares = Share([left], [1], first.left), Share([right], [1], first.right)
        return [kernel.weighted_product(*shares, grm_screen.weights(screen_of(context, counts)), stop)]
    if not context.plan.rounding and suits_pairs(left, right, len(markers), len(wanted)):
        codings = [(each.left, each.right) for each in wanted]
        return [*products_by_pairs(left, right, codings, len(markers), stop)]
    limbs, made = limbs_of(context, counts, markers), list[Entries]()
    for group, own in by_group(context, wanted, counts, markers):
        a, b = group.rows(left), group.rows(right)
        made += [
            encode.raw_product(a, b, (each.left, each.right), group.markers, stop)
            if each.limb is None
            else kernel.sum_terms(a, [b], [group.terms(limbs[each.limb])], stop)
            for each in own
        ]
    return made


def by_group(
    context: JobContext, wanted: Sequence[Product], counts: bytes, markers: range
) -> Iterator[tuple[Gathering, list[Product]]]:
    """These products, in order, with those of these markers that they are over."""
    reducer, lists = context.plan.reducer, context.marker_lists.at(slice(markers.start, markers.stop))
    if not (isinstance(reducer, GrmReducer) and reducer.is_grouped):
        yield Gathering(len(markers)), list(wanted)
        return
    counted = reducer.counted(unpack_counts(counts[16 * markers.start : 16 * markers.stop]), lists)
    for group, own in groupby(wanted, attrgetter("group")):
        chosen = counted if lists.groups is None else counted & (lists.groups == group)
        yield Gathering(len(markers), np.flatnonzero(chosen)), list(own)


def limbs_of(context: JobContext, counts: bytes, markers: range) -> list[Terms]:
    """The limbs of the reducer's terms, if it has any. They are quick to make, and large to keep."""
    reducer, rounding = context.plan.reducer, context.plan.rounding
    if not (isinstance(reducer, GrmReducer) and rounding):
        return []
    of_all, span = np.frombuffer(counts, "<i4").reshape(-1, 4), slice(markers.start, markers.stop)
    variance = rounding.variance or context.kept(
        "the maker's variance", lambda: np.array(reducer.variance(of_all))
    )
    own, lists, bits = of_all[span].astype(np.int64), context.marker_lists.at(span), rounding.weight_bits or 0
    lists = reducer.with_weights(lists, len(own))
    if lists.weights is not None:
        lists = lists._replace(weights=lists.weights * reducer.counted(own, lists))
    limbs = rounding.limbs(reducer.terms_of_some(own, float(variance), lists, bits))
    if rounding.of_weights:
        weights = reducer.weight_terms(own, float(variance), lists, bits)
        limbs[len(rounding.bounds) :] = rounding.of_weights.limbs(weights)
    return limbs


def screen_of(context: JobContext, counts: bytes) -> grm_screen.Screen:
    reducer = context.plan.reducer
    assert isinstance(reducer, GrmReducer)
    return context.kept(
        "the maker's screen", lambda: reducer.screen(unpack_counts(counts), context.marker_lists)
    )
