"""Chooses the table of a sampled screen. `sampling.py` explains its numbers.

The margins are whatever the inequalities need. Everything else here is a guess that only affects speed.
"""

import itertools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.sampling import BITS, CERTAIN, LN2, UNIT, Classes, Criterion, Line, Sampling
from kinmul.analyses.terms import Counts
from kinmul.arithmetic.kernel.operand import KING
from kinmul.data.chunks import chunk_rows, row_bytes

Floats = NDArray[np.float64]

HALF = 24  # classes for the markers that count the minor allele, and as many for the others
REFERENCE_ROWS, REFERENCE_BYTES, FEWEST_REFERENCE_ROWS = 512, 32 << 20, 32
_LONGEST_RUN = 64  # consecutive samples, which may be one family or one batch
_DEVIATIONS = 3.5  # by which a pair of ideal strangers should miss the bar
_LARGEST_KING_CENTRE = 0.8  # for a rare homozygote. The full one needs an eighth more markers
_MOVES = np.array([*itertools.product((0, -0.3, 0.3), (0, -0.03, 0.03), (0, -0.3, 0.3))])
_SCALES = (2, 2, 1, 1, 1, 1, 0.5, 0.5, 0.25, 0.25, 0.1)


def spread_rows(samples: range, markers: int, shift: float = 0) -> list[range]:
    """Short runs of these samples at even distances, each within one chunk. `shift` moves them by that share.

    The markers' classes come from these rows, so all workers of a job must choose the same.
    """
    wanted = min(REFERENCE_ROWS, max(FEWEST_REFERENCE_ROWS, REFERENCE_BYTES // row_bytes(markers)))
    if len(samples) <= wanted:
        return [samples]
    step = chunk_rows(markers)
    run = min(step, _LONGEST_RUN)
    count = max(1, wanted // run)
    firsts = (samples[int((nth + shift) * len(samples) / count)] for nth in range(count))
    starts = sorted({first - first % step % run for first in firsts})
    return [
        range(max(at, samples.start), min(at + run, at - at % step + step, samples.stop)) for at in starts
    ]


def classify(counts: Counts) -> Classes:
    """Returns each marker's class, by its allele frequency. The rarer the minor allele, the narrower the
    class.

    It uses integers alone, since all workers of a job must find the same classes.
    """
    alleles, counted = 2 * counts[:, :3].sum(axis=1), counts[:, 1] + 2 * counts[:, 2]
    squared = 2 * HALF**2 * np.minimum(counted, alleles - counted) // np.maximum(alleles, 1)
    roots = np.searchsorted(np.arange(1, HALF) ** 2, np.arange(HALF**2 + 1), "right").astype(np.uint8)
    return np.asarray(roots[squared] + np.uint8(HALF) * (2 * counted > alleles))


def by_class(counts: Counts, classes: Classes) -> Floats:
    """(classes, 4): the markers of each class, divided among the codes as the samples' calls are."""
    return np.column_stack([np.bincount(classes, each, 2 * HALF) for each in counts.T / counts[0].sum()])


class Design(NamedTuple):
    sampling: Sampling  # without seeds
    headroom: float  # how much more excess a pair of strangers could have, and still be discarded


def design(criterion: Criterion, markers: Floats, rate: float, bits: int = BITS) -> Design:
    """A table that draws common variants with the chance `rate`. `markers` comes from `by_class`."""
    model = _Model(criterion, markers, rate, bits)
    best = np.log([model.first_lam, 1, 1])
    for scale in _SCALES:
        tried = best + scale * _MOVES
        best = tried[np.argmax(model.headroom(model.tables(tried)))]
    table = model.tables(best[None])
    columns = table.chances[0], model.weights, model.centres, table.margins[0]
    rows = zip(*(each.astype(np.int64).tolist() for each in columns), strict=True)
    sampling = Sampling(
        bits=bits,
        lam=int(table.lam.item()),
        mu=int(table.mu.item()),
        lines=tuple(Line(q, w, tuple(v), tuple(u)) for q, w, v, u in rows),
        share=min(1.0, float(model.sizes @ table.chances[0] / CERTAIN / model.sizes.sum())),
    )
    return Design(sampling, float(model.headroom(table)[0]))


class _Tables(NamedTuple):
    """Several candidates, along the first axis. All numbers are whole, in the units of `Sampling`."""

    lam: Floats  # (candidates, 1, 1, 1)
    mu: Floats
    chances: Floats  # (candidates, classes)
    margins: Floats  # (candidates, classes, 4)


class _Model:
    """Pairs of strangers whose markers are independent, with the codes' frequencies in each class."""

    def __init__(self, criterion: Criterion, markers: Floats, rate: float, bits: int) -> None:
        self._criterion, self._rate, self._bits = criterion, rate, bits
        self.sizes = markers.sum(axis=1)
        self._usual = (markers + 1e-6) / (self.sizes[:, None] + 4e-6)
        self._pairs = self._usual[:, :, None] * self._usual[:, None, :]
        # A rare variant's scores vary less, so it is drawn less often and weighs more.
        frequency = (self._usual[:, 1] / 2 + self._usual[:, 2]) / self._usual[:, :3].sum(axis=1)
        heterozygosity = 2 * frequency * (1 - frequency)
        self.weights = np.select([heterozygosity > 0.25, heterozygosity > 0.09], [1, 2], 4)
        # The centres take out what each sample adds to a score by itself.
        means = self._usual @ criterion.scores
        centres = (means * self._usual).sum(axis=1, keepdims=True) / 2 - means
        if criterion.coding == KING:
            centres = np.minimum(centres, _LARGEST_KING_CENTRE)
        self.centres = np.rint(UNIT * self.weights[:, None] * centres)
        self._scores = self.weights[:, None, None] * criterion.scores + _both(self.centres) / UNIT
        gap = criterion.least - self.sizes @ _mean(self._pairs, criterion.excess)
        spread = self.sizes @ _mean(self._pairs, self._scores**2 / self.weights[:, None, None])
        self.first_lam = float(np.clip(gap / (spread + 1e-9), 1e-3, 2))

    def tables(self, logarithms: Floats) -> _Tables:
        """Builds the tables from λ, from μ / (λ · rate), and from how much more often the heavier markers are
        drawn.
        """
        lam, ratio, bend = np.exp(logarithms.clip(-8, 1).T)[:, :, None]
        chances = self._rate * np.expm1(-bend * lam) / np.expm1(-bend * lam * self.weights)
        chances = np.ceil(CERTAIN * np.minimum(1, chances))
        lam, mu = (np.ceil(UNIT * each)[:, :, None, None] for each in (lam, lam * self._rate * ratio))
        q = chances[:, :, None, None] / CERTAIN
        left_side = (
            np.log(1 - q + q * np.exp(-lam / UNIT * self._scores)) + mu / UNIT * self._criterion.excess
        )
        # In parts of UNIT. The 1 is far more than all rounding of these floats.
        needed = left_side * UNIT * UNIT / lam + 1
        margins, classes = np.full((*chances.shape, 4), np.inf), np.arange(len(self.sizes))
        for codes in np.argsort(-self._usual, axis=1).T:  # the commonest code chooses first
            with_others = (needed[:, classes, codes] - margins).max(axis=2)
            margins[:, classes, codes] = np.ceil(
                np.maximum(with_others, needed[:, classes, codes, codes] / 2)
            )
        return _Tables(lam, mu, chances, margins)

    def headroom(self, tables: _Tables) -> Floats:
        q, margins = tables.chances[:, :, None, None] / CERTAIN, _both(tables.margins) / UNIT
        mean = _mean(self._pairs, q * self._scores + margins)
        squares = _mean(self._pairs, q * (self._scores + margins) ** 2 + (1 - q) * margins**2)
        highest = mean @ self.sizes + _DEVIATIONS * np.sqrt(np.abs(squares - mean**2) @ self.sizes)
        lam, mu = tables.lam.ravel() / UNIT, tables.mu.ravel() / UNIT
        return np.asarray(self._criterion.least - (lam * highest + self._bits * float(LN2)) / mu)


def _both(values: Floats) -> Floats:
    """values[a] + values[b] for each pair of codes."""
    return values[..., :, None] + values[..., None, :]


def _mean(pairs: Floats, values: Floats) -> Floats:
    return np.asarray((pairs * values).sum(axis=(-2, -1)))
