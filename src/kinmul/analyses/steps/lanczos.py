"""The largest eigenvalues of a symmetric matrix that is known only by its products, with their vectors.

This is the block Lanczos method with full reorthogonalisation and thick restarts. Components without
structure lie a thousandth apart, and plain power iteration would take thousands of passes to part them.

Each pass multiplies a few narrow blocks, one in each *lane*. A lane's next block is what its last image has
outside the basis, so it waits for no other lane (Ruhe's band form), and one block is multiplied while the
leader works on another.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from blake3 import blake3

from kinmul.analyses.steps.interface import Begin, Collect, MatrixStep, Order, Steps
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.step import Step

# A vector errs by about its residual over the gap to the eigenvalues that the basis has not resolved yet. It
# stops when that is under `TOLERANCE`. journal/jobs-of-several-steps.md has the errors that this leaves.
TOLERANCE, RESOLVED = 3e-5, 4
NOISE = 1e-7  # of an eigenvalue: a residual that float32 cannot show
# An image is rounded in proportion to its length. So while the wanted eigenvalues have a wider range than
# this, the strongest are set aside once their residuals are `SETTLED`, and the search for the others begins
# anew. Only those are set aside that are so many times the last, since those settle in a few passes.
WIDE_RANGE, SETTLED, STRONG = 10, 1e-6, 3
ALIKE = 100  # times the residual that is allowed: eigenvalues that lie closer may hide more of their kind
_COLUMNS = 4  # the kernel's come in so many

Multiply = Callable[[Vectors], Steps[Vectors]]  # gives a block's image


@dataclass(frozen=True)
class Eigenpairs:
    values: Matrix
    vectors: Vectors
    passes: int
    converged: bool
    gap: float  # between the last value and the next


class Search:
    """For so many eigenpairs of a matrix of this size."""

    lanes = 2

    def __init__(self, size: int, wanted: int, most_passes: int) -> None:
        self._size, self._wanted, self._most_passes = size, wanted, most_passes
        self.width = self._first_width()  # vectors in a block
        self._blocks = 0  # that have been multiplied
        # The basis has `count` vectors. The first `known` have been multiplied, and the others are under way.
        self._count = self._known = self._set_aside = 0

    @property
    def capacity(self) -> int:
        """The most vectors in the basis."""
        most = self._usual_capacity()
        return self._size if self._size < most + self.width else most

    def run(self, multiply: Multiply) -> Steps[Eigenpairs]:
        found, may_hide = yield from self._search(multiply)
        if may_hide:  # with as many vectors in a pass as are wanted, equal eigenvalues hide none
            self.width = _whole_columns(-(-self._wanted // self.lanes))
            found, _ = yield from self._search(multiply)
        return found

    def _first_width(self) -> int:
        """Narrow blocks take more passes, but fewer columns in all."""
        return _whole_columns(-(-self._wanted // 5))

    def _usual_capacity(self) -> int:
        return max(136, 4 * self._wanted + 2 * self.lanes * self.width)

    def _is_time_to_look(self) -> bool:
        return self._blocks % (self.lanes if self._passes < 16 else 2 * self.lanes) == 0

    @property
    def _passes(self) -> int:
        return -(-self._blocks // self.lanes)

    def _search(self, multiply: Multiply) -> Steps[tuple[Eigenpairs, bool]]:
        """Also says whether so many eigenvalues are alike that one more might have been missed."""
        size, wanted, capacity = self._size, self._wanted, self.capacity
        self._basis, self._projected = np.empty((capacity, size), np.float32), np.zeros((capacity, capacity))
        self._under_way, self._set_aside = _Lanes(multiply), 0
        yield from self._begin(_arbitrary(min(size, self.lanes * self.width), size, 0))
        while True:
            rest, strayed = self._absorb((yield from self._under_way.next_image()))
            full, known = self._count + self.width > capacity < size, self._known
            exhausted = self._blocks >= self.lanes * self._most_passes
            if known >= wanted and (full or exhausted or known == size or self._is_time_to_look()):
                values, mixtures = dense.eigen(self._projected[:known, :known])
                squares, allowed = self._squared_residuals(mixtures[:wanted], rest), _allowed(values, wanted)
                converged = known == size or (known > wanted + RESOLVED and all(squares <= allowed * allowed))
                start = None if exhausted else self._new_start(values, mixtures, squares, converged)
                if start is not None:
                    yield from self._begin(start)
                    continue
                if converged or exhausted:
                    yield from self._under_way.abandon()
                    vectors, gap = (
                        self._mixed(mixtures[:wanted]),
                        values[wanted - 1] - values[wanted:][:1].sum(),
                    )
                    found = Eigenpairs(values[:wanted], vectors, self._passes, converged, gap)
                    del self._basis
                    return found, converged and known < size and self._has_many_alike(values, allowed)
            room = min(self.width, size - self._count)
            block = _orthonormal(rest, self._basis[: self._count], room, strayed) if room else rest[:0]
            links = np.pad(dense.inner(block, rest), ((0, 0), (known - len(rest), 0)))
            if full:
                links = self._keep_best(values[: capacity // 3], mixtures[: capacity // 3], links)
            yield from self._extend(block, links)

    def _begin(self, start: Vectors) -> Steps[None]:
        """From these vectors, and a basis of only those that were set aside."""
        yield from self._under_way.abandon()
        self._count = self._known = self._set_aside
        self._nearest = deque(
            [0] * self.lanes
        )  # where in the basis each lane's image begins, but for rounding
        for top in range(0, min(len(start), self._size - self._set_aside), self.width):
            block, strayed = start[top : top + self.width], 0.0
            if self._count:
                weights, block = _without(block, self._basis[: self._count])
                strayed = np.abs(weights).max()
            room = min(len(block), self._size - self._count)
            block = _orthonormal(block, self._basis[: self._count], room, strayed)
            yield from self._extend(block, np.zeros((room, self._known)))

    def _extend(self, block: Vectors, links: Matrix) -> Steps[None]:
        """`links` says how much of the block the known images have."""
        if len(block):
            first, self._count = self._count, self._count + len(block)
            self._basis[first : self._count], self._projected[first : self._count, : self._known] = (
                block,
                links,
            )
            yield from self._under_way.add(block)

    def _absorb(self, image: Vectors) -> tuple[Vectors, float]:
        """Records how much of each basis vector the next block's image has.

        Returns the rest of it, and the largest weight that was taken out of that last.
        """
        first, count, near = self._known, self._count, self._nearest.popleft()
        own, self._known, self._blocks = (
            slice(first, first + len(image)),
            first + len(image),
            self._blocks + 1,
        )
        self._nearest.append(first)
        weights, rest = _without(image, self._basis[near:count])
        column, rest = _without(rest, self._basis[:count])
        strayed = np.abs(column).max()
        column[near:] += weights
        column[own] = (column[own] + column[own].T) / 2
        self._projected[:count, own], self._projected[own, :count] = column, column.T
        return rest, strayed

    def _squared_residuals(self, mixtures: Matrix, rest: Vectors) -> Matrix:
        """A mixture's residual lies along the blocks that are under way, and the rest of the last image."""
        of_last, gram = mixtures[:, -len(rest) :].T, dense.inner(rest, rest)
        squares = dense.total(dense.total(gram[:, :, None] * of_last[:, None]) * of_last)
        for along in _mixed_columns(self._projected[self._known : self._count, : self._known], mixtures):
            squares += along * along
        return squares

    def _new_start(
        self, values: Matrix, mixtures: Matrix, squares: Matrix, converged: bool
    ) -> Vectors | None:
        """Sets the strongest vectors aside if it is time to, and returns mixtures of the next ones."""
        first, last = values[self._set_aside], max(values[self._wanted - 1], 10 * NOISE * abs(values[0]))
        count = int((values > max(first / WIDE_RANGE, STRONG * last)).sum())
        if first <= WIDE_RANGE * last or (squares[:count] > np.square(SETTLED * values[:count])).any():
            return None
        others = mixtures[count:][: self._wanted + self.lanes * self.width]
        weights = _arbitrary(self.lanes * self.width, len(others), count).astype(np.float64)
        start = self._mixed(_mixed_columns(weights, others.T))
        self._basis[:count], self._projected[:count, :count] = (
            self._mixed(mixtures[:count]),
            np.diag(values[:count]),
        )
        self._set_aside = count
        return start

    def _keep_best(self, values: Matrix, mixtures: Matrix, links: Matrix) -> Matrix:
        """Puts these mixtures in place of the known vectors, and returns `links` in their terms."""
        waiting, kept = slice(self._known, self._count), len(values)
        moved = slice(kept, kept + self._count - self._known)
        self._projected[moved, :kept] = _mixed_columns(self._projected[waiting, : self._known], mixtures)
        self._basis[:kept], self._projected[:kept, :kept] = self._mixed(mixtures), np.diag(values)
        self._basis[moved] = self._basis[waiting]
        self._known, self._count, self._nearest = kept, moved.stop, deque([0] * self.lanes)
        return _mixed_columns(links, mixtures)

    def _mixed(self, mixtures: Matrix) -> Vectors:
        return dense.combine(mixtures, self._basis[: self._known])

    def _has_many_alike(self, values: Matrix, allowed: Matrix) -> bool:
        """A search finds at most as many equal eigenvalues as it has vectors in a pass."""
        band = self.lanes * self.width
        firsts = range(self._wanted - band)
        return any(values[first] - values[first + band - 1] <= ALIKE * allowed[first] for first in firsts)


class WideSearch(Search):
    """One block of all wanted vectors: the best that a few passes can give, but slower to converge.

    Lost tiles of PCA's version 1 are computed again by it, so its bits must never change.
    """

    lanes = 1
    _is_sorted = False

    def _first_width(self) -> int:
        return max(8, _whole_columns(self._wanted))

    def _usual_capacity(self) -> int:
        return max(192, 6 * self.width)

    def _is_time_to_look(self) -> bool:
        return self._count <= 128 or self._passes % 3 == 0

    def _new_start(
        self, values: Matrix, mixtures: Matrix, squares: Matrix, converged: bool
    ) -> Vectors | None:
        if self._is_sorted or not (converged or self._passes >= 3):
            return None
        self._is_sorted = True
        return self._mixed(mixtures[: self.width]) if values[0] > 10 * values[self._wanted - 1] else None


class _Lanes:
    """Blocks that are being multiplied. Their steps take turns, so their images come in their own order."""

    def __init__(self, multiply: Multiply) -> None:
        self._multiply, self._waiting = multiply, deque[Steps[Vectors]]()

    def add(self, block: Vectors) -> Steps[None]:
        lane = self._multiply(block)
        yield from self._begin(lane, next(lane))

    def next_image(self) -> Steps[Vectors]:
        while True:
            lane, sums = self._waiting.popleft(), (yield Collect())
            try:
                step = lane.send(sums)
            except StopIteration as end:
                image: Vectors = end.value
                return image
            yield from self._begin(lane, step)

    def abandon(self) -> Steps[None]:
        while self._waiting:
            self._waiting.pop()
            yield Collect()

    def _begin(self, lane: Steps[Vectors], step: Order) -> Steps[None]:
        assert isinstance(step, Step | MatrixStep)
        self._waiting.append(lane)
        yield Begin(step)


def _whole_columns(count: int) -> int:
    return -(-count // _COLUMNS) * _COLUMNS


def _allowed(values: Matrix, wanted: int) -> Matrix:
    """The residual of each wanted vector."""
    gaps = values[:wanted] - values[: wanted + RESOLVED + 1][-1]
    return np.asarray(TOLERANCE * gaps + NOISE * np.abs(values[:wanted]))


def _mixed_columns(small: Matrix, mixtures: Matrix) -> Matrix:
    """small · mixturesᵀ."""
    return np.array([dense.total((row * mixtures).T) for row in small]).reshape(len(small), len(mixtures))


def _without(block: Vectors, basis: Vectors) -> tuple[Matrix, Vectors]:
    """How much of each basis vector the block has, and what is left of it without that."""
    weights = dense.inner(basis, block).astype(np.float32).astype(np.float64)
    return weights, dense.combine(-weights.T, basis, block)


def _orthonormal(block: Vectors, basis: Vectors, count: int, strayed: float) -> Vectors:
    """So many unit vectors that span the block, or more if it lacks some, at right angles to the basis.

    The block is at right angles to it already, except for the rounding of weights as large as `strayed`.
    """
    for attempt in range(1, 100):
        values, mixtures = (each[:count] for each in dense.eigen(dense.inner(block, block)))
        real = values > max(1e-14 * values[0], 1e-60)
        block = dense.combine(mixtures / np.sqrt(np.where(real, values, 1))[:, None], block)
        if real.all() and values[-1] > max(values[0], 100 * strayed * strayed) / 16:
            return block
        block[~real] = _arbitrary(int((~real).sum()), block.shape[1], 100 * len(basis) + attempt)
        weights, block = _without(block, basis)
        strayed = np.abs(weights).max(initial=0)
    raise ArithmeticError("no vectors were found to extend the basis")


def _arbitrary(count: int, size: int, seed: int) -> Vectors:
    """Of roughly unit length. numpy's generators do not promise the same numbers in later versions."""
    drawn = np.frombuffer(blake3(b"%d" % seed).digest(2 * count * size), "<i2").reshape(count, size)
    return np.asarray((drawn + 0.5) / (2**14 * np.sqrt(size)), np.float32)
