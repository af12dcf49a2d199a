"""Turns every process of a cluster into one of the designs that lost. README.md says how to run them.

Python imports this file at start-up when its folder is on PYTHONPATH; KINMUL_VARIANT names the design.
"""

import math
import os

from kinmul.coding import code
from kinmul.scheduling import costs, stripes


def grid(least_prime: int = 0) -> None:
    """With the monomial basis, the first pq points take one raw block of each cohort."""
    vectors, blocks_mixed = code._vectors, code.Code.blocks_mixed

    def grid_vectors(basis: code.Basis, p: int, q: int, point: int, prime: int) -> tuple[tuple, tuple]:
        if basis != "monomial" or prime < least_prime or point >= p * q:
            return vectors(basis, p, q, point, prime)
        column, row = divmod(point, p)
        return tuple(int(i == row) for i in range(p)), tuple(int(j == column) for j in range(q))

    def grid_blocks_mixed(self: code.Code, point: int) -> tuple[int, int]:
        raw = self.basis == "monomial" and self.primes[0] >= least_prime and point < self.p * self.q
        return (1, 1) if raw else blocks_mixed(self, point)

    code._vectors, code.Code.blocks_mixed = grid_vectors, grid_blocks_mixed


def wide_grid() -> None:
    """The grid for 16-bit primes alone, so that it can be raced in turn with the other monomial codes."""
    grid(least_prime=1 << 15)


def throughout() -> None:
    """Spares keep to their own points from the first stripe to the last, however dear."""
    costs.DEAR = math.inf


def never() -> None:
    """Dear points are never worked at: spares only help out at the cheap ones."""
    stripes.Stripes._insurance = lambda self, seat, now: None


{"grid": grid, "wide-grid": wide_grid, "throughout": throughout, "never": never}[
    os.environ["KINMUL_VARIANT"]
]()
