"""A point's two shares, and their product."""

import math
from collections.abc import Callable, Sequence

from numpy.typing import NDArray

from kinmul import kernel
from kinmul.coding.code import Code
from kinmul.kernel import Lens, Rows, Share, Stop

WIDE = 2**31 - 1  # a prime under which small products are simply integers
Blocks = Callable[[int, int], Rows]  # the rows of (side, block); side 0 is A


def blocks_read(code: Code, point: int, side: int) -> list[int]:
    """The blocks of A, or of B, that go into this point's share."""
    columns = zip(*(code.vectors(point, prime)[side] for prime in code.primes), strict=True)
    return [block for block, weights in enumerate(columns) if any(weights)]


def reply(
    code: Code,
    point: int,
    blocks: Blocks,
    lenses: tuple[Lens, Lens],
    primes: tuple[int, ...],
    markers: int,
    stop: Stop | None = None,
) -> list[NDArray]:
    """The product of the point's shares, modulo each of `primes`."""

    def product(vectors: Sequence[Sequence[int]], prime: int) -> NDArray:
        terms = [
            {block: weight % prime for block, weight in enumerate(vector) if weight} for vector in vectors
        ]
        left, right = (
            Share([blocks(side, block) for block in terms[side]], list(terms[side].values()), lenses[side])
            for side in (0, 1)
        )
        return kernel.product(left, right, markers, prime, stop)

    if len(primes) > 1 and code.is_small(point):
        vectors = [
            [_centred(weight, primes[0]) for weight in each] for each in code.vectors(point, primes[0])
        ]
        if 4 * markers * math.prod(sum(abs(weight) for weight in vector) for vector in vectors) <= WIDE // 2:
            exact = product(vectors, WIDE)
            return [kernel.reduce(exact, WIDE, prime) for prime in primes]
    return [product(code.vectors(point, prime), prime) for prime in primes]


def _centred(residue: int, prime: int) -> int:
    return residue - (residue > prime // 2) * prime
