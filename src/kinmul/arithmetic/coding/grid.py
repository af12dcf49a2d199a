"""Grid codes: the systematic polynomial codes in two variables. docs/algorithm.md teaches them.

Ã(x) is the matrix polynomial of degree p − 1 that equals block Aᵢ at node xᵢ, and B̃(y) likewise. The reply at
the point (x, y) is Ã(x)·B̃(y)ᵀ. On the grid of nodes that is a block of the table as it is. A spare sits off
the grid, where Ã(x) = Σ uᵢ·Aᵢ and B̃(y) = Σ vⱼ·Bⱼ, with u and v the Lagrange bases at x and at y.

In two variables no theorem says that any pq points determine the product. They do exactly when every square
submatrix of the spares' weights uᵢ·vⱼ is invertible. experiments/codes/search_grid_codes.py found the
points below, and the tests try every loss pattern of each code under each of PRIMES.
"""

import math
from collections.abc import Sequence
from fractions import Fraction
from functools import cache

PRIMES = (65521, 65519, 65479)  # a table needs two at most, and a sum of terms three
MOST_WEIGHT = 127  # Σ|uᵢ|. Genotypes span 2, so a share then spans at most 254 and fits a byte.

# The fraction a / b. A polynomial's value there has its denominators cleared: it is b^degree · f(a / b).
# So (1, 0), which is infinity, is a point too, and the value there is the leading coefficient.
Point = tuple[int, int]
Weights = tuple[tuple[int, ...], tuple[int, ...]]  # over the blocks of A, and of B

# For a side of so many blocks.
NODES: dict[int, tuple[Point, ...]] = {
    1: ((0, 1),),
    2: ((0, 1), (1, 0)),
    3: ((0, 1), (1, 0), (1, 1)),
    4: ((2, 1), (-2, 1), (1, 2), (-1, 2)),
    5: ((1, 1), (2, 1), (-2, 1), (3, 1), (-3, 1)),
}

# The points (x, y) of the spares, for p ≤ q. Each of the first two of 2 x 2 has the difference of two blocks
# on one side and a share of three bits on the other, which the kernel multiplies fastest.
_SPARES: dict[tuple[int, int], tuple[tuple[Point, Point], ...]] = {
    (1, 1): (((0, 1), (-1, 1)), ((0, 1), (1, 1)), ((0, 1), (2, 1)), ((0, 1), (-2, 1))),
    (1, 2): (((0, 1), (-1, 1)), ((0, 1), (1, 1)), ((0, 1), (2, 1)), ((0, 1), (-2, 1))),
    (1, 3): (((0, 1), (-1, 1)), ((0, 1), (2, 1)), ((0, 1), (1, 2)), ((0, 1), (-2, 1))),
    (1, 4): (((0, 1), (0, 1)), ((0, 1), (1, 0)), ((0, 1), (1, 1)), ((0, 1), (-1, 1))),
    (2, 2): (((1, 1), (-1, 1)), ((-1, 1), (2, 1)), ((2, 1), (1, 1)), ((-2, 1), (-2, 1))),
    (2, 3): (((1, 1), (-1, 1)), ((-1, 1), (2, 1)), ((3, 2), (1, 2)), ((2, 1), (3, 1))),
    (2, 4): (((1, 1), (0, 1)), ((-1, 1), (1, 1)), ((-3, 2), (1, 0)), ((3, 2), (-1, 1))),
    (3, 3): (((-1, 1), (-1, 1)), ((2, 1), (-2, 1)), ((-2, 1), (1, 2)), ((1, 2), (3, 4))),
    (3, 4): (((-1, 1), (0, 1)), ((-2, 1), (1, 0)), ((3, 4), (1, 1)), ((4, 5), (-1, 1))),
    (4, 4): (((0, 1), (0, 1)), ((1, 0), (1, 1)), ((1, 1), (-4, 3)), ((-3, 1), (-5, 2))),
    (4, 5): (((0, 1), (-1, 1)), ((1, 1), (-4, 1)), ((-4, 3), (0, 1)), ((5, 2), (6, 1))),
}


def lagrange_weights(nodes: Sequence[Point], x: Point) -> tuple[int, ...]:
    """The Lagrange basis at x, times the one number that makes it coprime integers, the first positive."""
    basis = [
        math.prod(
            (Fraction(_gap(x, other), _gap(node, other)) for other in nodes if other != node),
            start=Fraction(1),
        )
        for node in nodes
    ]
    ratios = [weight / next(filter(None, basis)) for weight in basis]
    scale = math.lcm(*(ratio.denominator for ratio in ratios))
    return tuple(int(ratio * scale) for ratio in ratios)


def spare_points(p: int, q: int) -> tuple[tuple[Point, Point], ...]:
    return _SPARES.get((p, q), ()) if p <= q else tuple((x, y) for y, x in spare_points(q, p))


@cache
def spare_weights(p: int, q: int) -> tuple[Weights, ...]:
    """Of the p x q code's spares, the cheapest first. Any number of the first ones make a code too."""
    return tuple(
        (lagrange_weights(NODES[p], x), lagrange_weights(NODES[q], y)) for x, y in spare_points(p, q)
    )


def weights(p: int, q: int, point: int) -> Weights:
    """Point i·q + j multiplies block i of A by block j of B as they are. The spares follow."""
    if point >= p * q:
        return spare_weights(p, q)[point - p * q]
    i, j = divmod(point, q)
    return tuple(int(each == i) for each in range(p)), tuple(int(each == j) for each in range(q))


def _gap(x: Point, other: Point) -> int:
    """x − other, with its denominators cleared."""
    return x[0] * other[1] - x[1] * other[0]
