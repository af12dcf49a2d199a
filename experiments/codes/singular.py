"""How often the raw grid's spares cannot make up for a random loss, beside a true polynomial code's.

Raw replies are unit rows of the decoder's matrix, so it is singular just when its minor at the spare
points and the lost blocks is.
"""

import random

import numpy as np

from kinmul import kernel
from kinmul.coding.code import Code

TRIALS = 200_000


def singular_losses(code: Code, lost: int, rng: random.Random) -> int:
    """Of `TRIALS` losses of so many workers, the decoder taking the lowest points that are left."""
    (prime,), needed, count = code.primes, code.p * code.q, 0
    rows = np.array([np.outer(*code.vectors(n, prime)[::-1]).ravel() % prime for n in range(code.points)])
    if not np.array_equal(rows[:needed], np.eye(needed)):
        raise SystemExit(f"{code} is not systematic; set PYTHONPATH and KINMUL_VARIANT as README.md says")
    for _ in range(TRIALS):
        gone = set(rng.sample(range(code.points), lost))
        blocks = [point for point in gone if point < needed]
        spares = [point for point in range(needed, code.points) if point not in gone][: len(blocks)]
        try:
            if blocks:
                kernel.invert(rows[np.ix_(spares, blocks)], prime)
        except kernel.Singular:
            count += 1
    return count


def main() -> None:
    print(f"singular in {TRIALS:,} losses: points, lost, prime, grid, expected at 1/prime, Lagrange 1 x pq")
    for p, q, points, lost in ((4, 3, 16, 4), (16, 16, 300, 15)):
        for prime in (prime for prime in (251, 1021, 65521) if prime > points):
            codes = Code("monomial", p, q, points, (prime,)), Code("lagrange", 1, p * q, points, (prime,))
            grid, lagrange = (singular_losses(code, lost, random.Random(1)) for code in codes)
            print(points, lost, prime, grid, round(TRIALS / prime), lagrange, flush=True)


if __name__ == "__main__":
    main()
