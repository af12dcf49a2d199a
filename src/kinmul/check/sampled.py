"""The check's own draw of a sampled screen, its test of the sampled product, and its own screen.

`inequalities.py` has the rule. As in `pairs.py`, this need not pass the same pairs as the maker.
"""

import os
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from kinmul.check import freivalds, inequalities
from kinmul.check.freivalds import TRIALS, Sketch
from kinmul.check.inequalities import UNIT, Goal, Line
from kinmul.check.library import call, path
from kinmul.check.sums import Sums, row_starts

MOST_MARKERS = 1 << 24
_LARGEST = 1 << 28  # that P can be in size, with so many markers
_RAISED = 3 << 14  # is added to a packed tile, so that most of its entries have 16 bits
_WORD, _LINE = 7, 64  # as in c/sampled.c
_SECRET = os.urandom(32)  # from which the checksums' weights follow
_SHIFTS = np.array([0, 2, 4, 6], np.uint8)

Parts = Sequence[NDArray[np.uint8]]


@dataclass(frozen=True)
class Band(Sketch):
    """All that is kept of some samples. The sums are those of the drawn markers."""

    marker_weights: NDArray[np.int32]  # w, in the order of one coding's sums
    shares: NDArray[np.int32]  # a pair survives if P and its two shares add up to 1 or more
    checksums: NDArray[
        np.uint64
    ]  # for each span of markers and each row, so that a recount may read single rows

    def has_rows(self, span: int, own: NDArray[np.intp], rows: NDArray[np.uint8]) -> bool:
        """Whether these are the band's rows `own`, at that span of the markers."""
        return np.array_equal(checksums([np.ascontiguousarray(rows)]), self.checksums[span, own])


class Draw:
    """Raises `ValueError` unless the table is proved and the draw has two sources."""

    def __init__(
        self,
        goal: Goal,
        factors: tuple[int, int],  # λ and μ
        lines: Sequence[Line],
        classes: NDArray[np.uint8],
        seeds: Sequence[str],
        cohorts: Sequence[str],  # their digests, so that no draw can serve samples that came later
        bits: int = inequalities.BITS,
    ) -> None:
        if not inequalities.hold(goal, *factors, lines):
            raise ValueError("its inequalities do not hold")
        if len(set(seeds)) < 2 or any(len(seed) != 64 for seed in seeds):
            raise ValueError("it lacks two different seeds")
        table = np.array([[*each.margins, *each.centres] for each in lines], object)
        if len(classes) > MOST_MARKERS or classes.max() >= len(lines) or np.abs(table).max() > 1 << 30:
            raise ValueError("it is too large to be summed, or lacks a class")
        stream = blake3(bytes.fromhex("".join(seeds)) + "".join(cohorts).encode()).digest(2 * len(classes))
        drawn = np.frombuffer(stream, "<u2") < np.array([each.chance for each in lines])[classes]
        self.goal, self._cut = goal, min(goal.cut(*factors, bits), 1 << 60)
        self._weights = np.array([each.weight for each in lines], np.uint8)[classes] * drawn
        # The terms of B are rounded up to under 2²³ of a coarser unit, for a marker left out and one drawn.
        terms = table.astype(np.int64).reshape(-1, 2, 4).cumsum(axis=1).reshape(-1, 4)
        self._shift = max(0, int(np.abs(terms).max()).bit_length() - 22)
        self._terms = (
            (-(-terms >> self._shift)).astype(np.int32).take(2 * classes.astype(int) + drawn, axis=0)
        )

    def expected(self, left: Sketch, right: Sketch) -> list[int]:
        """sᵀ·P·r for each trial."""
        assert isinstance(left, Band) and left.sums.shape == right.sums.shape
        weights, heights = left.marker_weights, [each.weights.shape[1] for each in (left, right)]
        if max(heights) > 1 << 20 or heights[0] * heights[1] > 1 << 34:  # a sum is under 2⁹ times the height
            raise ValueError(f"a tile of {heights} could overflow the check")
        totals, more = np.zeros(TRIALS, object), np.empty((TRIALS, 16), np.uint8)
        for factor, i, j in self.goal.terms:
            a, b = (
                each.sums[:, at * len(weights) :][:, : len(weights)] for each, at in ((left, i), (right, j))
            )
            if path() == "numpy":
                parts = np.add.reduceat(a.astype(np.int64) * weights * b, range(0, len(weights), 512), axis=1)
                totals += factor * parts.astype(object).sum(axis=1)
            else:
                call("weigh_sums", a, b, left.sums.shape[1], weights, len(weights), more)
                totals += [factor * np.array(int.from_bytes(x, "little", signed=True), object) for x in more]
        return list(totals)

    def search(
        self, packed: Sequence[NDArray[np.integer]], left: Band, right: Band
    ) -> tuple[bool, NDArray[np.int32]] | None:
        """Whether a packed tile is P, and its survivors in any order. None if it must be expanded instead.

        A packed tile has a number for each row and column, which is added to its entries. Adding the shares
        to those lets one pass weigh the tile and find its survivors.
        """
        (s, r), down, across = (left.weights, right.weights), left.shares + _RAISED, right.shares
        margins = [np.array(each, np.int32) for each in packed[:2]]
        margins[0][: len(down)] += down
        margins[1][: len(across)] += across
        room = len(down) * len(across) // 32 + 4 * (len(down) + len(across))
        if not (seen := freivalds.observed_packed([*margins, *packed[2:]], s, r, _RAISED + 1, room)):
            return None
        added = sum(
            (own @ shares.astype(np.int64)).astype(object) * other.sum(axis=1, dtype=np.int64).astype(object)
            for own, shares, other in ((s, down, r), (r, across, s))
        )
        return list(np.array(seen[0], object) - added) == self.expected(left, right), seen[1][:, :2]


class Sampler:
    """Makes a `Band`, from a few rows and one span of the markers at a time."""

    def __init__(self, draw: Draw, weights: NDArray[np.uint8]) -> None:
        self._draw, self._weights, height = draw, weights, weights.shape[1]
        self._spans: dict[range, Sums] = {}
        self._checksums: dict[range, NDArray[np.uint64]] = defaultdict(lambda: np.zeros(height, np.uint64))
        self._totals, self._read = np.zeros(height, np.int64), np.zeros(height, bool)

    def add(self, markers: range, first: int, parts: Parts) -> None:
        """Adds consecutive rows, of which the first has weight number `first`."""
        parts, span = (
            [np.ascontiguousarray(part, np.uint8) for part in parts],
            slice(markers.start, markers.stop),
        )
        if any(part.shape[1] != -(-len(markers) // 4) for part in parts):
            raise ValueError(f"these rows do not have {len(markers):,} markers")
        rows, drawn = slice(first, first + sum(map(len, parts))), self._draw._weights[span] > 0
        if markers not in self._spans:
            self._spans[markers] = Sums(self._weights, self._draw.goal.codings, int(drawn.sum()))
        self._read[rows] = True
        self._checksums[markers][rows] = checksums(parts)
        self._totals[rows] += add_terms(parts, self._draw._terms[span])
        self._spans[markers].add(first, [gather(parts, drawn)])

    def band(self, spans: Sequence[range]) -> Band:
        draw, count = self._draw, len(self._draw.goal.codings)
        sums, weights = [], []
        for markers in spans:
            own = draw._weights[markers.start : markers.stop]
            own = own[own > 0]
            summed = (
                (self._spans.get(markers) or Sums(self._weights, draw.goal.codings, len(own))).sketch().sums
            )
            sums.append(summed.reshape(TRIALS, count, -1))
            weights.append(np.pad(own, (0, sums[-1].shape[2] - len(own))).reshape(-1, 4).T.ravel())
        # Each share is rounded up. If the upper limit lowers one, that sample's pairs all survive anyway.
        shares = -((draw._cut - (self._totals << draw._shift + 1)) // (2 * UNIT))
        shares = np.where(self._read, shares.clip(-_LARGEST, 2 * _LARGEST + 1), -_LARGEST).astype(np.int32)
        whole = np.concatenate(sums, axis=2).reshape(TRIALS, -1)
        noted = np.array([self._checksums[markers] for markers in spans])
        return Band(self._weights, whole, np.concatenate(weights, dtype=np.int32), shares, noted)


def survivors(entries: NDArray[np.integer], left: Band, right: Band) -> NDArray[np.intp]:
    """The (row, column) of each pair that the checked P does not rule out."""
    return np.column_stack(
        np.divmod(np.flatnonzero(entries + right.shares > -left.shares[:, None]), entries.shape[1])
    )


def checksums(parts: Parts) -> NDArray[np.uint64]:
    """One changed word always changes a row's checksum. Several cancel with probability at most 2⁻³²."""
    width = parts[0].shape[1]
    weights, found = _word_weights(width // 4 + 1), np.empty(sum(map(len, parts)), np.uint64)
    if path() == "numpy":
        return np.concatenate([np.pad(p, ((0, 0), (0, 4 - width % 4))).view("<u4") @ weights for p in parts])
    call("weigh_rows", row_starts(parts), len(found), width, weights, found)
    return found


@lru_cache(8)
def _word_weights(count: int) -> NDArray[np.uint64]:
    return np.frombuffer(blake3(_SECRET).digest(8 * count), np.uint64) | np.uint64(1)


def add_terms(parts: Parts, terms: NDArray[np.int32]) -> NDArray[np.int64]:
    """Σ terms[marker, code] of each row, for terms of under 2²³."""
    if path() == "numpy":
        firsts = np.arange(0, terms.size, 4)
        sums = [
            terms.take(firsts + _codes(row)[: len(terms)]).sum(dtype=np.int64) for p in parts for row in p
        ]
        return np.array(sums, np.int64)
    starts = row_starts(parts)
    found, padded = np.zeros(len(starts), np.int64), np.pad(terms, ((0, -len(terms) % (4 * _LINE)), (0, 0)))
    if path() == "avx2":
        call("add_allowances", starts, len(starts), terms.astype(np.int64), 4, len(terms), found)
    elif call("add_terms", starts, len(starts), -(-len(terms) // 4), padded, found):
        raise MemoryError("the check could not allocate its scratch space")
    return found


def gather(parts: Parts, drawn: NDArray[np.bool_]) -> NDArray[np.uint8]:
    """The rows at the drawn markers, packed as they were."""
    height, width = sum(map(len, parts)), -(-int(drawn.sum()) // 4)
    if path() == "numpy":
        places = np.pad(np.flatnonzero(drawn), (0, -drawn.sum() % 4))
        rows = [(_codes(row)[places].reshape(-1, 4) << _SHIFTS).sum(axis=1) for part in parts for row in part]
        return np.array(rows, np.uint8).reshape(height, width)
    words = np.pad(drawn, (0, -len(drawn) % (4 * _WORD))).reshape(-1, 4 * _WORD)
    masks = np.packbits(np.pad(words, ((0, 0), (0, 4))).repeat(2, axis=1), bitorder="little")
    found = np.empty(height * width + 8, np.uint8)
    call("gather_rows", row_starts(parts), height, -(-len(drawn) // 4), masks, found, width)
    return found[:-8].reshape(height, width)


def _codes(row: NDArray[np.uint8]) -> NDArray[np.uint8]:
    return np.asarray(row[:, None] >> _SHIFTS & 3, np.uint8).ravel()
