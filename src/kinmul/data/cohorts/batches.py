"""Gives a batch of new samples the markers of the cohort that it is to join."""

from dataclasses import replace

import numpy as np

from kinmul.data.cohorts import absent
from kinmul.data.cohorts.alignment import match
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source, describe
from kinmul.data.cohorts.view import View
from kinmul.data.packing import MISSING, ZEROS, pack
from kinmul.errors import Refused


def fit(cohort: View, batch: Source, reading: Reading) -> Source:
    """A batch that differs is aligned if `reading` says so, and else refused.

    The cohort's markers cannot change, so the batch gets missing calls at those that cannot be matched.
    """
    try:
        return match(cohort, batch, align=False)[1]
    except Refused:
        if not reading.align:
            raise
    batch = absent.settle_sites(cohort, batch, reading)[1]
    matched, batch = match(cohort, batch, align=True, allow_marker_loss=reading.allow_marker_loss)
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
    return whole.after("append", cohort.origin, {"markers_without_calls": lacking})
