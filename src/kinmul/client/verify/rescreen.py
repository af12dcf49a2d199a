"""The sampled screen of `kinmul verify`, with a table and a draw of its own, in plain numpy.

A pair belongs in a list only if Σ g ≥ T over all markers. Each marker is drawn with a chance q and then adds
w·S + v[a] + v[b] to the pair's score. Every marker adds u[a] + u[b], which is at least

    (ln(1 − q + q·exp(−λ(w·S + v[a] + v[b]))) + μ·g) / λ.

So exp(μT − λ · score) has a mean of at most 1 for such a pair. Only if it reaches 2^BITS is the pair not
counted again, and by Markov's inequality that has a probability of at most 2^−BITS. All other choices here
only affect speed. This shares no code with the workers' screens.
"""

import math
from functools import reduce
from itertools import product
from os import urandom
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

BITS = 90
_UNIT = 1 << 24  # u and v are whole numbers of this part of 1, so that their sums are exact
_CLASSES = 64
_SLAB = 4096  # markers at a time. Their scores, of at most 16 each, add up exactly in float32
_BYTES = 128  # of each row at a time, whose table of sums stays in the cache
_RECOUNT = 500  # entries of a product over all markers take as long as recounting one pair

Packed = NDArray[np.uint8]


class Goal(NamedTuple):
    """The arrays are by code, where 3 is a missing call."""

    left: NDArray[np.int8]  # S = leftᵀ · right
    right: NDArray[np.int8]
    kinship: float  # g = S − kinship · (the pair's heterozygous calls, if both samples are called)
    least: float  # T
    products: int  # that counting every pair takes

    @classmethod
    def of_kinship(cls, minimum: float) -> Self:
        """A kinship t ≤ ½ needs HETHET − 2·IBS0 ≥ t·(h₁ + h₂). It is rounded by far less than 2⁻⁴⁰."""
        right = np.array([[0, 0, -2, 0], [0, 1, 0, 0], [-2, 0, 0, 0]], np.int8)
        return cls(np.eye(3, 4, dtype=np.int8), right, min(minimum, 0.5) - 2.0**-40, 0, 5)

    @classmethod
    def of_entries(cls, minimum: float) -> Self:
        return cls(alleles := np.array([[0, 1, 2, 0]], np.int8), alleles, 0, min(minimum, 2.0**40), 1)


class Table:
    """For markers like those of the `reference` rows. Common variants are drawn with the chance `rate`."""

    def __init__(self, goal: Goal, reference: NDArray[np.int64], rate: float, bits: int = BITS) -> None:
        """`reference` comes from `count_codes`."""
        frequency = (reference[1] / 2 + reference[2]) / np.maximum(1, reference[:3].sum(axis=0))
        self.classes = (np.arccos(1 - 2 * frequency) / np.pi * (_CLASSES - 1)).round().astype(np.intp)
        usual = np.column_stack([np.bincount(self.classes, each, _CLASSES) for each in reference]) + 1e-3
        usual /= usual.sum(axis=1, keepdims=True)
        self.goal, self.weights = goal, np.select([usual[:, 1] > 0.25, usual[:, 1] > 0.09], [1, 2], 4)
        self.chances = np.ceil(256 * rate / self.weights).clip(1, 256) / 256
        scores, hets = goal.left.T @ goal.right, np.outer([0, 1, 0, 0], [1, 1, 1, 0])
        means, q = usual @ scores, self.chances[:, None, None]
        centres = np.minimum((means * usual).sum(axis=1, keepdims=True) / 2 - means, 0.8)
        self.centres = np.rint(_UNIT * self.weights[:, None] * centres).astype(np.int64)
        drawn = self.weights[:, None, None] * scores + _both(self.centres) / _UNIT
        sizes, lines, self.headroom = (
            np.bincount(self.classes, minlength=_CLASSES),
            range(_CLASSES),
            -math.inf,
        )
        typical = sizes @ (q * usual[:, :, None] * usual[:, None] * drawn).sum(axis=(1, 2))
        for lam, ratio in product(np.geomspace(0.004, 1, 25), np.linspace(0.9, 1.04, 8)):
            mu = lam * ratio * self.chances.max()
            needed = np.log(1 - q + q * np.exp(-lam * drawn)) + mu * (scores - goal.kinship * (hets + hets.T))
            needed = needed * _UNIT / lam + 1  # the 1 is a thousand times the rounding of these floats
            margins = np.full(usual.shape, np.inf)
            for codes in np.argsort(-usual, axis=1).T:  # the commonest code takes the least that it can
                others = (needed[lines, codes] - margins).max(axis=1)
                margins[lines, codes] = np.ceil(np.maximum(others, needed[lines, codes, codes] / 2))
            cut = (mu * goal.least - bits * math.log(2)) / lam - 1
            headroom = (cut - typical - 2 * sizes @ (usual * margins).sum(axis=1) / _UNIT) / math.sqrt(rate)
            if headroom > self.headroom and (_both(margins) >= needed - 0.5).all():
                self.headroom, self.factors = headroom, (lam, mu)
                self.margins, self.cut = margins.astype(np.int64), cut


class Draw:
    """Each is new, and comes from the system's generator."""

    def __init__(self, table: Table) -> None:
        self._table, classes = table, table.classes
        drawn = np.frombuffer(urandom(len(classes)), np.uint8) < 256 * table.chances[classes]
        self._markers, self.share = np.flatnonzero(drawn), float(drawn.mean())
        self.most_left = (
            table.goal.products / _RECOUNT
        )  # the share of survivors at which recounts stop paying
        terms = table.margins[classes] + drawn[:, None] * table.centres[classes]
        self._terms = np.pad(terms, ((0, -len(terms) % 4), (0, 0))).reshape(-1, 4, 4)  # filler adds nothing

    def own_scores(self, rows: Packed) -> NDArray[np.int64]:
        """Returns each row's Σ u + Σ v, rounded up to a whole number."""
        totals = np.zeros(len(rows), np.int64)
        for at in range(0, rows.shape[1], _BYTES):
            terms = self._terms[at : at + _BYTES]
            low, high = ((terms[:, k + 1, :, None] + terms[:, k, None]).reshape(-1, 16) for k in (0, 2))
            by_byte = high[:, :, None] + low[:, None]
            totals += by_byte.take(rows[:, at : at + _BYTES] + 256 * np.arange(len(terms))).sum(axis=1)
        return -(-totals // _UNIT)

    def survivors(
        self, first: Packed, second: Packed, own: tuple[NDArray[np.int64], NDArray[np.int64]]
    ) -> NDArray[np.bool_]:
        """Whether each pair of rows must be counted again. `own` has both sides' `own_scores`."""
        table, scores = self._table, own[0][:, None] + own[1]
        for at in range(0, len(self._markers), _SLAB):
            some = self._markers[at : at + _SLAB]
            weights = table.weights[table.classes[some]].astype(np.int8)
            left = _coded(first, some, table.goal.left, np.ones_like(weights))
            scores += np.dot(left, _coded(second, some, table.goal.right, weights).T).astype(np.int32)
        return np.asarray(scores > table.cut)


def choose(goal: Goal, first: Packed, second: Packed, markers: int) -> Draw | None:
    """A draw, if a pilot on these rows says that it is quicker than counting every pair."""
    reference, best, cost = count_codes(np.vstack([first, second]), markers), None, 0.8 * goal.products
    for rate in np.geomspace(1 / 256, 1, 25):
        table = Table(goal, reference, rate)
        if len(goal.left) * table.chances[table.classes].mean() >= cost:
            break
        if table.headroom > 0:
            pilot = Draw(table)
            left = pilot.survivors(first, second, (pilot.own_scores(first), pilot.own_scores(second))).mean()
            if (own := len(goal.left) * pilot.share + _RECOUNT * left) < cost:
                best, cost = table, own
    return Draw(best) if best else None  # never the pilot's draw, which was chosen for discarding much


def count_codes(rows: Packed, markers: int) -> NDArray[np.int64]:
    """(4, markers): how many rows have each code."""
    found = [[((rows >> shift & 3) == code).sum(axis=0) for shift in (0, 2, 4, 6)] for code in range(4)]
    return np.array(found, np.int64).swapaxes(1, 2).reshape(4, -1)[:, :markers]


def _coded(
    rows: Packed, markers: NDArray[np.intp], codings: NDArray[np.int8], weights: NDArray[np.int8]
) -> NDArray[np.float32]:
    """These markers under each of the codings, weighted and side by side."""
    codes = rows.take(markers // 4, axis=1) >> (markers % 4 * 2).astype(np.uint8) & 3
    coded = np.empty((len(rows), len(codings), len(markers)), np.float32)
    for nth, coding in enumerate(codings.tolist()):
        terms = [
            (codes == code).view(np.int8) * (value * weights) for code, value in enumerate(coding) if value
        ]
        coded[:, nth] = reduce(np.add, terms)
    return coded.reshape(len(rows), -1)


def _both(values: NDArray[np.number]) -> NDArray[np.number]:
    return values[:, :, None] + values[:, None]
