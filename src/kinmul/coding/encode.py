"""A point's two shares, and their product."""

from collections.abc import Callable

from numpy.typing import NDArray

from kinmul import kernel
from kinmul.coding.code import Code
from kinmul.kernel import Lens, Rows, Share, Stop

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

    def share(side: int, prime: int) -> Share:
        terms = {block: weight for block, weight in enumerate(code.vectors(point, prime)[side]) if weight}
        return Share([blocks(side, block) for block in terms], list(terms.values()), lenses[side])

    return [kernel.product(share(0, prime), share(1, prime), markers, prime, stop) for prime in primes]
