"""Rules out most pairs by a random part of the markers, and loses a kept pair with a chance of 2^-90 at most.

An analysis states a `Criterion`: a *score* S and an *excess* g for each pair of codes, such that the excesses
of a kept pair add up to at least T. Before the draw, a table fixes λ > 0 and μ ≥ 0, and gives each class of
markers a chance q, a weight w, and for each code a *centre* v and a *margin* u. For all 16 pairs of codes,

    ln(1 − q + q·exp(−λ(w·S[a, b] + v[a] + v[b]))) + μ·g[a, b] ≤ λ(u[a] + u[b]).

Each marker is then drawn by itself, with its chance. Let P = Σ w·S over the drawn markers, and let each
sample have B = Σ u over all markers + Σ v over the drawn ones. Multiplied over the markers, the inequalities
say that the mean of exp(−λ(P + B₁ + B₂)) over all draws is at most exp(−μ·Σg). So by Markov's inequality, a
kept pair has λ(P + B₁ + B₂) ≤ μT − bits·ln 2 with a chance of at most 2^-bits. Only such pairs are discarded.

Nothing but the draw is random. Linkage, ancestry, missing calls or a badly chosen table cost time, and never
a pair. journal/the-sampled-screen.md has the measurements.
"""

import math
from collections.abc import Sequence
from fractions import Fraction
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from kinmul.arithmetic import kernel
from kinmul.arithmetic.kernel import GenotypeCoding, Packed, Rows
from kinmul.arithmetic.kernel.bits import REORDERED, WEIGHED
from kinmul.arithmetic.kernel.operand import height, some_markers
from kinmul.arithmetic.kernel.pairs import sum_row_terms

Screen = Literal["auto", "full", "sampled"]  # what a submission may ask for
Classes = NDArray[np.uint8]  # each marker's line of the table

BITS = 90  # a tile of 2²⁰ pairs then loses any with a chance of 2⁻⁷⁰, which is that of Freivalds' test
UNIT = 1 << 23  # λ, μ, centres and margins are stored as so many parts of 1
CERTAIN = 1 << 16  # and chances as so many
WEIGHTS = (1, 2, 4)
MOST_MARKERS = 1 << 23  # so that P stays within ±2²⁷
SEED_BYTES = 32
LN2 = Fraction(693148, 10**6)  # rounded up
_PIECE = 257 * 256  # markers at a time, so that their copies stay small. It is the length of a plan's span


class Criterion(NamedTuple):
    """What an analysis says of the pairs that it keeps. The arrays are (4, 4), by the two samples' codes."""

    coding: GenotypeCoding  # under which the kernel's product sums the scores
    scores: NDArray[np.int64]
    excess: NDArray[np.float64]
    least: int = 0  # T


class Line(msgspec.Struct, frozen=True, array_like=True):
    """The table's numbers for one class of markers."""

    chance: int
    weight: int
    centres: tuple[int, int, int, int]
    margins: tuple[int, int, int, int]


class Sampling(msgspec.Struct, frozen=True, kw_only=True):
    """A job's table and its draw, as its plan stores them."""

    bits: int
    lam: int
    mu: int
    lines: tuple[Line, ...]
    seeds: tuple[str, ...] = ()  # in hexadecimal, each from another machine
    # What the planner expects, which only affects speed: the shares of markers drawn, and of pairs recounted.
    share: float
    survivors: float = 0


def draw(sampling: Sampling, classes: Classes, digests: Sequence[str]) -> NDArray[np.bool_]:
    """Whether each marker is drawn. The cohorts' digests go in, so no other samples can meet this draw."""
    if len(set(sampling.seeds)) < 2:
        raise ValueError("a draw needs the seeds of two machines")
    stream = blake3(b"".join([*map(bytes.fromhex, sampling.seeds), *map(str.encode, digests)]))
    chances = np.array([line.chance for line in sampling.lines], np.int32)
    return np.frombuffer(stream.digest(2 * len(classes)), "<u2") < chances[classes]


class _Piece(NamedTuple):
    """Some consecutive markers, and where the drawn ones among them go."""

    markers: range
    order: NDArray[np.int32]  # as `kernel.reorder` takes it, with whole bytes for each weight
    moves: list[tuple[slice, slice]]  # for each weight, its bytes of that copy and of a gathered row


class Drawn:
    """One draw, as the maker of a tile uses it.

    A *gathered* row has the drawn markers of weight 1, then those of weight 2 and of weight 4. Missing calls,
    whose scores are 0, fill each part up to a whole number of the kernel's runs.
    """

    def __init__(
        self, sampling: Sampling, classes: Classes, drawn: NDArray[np.bool_], spans: Sequence[range] = ()
    ) -> None:
        """Rows will come with all their markers, or else in these `spans` of them."""
        self.sampling, self._classes, self._drawn = sampling, classes, drawn
        weights = np.array([line.weight for line in sampling.lines], np.uint8)[classes] * drawn
        cuts = [s[at : at + _PIECE] for s in spans or [range(len(drawn))] for at in range(0, len(s), _PIECE)]
        chosen = [[np.flatnonzero(weights[cut.start : cut.stop] == w) for w in WEIGHTS] for cut in cuts]
        sizes = np.array([[-(-len(each) // 4) for each in parts] for parts in chosen])  # in bytes
        runs = np.maximum(-(-4 * sizes.sum(axis=0) // WEIGHED), [1, 0, 0])  # the kernel needs one
        self.levels = np.repeat(WEIGHTS, runs).astype(np.int32)  # the weight of each run
        starts = (np.cumsum(runs) - runs) * (WEIGHED // 4) + np.cumsum(sizes, axis=0) - sizes
        self._pieces = list(map(_piece, cuts, chosen, starts.tolist()))

    def empty_rows(self, count: int) -> Packed:
        return np.full((count, len(self.levels) * WEIGHED // 4), 0xFF, np.uint8)

    def gather(self, rows: Rows, markers: range, gathered: Packed) -> None:
        """Copies the drawn ones of these markers into their places among `empty_rows`."""
        for piece in self._within(markers):
            start = piece.markers.start - markers.start
            copy = kernel.reorder(rows, start, start + len(piece.markers), piece.order)
            for source, target in piece.moves:
                gathered[:, target] = copy[:, source]

    def margins(self, rows: Rows, markers: range) -> NDArray[np.int64]:
        """What these markers add to each sample's B, in parts of UNIT."""
        lines = self.sampling.lines
        terms = np.array([[line.margins, np.add(line.margins, line.centres)] for line in lines], np.int64)
        total = np.zeros(height([part for part in rows if not isinstance(part, int)]), np.int64)
        for piece in self._within(markers):
            some, start = slice(piece.markers.start, piece.markers.stop), piece.markers.start - markers.start
            own = terms[self._classes[some], self._drawn[some].view(np.uint8)]
            total += sum_row_terms(some_markers(rows, start, start + len(own)), own)
        return total

    def bars(self, margins: Sequence[NDArray[np.int64]], least: int) -> list[NDArray[np.int32]]:
        """Returns each sample's bar, from both sides' B and from T.

        A pair may be kept if its P reaches the sum of its two bars.
        """
        sampling = self.sampling
        cut = math.floor(UNIT * (sampling.mu * least - UNIT * sampling.bits * LN2) / sampling.lam)
        # Each sample takes half of the cut, rounded down. A bar that the clipping raises is so low that the
        # sum of two is still under every P.
        left, right = (
            ((min(cut, 1 << 60) // 2 - each) // UNIT).clip(-1 << 29, 1 << 28).astype(np.int32)
            for each in margins
        )
        return [left + 1, right]

    def _within(self, markers: range) -> list[_Piece]:
        return [piece for piece in self._pieces if piece.markers.start in markers]


def _piece(markers: range, chosen: Sequence[NDArray[np.intp]], starts: Sequence[int]) -> _Piece:
    order, moves, at = np.full(len(markers) + 2 * WEIGHED, -1, np.int32), [], 0
    for some, start in zip(chosen, starts, strict=True):
        order[4 * at : 4 * at + len(some)], size = some, -(-len(some) // 4)
        moves.append((slice(at, at + size), slice(start, start + size)))
        at += size
    return _Piece(markers, order[: -(-4 * at // REORDERED) * REORDERED].copy(), moves)
