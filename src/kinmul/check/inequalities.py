"""Proves that a sampled screen's table keeps its promise, without floating point.

A pair belongs in the answer only if Σ g ≥ T over all markers. The screen draws each marker with its chance q.
It gives the pair P = Σ w·S over the drawn markers, and each sample B = Σ u over all + Σ v over the drawn.
Suppose that for each class of markers and all 16 pairs of codes

    (1 − q + q·exp(−λ(w·S + v[a] + v[b]))) · exp(μ·g − λ(u[a] + u[b])) ≤ 1.

The draws are independent, so the mean of exp(μT − λ(P + B₁ + B₂)) is then at most 1 for such a pair. By
Markov's inequality it reaches 2ᵏ with a probability of at most 2⁻ᵏ, and only then is the pair discarded.
journal/checking-the-sampled-screen.md goes through the proof.
"""

import math
from collections.abc import Sequence
from decimal import ROUND_CEILING, Context, Decimal
from fractions import Fraction
from itertools import combinations_with_replacement
from typing import NamedTuple, Protocol

from kinmul.check.codings import ALLELES, EACH_GENOTYPE, IS_CALLED, IS_HETEROZYGOUS, Coding

BITS = 90  # k
UNIT = 1 << 23  # of λ, μ, u and v
CERTAIN = 1 << 16  # the chance of a marker that is always drawn
MOST_WEIGHT = 4
_FINE = 1 << 48  # the unit of g
_ABOVE_LN2 = Fraction(69_314_719, 10**8)
_UPWARDS = Context(prec=24, rounding=ROUND_CEILING, traps=[])


class Line(Protocol):
    """For one class of markers."""

    @property
    def chance(self) -> int: ...
    @property
    def weight(self) -> int: ...
    @property
    def centres(self) -> Sequence[int]: ...  # v, for each code
    @property
    def margins(self) -> Sequence[int]: ...  # u


class Goal(NamedTuple):
    """What an analysis keeps. S is a sum of `terms`, each a factor times two of the `codings`."""

    codings: tuple[Coding, ...]
    terms: tuple[tuple[int, int, int], ...]
    kinship: int  # t, in 1 / _FINE
    least: int  # T

    @classmethod
    def of(cls, reducer: str, minimum: float) -> "Goal":
        """A kinship of t needs Σ S ≥ t·(h₁ + h₂) if t ≤ ½. Its rounding is under 2⁻⁵², so t is set lower."""
        if reducer not in ("above", "kinship") or not minimum >= 0:
            raise ValueError(f"the check knows no sampled screen for {reducer!r} from {minimum}")
        if reducer == "above":
            return cls((ALLELES,), ((1, 0, 0),), 0, math.ceil(minimum))
        lowered = math.floor(Fraction(min(minimum, 0.5)) * _FINE) - 1
        return cls(EACH_GENOTYPE, ((1, 1, 1), (-2, 0, 2), (-2, 2, 0)), lowered, 0)

    def score(self, a: int, b: int) -> int:
        """S."""
        return sum(factor * self.codings[i][a] * self.codings[j][b] for factor, i, j in self.terms)

    def excess(self, a: int, b: int) -> int:
        """g, in 1 / _FINE."""
        hets = IS_HETEROZYGOUS[a] * IS_CALLED[b] + IS_CALLED[a] * IS_HETEROZYGOUS[b]
        return _FINE * self.score(a, b) - self.kinship * hets

    def cut(self, lam: int, mu: int, bits: int) -> int:
        """A pair may be discarded if UNIT·P + B₁ + B₂ is at most this."""
        return math.floor(UNIT * (mu * self.least - UNIT * bits * _ABOVE_LN2) / lam)


def hold(goal: Goal, lam: int, mu: int, lines: Sequence[Line]) -> bool:
    """Whether all of the inequalities are proved. Each step rounds upwards."""
    if lam <= 0 or mu < 0:
        return False
    cells = [
        (a, b, goal.score(a, b), goal.excess(a, b)) for a, b in combinations_with_replacement(range(4), 2)
    ]
    for line in lines:
        u, v = line.margins, line.centres
        if not (0 <= line.chance <= CERTAIN and 0 < line.weight <= MOST_WEIGHT and len(u) == len(v) == 4):
            return False
        for a, b, score, excess in cells:  # S and g are symmetric
            left_out = mu * excess * UNIT - lam * (u[a] + u[b]) * _FINE
            drawn = left_out - lam * (line.weight * score * UNIT + v[a] + v[b]) * _FINE
            rest = _UPWARDS.multiply(CERTAIN - line.chance, _above_exp(left_out))
            if _UPWARDS.compare(_UPWARDS.fma(line.chance, _above_exp(drawn), rest), CERTAIN) not in (-1, 0):
                return False
    return True


def _above_exp(exponent: int) -> Decimal:
    """Python's decimal exponential is correctly rounded, so the next number is above the true one."""
    return _UPWARDS.next_plus(_UPWARDS.exp(_UPWARDS.divide(exponent, UNIT * UNIT * _FINE)))
