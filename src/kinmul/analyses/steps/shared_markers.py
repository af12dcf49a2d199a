"""Makes sure that the samples of a PCA share called markers.

Two samples that share none have no entry in the relationship matrix, so the matrix has no eigenvectors.

**The bound.** Take any set of s markers. If one sample has a calls among them, another has b, and a + b > s,
then the two share a marker. So a sample shares one with every other if its a, plus the least b of any sample,
exceeds s. Such a sample is *cleared*.

The first set is all the markers, which takes no step and clears everybody in an ordinary cohort. Each further
set is the markers that one uncleared sample has. For that sample a = s, so the bound is exact: either it is
cleared, or some sample shares no marker with it. The same set usually clears the rest of its array too.
"""

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps.interface import NoAnswer, Steps
from kinmul.analyses.steps.standardised import planes_of
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix
from kinmul.arithmetic.thin.step import Step

Counts = NDArray[np.int64]
Mask = NDArray[np.bool_]

_FEW = 32  # samples, whose shared markers with all others are counted
_NUMBERING = "Samples are numbered from 1, in the cohort's order after any filters."


def require_for_training(calls: Counts, markers: int, trains: Mask, width: int) -> Steps[None]:
    """Raises `NoAnswer` if two training samples share no marker. A step has at most `width` columns."""
    uncleared = np.flatnonzero(trains & (calls + calls[trains].min() <= markers))
    uncleared = uncleared[np.argsort(calls[uncleared], kind="stable")]
    while len(uncleared) > 1 and calls[uncleared[:2]].sum() <= markers:
        chosen = uncleared[:width]
        alone = np.arange(len(calls)) == chosen[:, None]
        shared = (yield from _calls_at_markers_of(alone))[:, uncleared]
        least = shared.min(axis=1)
        if not least.all():
            first = least.argmin()
            raise NoAnswer(_describe_pair(calls, chosen[first], uncleared[shared[first] == 0]))
        is_cleared = (shared + least[:, None] > calls[chosen, None]).any(axis=0)
        uncleared = uncleared[~is_cleared]


def chance_of_overlaps(trains: Mask, width: int) -> Steps[Matrix]:
    """For each training sample, the sum of 1 / (shared markers) over the others, estimated from a few.

    That is the sum of the variances that chance gives its entries. The smallest eighth of its overlaps count
    as the next, so that a failed sample among the few does not stand for many.
    """
    rows = np.flatnonzero(trains)
    few, parts = rows[np.arange(size := min(_FEW, len(rows))) * len(rows) // size], []
    for top in range(0, size, width):
        alone = np.arange(len(trains)) == few[top : top + width, None]
        parts.append((yield from _calls_at_markers_of(alone))[:, rows])
    shared = np.sort(np.vstack(parts), axis=0)
    return np.asarray(dense.total(1 / np.maximum(shared, shared[size // 8])) * len(rows) / size)


def calls_by_marker(groups: Mask) -> Steps[Counts]:
    """(groups, markers): how many members of each group have a call at each marker."""
    _, lacking = yield Step("samples", planes_of(has_missing=True), groups.astype(np.int32)[None])
    return np.asarray(groups.sum(axis=1)[:, None] - lacking)


def _calls_at_markers_of(groups: Mask) -> Steps[Counts]:
    """(groups, samples): each sample's calls at the markers that any member of a group has."""
    has = (yield from calls_by_marker(groups)) > 0
    return (yield from sums_over_calls(has))


def sums_over_calls(by_marker: Counts | Mask) -> Steps[Counts]:
    """(rows, samples): each row's sum over the markers at which each sample has a call."""
    thin = np.zeros((2, *by_marker.shape), np.int32)
    thin[1] = by_marker
    [missed] = yield Step("markers", planes_of(has_missing=True), thin)
    return np.asarray(by_marker.sum(axis=1)[:, None] - missed)


def _describe_pair(calls: Counts, sample: int, others: NDArray[np.intp]) -> str:
    other = others.min()
    more = f" and {len(others) - 1:,} more" if len(others) > 1 else ""
    return (
        f"sample {sample + 1:,} (called at {calls[sample]:,} markers) shares no called marker "
        f"with sample {other + 1:,} (called at {calls[other]:,}){more}. Their relationship is undefined, so "
        "there are no principal components. If such samples have failed, leave them out with --mind. If they "
        "were typed on panels without a common marker, analyse each panel by itself with --keep, or name the "
        f"samples that were typed on both with --train. {_NUMBERING}"
    )
