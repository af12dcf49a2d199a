"""Finds the calls that PC-Relate's regression cannot predict, so that they do not count.

If nearly all of an ancestry's training samples lack a marker, those who have it all get the same wrong
frequency, and pass for relatives. They form a *group*, for which such markers are left out.

Let C be the inverse of the designs' products over a marker's called training samples. Then x·Cx/2 is about
the kinship that the regression's error gives two samples with the design x. Its *excess* is what the marker's
missing calls add to that. It is greatest at the corners of the designs, so only those are tried.
"""

from collections.abc import Iterator
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.kinship import THIRD_DEGREE
from kinmul.analyses.steps import called_fit, shared_markers, standardised
from kinmul.analyses.steps.interface import Genotypes, NoAnswer, Steps
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors

MOST_GROUPS = 1 + called_fit.PREDICTORS  # one for each corner
# Strangers scatter by 0.5 / √markers. With so many, or with a quarter of their calls, they reach a degree
# about as rarely as `kinship.SUPPORT` allows.
ENOUGH = 1600
_POOR = 0.02  # the excess from which a marker is left out, if it has twice the error of the best called one
_HARM = 0.01  # to a sample's kinships, from which it joins a group, if that is also twice the scatter
_COMMON = 0.05  # the frequency from which a marker is taken to tell of kinship
_UNIT = 256  # an excess of up to 1/2 is kept in a byte
_BEYOND = 8  # copies, which a group's term adds to an expected count, so that the marker does not count

Mask: TypeAlias = NDArray[np.bool_]
Counts: TypeAlias = NDArray[np.int64]


class Groups(NamedTuple):
    """Bit g of a sample is set if it is in group g, and of a marker if that group leaves it out."""

    by_sample: NDArray[np.int32]
    by_marker: NDArray[np.int32]

    def as_terms(self) -> tuple[Vectors, Vectors]:
        """As further terms of a model: a row for each group, by sample and by marker."""
        places = np.arange(int(self.by_sample.max()).bit_length())[:, None]
        members, markers = ((bits >> places & 1).astype(np.float32) for bits in self)
        return members, markers * _BEYOND


def find(genotypes: Genotypes, by_sample: Vectors, width: int, most: int) -> Steps[Groups]:
    """Up to `most` groups. `by_sample` has a row for those that trained, and one for each component."""
    found = Groups(np.zeros(genotypes.samples, np.int32), np.zeros(genotypes.markers, np.int32))
    trains = by_sample[0] > 0
    training, designs = by_sample[:MOST_GROUPS] * trains, by_sample[:MOST_GROUPS].copy()
    designs[0], count = 1, 0
    if not (yield from called_fit.is_needed(np.vstack([training[:1], training]), genotypes.markers, width)):
        return found
    minor = np.abs((yield from standardised.frequencies(genotypes, trains)))
    calls = yield from over_calls(common := minor >= _COMMON)
    for excess, way in zip(*(yield from _excesses(training, minor, width)), strict=True):
        if not (excess * common).any():
            continue
        # A sample's error is at least this share of the corner's, by Cauchy and Schwarz.
        shares = np.square(dense.total(designs * way[:, None]))
        harm = shares * (yield from _still_counted(excess * common, found)) / _UNIT / np.maximum(calls, 1)
        kept = yield from over_calls(left := common & (found.by_marker == 0) & (excess == 0))
        members = (harm > _HARM) & (harm * harm * kept > 1) & _suffices(kept, calls)
        if count < most and members.any() and suit_everybody(left, common, kept, calls):
            found.by_sample[members] |= 1 << count
            found.by_marker[excess > 0] |= 1 << count
            count += 1
        elif len(rows := np.flatnonzero((harm >= THIRD_DEGREE) & ~trains & (calls >= ENOUGH))) > 1:
            raise _false_relatives(rows, may_group=most > 0)
    return found


def corners(design: Vectors) -> Iterator[Matrix]:
    """The most distant sample's design, and then always that which has most outside the earlier ones."""
    rest = design.astype(float)
    for _ in design:
        squares = dense.total(rest * rest)
        if not squares[sample := squares.argmax()] > 0:
            return
        yield design[:, sample].astype(float)
        along = rest[:, sample, None].copy()
        rest -= along * (dense.total(along * rest) / squares[sample])


def suit_everybody(left: Mask, among: Mask, kept: Counts, calls: Counts) -> bool:
    """Whether the markers that are `left` will do, given each sample's calls there and `among` all.

    A failed sample does not decide it. That keeps about the same share of its calls as a fully typed one.
    """
    some, every = left.sum(), among.sum()
    content = (calls < ENOUGH) | _suffices(kept, calls) | (2 * kept * every >= calls * some)
    return bool(_suffices(some, every) and content.all())


def _suffices(kept: Counts | np.integer, calls: Counts | np.integer) -> Mask:
    return np.asarray(kept >= np.minimum(ENOUGH, calls / 4))


def over_calls(weights: NDArray[np.generic]) -> Steps[Counts]:
    """Each sample's sum of these whole numbers, over the markers at which it is called."""
    [sums] = yield from shared_markers.sums_over_calls(weights.astype(np.int64)[None])
    return np.asarray(sums)


def uncalled_among(samples: Mask) -> Steps[Counts]:
    """How many of these lack each marker."""
    [calls] = yield from shared_markers.calls_by_marker(samples[None])
    return np.asarray(samples.sum() - calls)


def _excesses(training: Vectors, minor: Vectors, width: int) -> Steps[tuple[NDArray[np.uint8], Matrix]]:
    """Each corner's excess at its poor markers, and the way in which those err, as 1 at the corner."""
    tried, size = list(corners(training)), np.count_nonzero(training[0])
    uncalled, varies = (yield from uncalled_among(training[0] > 0)), minor > 0
    best_rate = 1 - uncalled.min(initial=size, where=minor >= _COMMON) / size
    ridges = called_fit.ridges_of(training, carriers=1)
    excesses, ways = np.zeros((len(tried), len(varies)), np.uint8), np.zeros((len(tried), len(training)))
    for span in called_fit.spans(len(training) - 1, len(varies)) if best_rate else ():
        triangle, _ = yield from called_fit.eliminated(training, ridges, width, span)
        for corner, excess, way in zip(tried, excesses, ways, strict=True):
            whole, own = corner / (size + np.array([0, *ridges])), np.zeros(len(varies[span]))
            called_fit.solve(triangle, solution := [np.full(len(own), term) for term in corner])
            for row, part, term in zip(solution, whole, corner, strict=True):
                row -= part
                own += row * (term / 2)
            poor = varies[span] & (own > max(_POOR, dense.total(whole * corner) * (1 / best_rate - 0.5)))
            excess[span] = np.rint(np.minimum(own, 0.5) * _UNIT * poor)
            way += [np.rint(row * poor * 2**24).sum() for row in solution]  # which is exact in any order
    sizes = dense.total((ways * tried).T)
    return excesses, ways / np.where(sizes > 0, sizes, np.inf)[:, None]


def _still_counted(weights: NDArray[np.uint8], groups: Groups) -> Steps[Counts]:
    """As `over_calls`, but for a sample that is in a group, without the markers of all groups."""
    sums = yield from over_calls(weights)
    if groups.by_sample.any():
        sums = np.where(groups.by_sample, (yield from over_calls(weights * (groups.by_marker == 0))), sums)
    return sums


def _false_relatives(rows: NDArray[np.intp], *, may_group: bool) -> NoAnswer:
    remedy = (
        "Too few markers would be left without those. Use KING for these samples and leave them out here, "
        "or keep only shared markers with --geno or --extract"
        if may_group
        else f"Submit it with groups: {MOST_GROUPS}"
    )
    return NoAnswer(
        f"{len(rows):,} samples would pass for relatives, such as numbers {rows[0] + 1:,} and "
        f"{rows[1] + 1:,}: they have markers that nearly all training samples of their ancestry lack. "
        + remedy
    )
