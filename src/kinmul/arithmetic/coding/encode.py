"""A point's two shares, and their product."""

import itertools
import math
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic import kernel
from kinmul.arithmetic.coding import grid
from kinmul.arithmetic.coding.code import Code
from kinmul.arithmetic.kernel import GenotypeCoding, Residues, Rows, Share, Stop, Terms
from kinmul.arithmetic.kernel.bits import LARGEST_GROUP, equal_runs
from kinmul.arithmetic.kernel.operand import (
    CENTRED,
    KING,
    MOST_REACH,
    WIDE,
    height,
    some_markers,
    term_reach,
)
from kinmul.arithmetic.kernel.pairs import products_by_pairs

_MOST_TERMS = 1 << 16  # markers times right blocks in one call of the kernel, which copies them: 14 MiB
BlockReader = Callable[[int, int], Rows]  # the rows of (side, block); side 0 is A


def blocks_read(code: Code, point: int, side: int) -> list[int]:
    """The blocks of A, or of B, that go into this point's share."""
    columns = zip(*(code.vectors(point, prime)[side] for prime in code.primes), strict=True)
    return [block for block, weights in enumerate(columns) if any(weights)]


def reply(
    code: Code,
    point: int,
    blocks: BlockReader,
    codings: tuple[GenotypeCoding, GenotypeCoding],
    primes: tuple[int, ...],
    markers: int,
    stop: Stop | None = None,
) -> list[Residues]:
    """The product of the point's shares, modulo each of `primes`."""

    def product(vectors: Sequence[Sequence[int]], prime: int, start: int, end: int) -> Residues:
        left, right = (
            Share(
                [
                    some_markers(blocks(side, block), start, end)
                    for block, weight in enumerate(vector)
                    if weight
                ],
                [weight % prime for weight in vector if weight],
                codings[side],
            )
            for side, vector in enumerate(vectors)
        )
        return kernel.product(left, right, end - start, prime, stop)

    vectors = [[_centred(weight, primes[0]) for weight in each] for each in code.vectors(point, primes[0])]
    largest_term = math.prod(2 * sum(map(abs, vector)) for vector in vectors)
    if len(primes) == 1 or not code.is_small(point) or largest_term > (2 * grid.MOST_WEIGHT) ** 2:
        return [product(code.vectors(point, prime), prime, 0, markers) for prime in primes]
    # One product over the integers serves every prime. It takes as many markers at a time as cannot overflow.
    step = WIDE // 2 // largest_term // 4 * 4
    layers: list[Residues] = []
    for start in range(0, markers, step):
        exact = product(vectors, WIDE, start, min(start + step, markers))
        more = [kernel.reduce(exact, WIDE, prime) for prime in primes]
        layers = list(map(add, layers, more, primes)) if layers else more
    return layers


def replies_by_pairs(
    code: Code,
    point: int,
    blocks: BlockReader,
    codings: Sequence[tuple[GenotypeCoding, GenotypeCoding]],
    primes: Sequence[tuple[int, ...]],
    markers: int,
    stop: Stop,
) -> list[Residues]:
    """As `reply` for several products, each with its primes, end to end. It suits a side of very few rows."""
    read = itertools.product(*(blocks_read(code, point, side) for side in (0, 1)))
    exact = {(i, j): products_by_pairs(blocks(0, i), blocks(1, j), codings, markers, stop) for i, j in read}
    layers = []
    for nth, own in enumerate(primes):
        for prime in own:
            u, v = code.vectors(point, prime)
            terms = [each[nth] * np.int64(u[i] * v[j] % prime) % prime for (i, j), each in exact.items()]
            layers.append((np.sum(terms, axis=0) % prime).astype(kernel.residue_type(prime)))
    return layers


def raw_product(
    left: Rows,
    right: Rows,
    codings: tuple[GenotypeCoding, GenotypeCoding],
    markers: int,
    stop: Stop | None = None,
) -> NDArray[np.int32]:
    """The reply at a point on the grid, which is a block of the table as it is."""
    shares = Share([left], [1], codings[0]), Share([right], [1], codings[1])
    entries = kernel.product(*shares, markers, WIDE, stop).view(np.int32)
    return kernel.signed(entries) if min(*codings[0], *codings[1]) < 0 or KING in codings else entries


def weighted_reply(
    code: Code,
    point: int,
    blocks: BlockReader,
    weights: NDArray[np.int32],
    primes: tuple[int, ...],
    stop: Stop | None = None,
) -> list[Residues]:
    """As `reply`, for CENTRED genotypes with a weight for each marker."""
    few = max(code.blocks_mixed(point)) <= LARGEST_GROUP and _size(code, point) <= grid.MOST_WEIGHT
    if not (code.is_small(point) and few):
        terms = weights[:, None, None] * np.outer(CENTRED[:3], CENTRED[:3]).astype(np.int32)
        return terms_reply(code, point, blocks, terms, primes, stop)
    left, right = (
        Share(
            [blocks(side, block) for block, weight in enumerate(vector) if weight],
            [_centred(weight, primes[0]) % WIDE for weight in vector if weight],
            CENTRED,
        )
        for side, vector in enumerate(code.vectors(point, primes[0]))
    )
    exact = kernel.weighted_product(left, right, weights, stop)
    return [(exact % prime).astype(kernel.residue_type(prime)) for prime in primes]


def reply_of_runs(
    code: Code,
    point: int,
    blocks: BlockReader,
    coding: GenotypeCoding,
    levels: NDArray[np.int32],
    primes: tuple[int, ...],
    stop: Stop | None = None,
) -> list[Residues]:
    """Computes a reply as `reply` does, where each run of markers has a weight, as in
    `kernel.product_of_runs`.
    """
    totals: list[NDArray[np.int64] | int] = [0] * len(primes)
    for weight, markers in equal_runs(levels):

        def some(side: int, block: int, markers: range = markers) -> Rows:
            return some_markers(blocks(side, block), markers.start, markers.stop)

        layers = reply(code, point, some, (coding, coding), primes, len(markers), stop)
        totals = [total + layer * np.int64(weight) for total, layer in zip(totals, layers, strict=True)]
    return [
        np.mod(each, prime).astype(kernel.residue_type(prime))
        for each, prime in zip(totals, primes, strict=True)
    ]


def terms_reply(
    code: Code,
    point: int,
    blocks: BlockReader,
    terms: Terms,
    primes: tuple[int, ...],
    stop: Stop | None = None,
) -> list[Residues]:
    """As `reply`, for the product whose entries are Σ terms[marker, A's genotype, B's genotype].

    That is an ordinary product with three columns for each marker, one for each genotype. A's row has a 1 in
    the column of its own genotype, and B's has the three terms that go with its own. So the code is the same.
    """

    def product(prime: int, modulus: int) -> NDArray[np.int64]:
        left, right = (
            [(blocks(side, block), _centred(weight, prime)) for block, weight in enumerate(vector) if weight]
            for side, vector in enumerate(code.vectors(point, prime))
        )
        return _terms_product(left, right, terms, modulus, stop)

    reach, size = term_reach([terms]), _size(code, point)
    if code.is_small(point) and int(reach.max()) * size < MOST_REACH and int(reach.sum()) * size < 1 << 63:
        totals = [product(primes[0], 0)] * len(primes)  # one product over the integers serves every prime
    else:
        totals = [product(prime, prime) for prime in primes]
    return [
        (each % prime).astype(kernel.residue_type(prime)) for each, prime in zip(totals, primes, strict=True)
    ]


def _size(code: Code, point: int) -> int:
    """Σ|weight| of the point's share of A, times that of B."""
    vectors = code.vectors(point, code.primes[0])
    return math.prod(sum(abs(_centred(weight, code.primes[0])) for weight in each) for each in vectors)


def _terms_product(
    left: Sequence[tuple[Rows, int]],
    right: Sequence[tuple[Rows, int]],
    terms: Terms,
    modulus: int,
    stop: Stop | None,
) -> NDArray[np.int64]:
    """The product of two shares, each given as blocks with weights: exactly, or right modulo `modulus`.

    The kernel encodes B's share in its tables. A's blocks each pass over them, and are weighted afterwards.
    """
    total = np.zeros((height(left[0][0]), height(right[0][0])), np.int64)
    step = max(4, _MOST_TERMS // len(right) // 4 * 4)
    for start in range(0, len(terms), step):
        end = min(start + step, len(terms))
        weighted = [terms[start:end] * np.int64(weight) for _, weight in right]
        if modulus:  # then each of the sums below is under 2¹⁶ · 2¹⁹, and its weight under 2¹⁹
            weighted = [(each + modulus // 2) % modulus - modulus // 2 for each in weighted]
        share = [some_markers(rows, start, end) for rows, _ in right], weighted
        for rows, weight in left:
            total = total % modulus if modulus else total
            total += kernel.sum_terms(some_markers(rows, start, end), *share, stop) * np.int64(weight)
    return total


def _centred(residue: int, prime: int) -> int:
    return residue - (residue > prime // 2) * prime


def add(one: Residues, other: Residues, prime: int) -> Residues:
    return ((one.astype(np.uint32) + other) % prime).astype(one.dtype)
