"""Gives a batch of new samples the markers of the cohort that it is to join, and joins their rows."""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import cache
from itertools import accumulate
from typing import Any

import numpy as np

from kinmul.arithmetic.kernel import Packed
from kinmul.data.cohorts import absent
from kinmul.data.cohorts.absent_steps import UNKNOWN_SITES, WITHOUT_CALLS
from kinmul.data.cohorts.pairing import pair
from kinmul.data.cohorts.reading import BY_CALLS, Reading
from kinmul.data.cohorts.source import Source, describe
from kinmul.data.cohorts.sources import Genotypes, read_source
from kinmul.data.cohorts.view import Numbers, View
from kinmul.data.labels import APPEND, NO_FAMILY, ROW_NUMBERS, SourceLabels, Step, has_step, pedigree_of
from kinmul.data.packing import MISSING, ZEROS, pack
from kinmul.data.tallies import Weights
from kinmul.errors import Refused


def read_batch(genotypes: Genotypes, reading: Reading) -> Source:
    """Opens a batch. Of two words in --absent, the first is the cohort's and the second is the batch's."""
    return read_source(genotypes, replace(reading, absent=absent.words_for(reading, [False, True])[1]))


def fit(cohort: View, batch: Source, reading: Reading) -> Source:
    """A batch that differs is aligned if `reading` says so, and else refused.

    The cohort's markers cannot change, so the batch gets missing calls at those that cannot be matched.
    """
    if has_step(cohort.steps, ROW_NUMBERS) and not without_row_numbers(batch).labels.samples:
        # Its rows need IDs too, and the same ones whenever this append is repeated.
        start = batch.digest()[:8]
        ids = [f"{start}:{batch.labels.iid(row)}" for row in range(batch.samples)]
        batch = replace(batch, labels=replace(batch.labels, samples=ids))
    else:
        batch = without_row_numbers(batch)
    try:
        return pair(cohort, _filtered_alone(batch, reading), replace(reading, align=False))[1]
    except Refused:
        if not reading.align:
            raise
    cohort = absent.declare(cohort, absent.words_for(reading, [False, True])[0])
    matched, batch = pair(cohort, batch, reading, a_is_fixed=True)
    if not (isinstance(matched, View) and (lacking := cohort.markers - matched.markers)):
        return batch
    what = f"{batch.name} and {cohort.name} ({describe(matched.steps[-1].counts)}): --align matches"
    reading.refuse_loss(matched.markers, cohort.markers, what, "check that both are on the same genome build")
    if batch.missing == "refuse":
        raise Refused(
            "bad-input",
            f"{what} {matched.markers:,} of the cohort's {cohort.markers:,} markers; pass --missing pairwise "
            f"to give the new samples missing calls at the other {lacking:,}",
        )
    columns = np.full(cohort.markers, ZEROS)
    columns[matched.columns] = np.arange(matched.markers)
    spread, gaps = batch.take(columns.tolist()), pack(MISSING * (columns == ZEROS)[None])
    whole = replace(
        spread,
        read=lambda lo, hi: spread.read(lo, hi) | gaps,
        labels=replace(batch.labels, markers=cohort.labels.markers),
    )
    unlisted = matched.steps[-1].counts.get("dropped_unshared", 0)
    return whole.after(APPEND, cohort.origin, {WITHOUT_CALLS: lacking, UNKNOWN_SITES: unlisted})


def without_row_numbers(source: Source) -> Source:
    """Takes back the IDs that --mind has made up. They mean nothing beside another cohort's rows."""
    if not has_step(source.steps, ROW_NUMBERS):
        return source
    return replace(source, labels=replace(source.labels, samples=None))


def _filtered_alone(batch: Source, reading: Reading) -> Source:
    """Applies the filters that were waiting for an alignment, which a batch with the same markers skips."""
    if not batch.filters_wait:
        return batch
    waiting = {
        option: getattr(reading, option) for option in ("extract", "exclude", "nonfounders", *BY_CALLS)
    }
    return read_source(replace(batch, filters_wait=False), Reading(**waiting, allow_marker_loss=True))


def stacked(parts: Sequence[Source]) -> Source:
    """Their rows one below the other, without labels. Each part still refuses its own missing calls."""
    *starts, end = accumulate((part.samples for part in parts), initial=0)

    def read(lo: int, hi: int) -> Packed:
        rows = [
            part.packed(max(0, lo - start), hi - start)
            for part, start in zip(parts, starts, strict=True)
            if lo <= start + part.samples and start <= hi
        ]
        return np.concatenate(rows) if rows[1:] else rows[0]

    checks = tuple(dict.fromkeys(check for part in parts for check in part.last_checks))
    return replace(
        parts[0], samples=end, read=read, missing="pairwise", labels=SourceLabels(), last_checks=checks
    )


def joined(parts: Sequence[Source]) -> Source:
    """Returns the samples of cohorts with the same markers as one cohort, which has no steps yet."""
    ids = [part.labels for part in parts]
    labels = SourceLabels(
        [iid for own in ids for iid in own.samples or ()] if all(own.samples for own in ids) else None,
        [fid for part in parts for fid in part.labels.families or [NO_FAMILY] * part.samples]
        if any(own.families for own in ids)
        else None,
        next((own.markers for own in ids if own.markers), None),
        pedigree_of(part.labels.pedigree or "U" * part.samples for part in parts),
    )
    rows = stacked(parts)
    return Source(
        name=rows.name,
        samples=rows.samples,
        markers=rows.markers,
        read=rows.read,
        missing="pairwise",
        labels=labels,
    )


def grown(old: Source, batches: Iterable[tuple[Genotypes, Reading]]) -> Source:
    """Returns what appending these batches, each with its own options, makes of a cohort."""
    described: dict[str, Any] = {name: getattr(old, name) for name in ("name", "labels", "report", "steps")}
    # The appends were accepted, so the cohort kept to its own markers whatever its word is.
    cohort = absent.declare(View.of(_AllSamples(old), np.arange(old.samples), **described), "missing")
    parts = [old, *(fit(cohort, read_source(batch, reading), reading) for batch, reading in batches)]
    sizes = accumulate(part.samples for part in parts)
    _, *steps = (
        Step(APPEND, part.origin, size, old.markers, part.report)
        for part, size in zip(parts, sizes, strict=True)
    )
    whole = joined(parts)
    labels = replace(whole.labels, markers=old.labels.markers)
    return replace(whole, labels=labels, files=old.files, report=old.report, steps=(*old.steps, *steps))


class _AllSamples:
    """A source as a `Countable`, for a view that has all its samples."""

    def __init__(self, source: Source) -> None:
        self._source, self.markers = source, source.markers
        self._counts = cache(source.count_codes)

    def count_codes(self, rows: Numbers, columns: Numbers) -> Numbers:
        return self._counts()[columns]

    def tally(self, rows: Numbers, weights: Weights) -> Numbers:
        return self._source.tally(weights)
