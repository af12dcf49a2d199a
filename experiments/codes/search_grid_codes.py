"""Finds the table of grid codes in src/kinmul/arithmetic/coding/grid.py, and prints it.

    python experiments/codes/search_grid_codes.py

For each side it takes the nodes that leave the points with the smallest weights. Then it adds spares, the
cheapest first, as long as every square submatrix of their weights stays invertible under every prime.
"""

import itertools
import math

import numpy as np

from kinmul.arithmetic.coding.grid import MOST_WEIGHT, PRIMES, Point, lagrange_weights

SHAPES = [(1, 2), (1, 3), (1, 4), (2, 2), (2, 3), (2, 4), (3, 3), (3, 4), (4, 4), (4, 5)]
SPARES = 4
POINTS = sorted(
    [(1, 0)] + [(a, b) for b in range(1, 7) for a in range(-12, 13) if math.gcd(a, b) == 1],
    key=lambda point: (abs(point[0]) + point[1], point[1] != 1, point[0] < 0),
)


def size(weights):
    return sum(map(abs, weights))


def side(blocks):
    """Nodes, and the weights at every other point whose share fits a byte."""

    def usable(nodes):
        found = {x: lagrange_weights(nodes, x) for x in POINTS if x not in nodes}
        return {x: weights for x, weights in found.items() if size(weights) <= MOST_WEIGHT}

    def worth(nodes):
        return sum(1 / size(weights) for weights in usable(nodes).values())

    nodes = max(itertools.combinations(POINTS[:12], blocks), key=worth)
    return nodes, usable(nodes) if blocks > 1 else {nodes[0]: (1,)}


def cost(u, v):
    """The kernel is fastest on a difference of two blocks times a share of three bits."""
    fast = any(sorted(one) == [-1, 1] and size(other) <= 3 for one, other in ((u, v), (v, u)))
    return not fast, size(u) * size(v)


def determinants(stack, prime):
    if stack.shape[1] == 1:
        return stack[:, 0, 0]
    minors = (determinants(np.delete(stack[:, 1:], j, axis=2), prime) for j in range(stack.shape[1]))
    return sum((-1) ** j * stack[:, 0, j] * minor for j, minor in enumerate(minors)) % prime


def sound(spares):
    """Whether every square submatrix that uses the last spare's weights is invertible."""
    matrix = np.array([np.outer(u, v).ravel() for _, _, u, v in spares])
    for order, prime in itertools.product(range(1, min(matrix.shape) + 1), PRIMES):
        columns = np.array(list(itertools.combinations(range(matrix.shape[1]), order)))
        for others in itertools.combinations(range(len(matrix) - 1), order - 1):
            squares = matrix[[*others, -1]][:, columns].transpose(1, 0, 2)
            if not determinants(squares % prime, prime).all():
                return False
    return True


def extend(chosen, candidates):
    if len(chosen) == SPARES:
        return chosen
    fitting = [spare for spare in candidates if sound([*chosen, spare])]
    for index, spare in enumerate(fitting):
        if found := extend([*chosen, spare], fitting[index + 1 :]):
            return found
    return None


def search(p, q) -> tuple[tuple[Point, ...], tuple[Point, ...], list]:
    (x_nodes, xs), (y_nodes, ys) = side(p), side(q)
    candidates = [(x, y, xs[x], ys[y]) for x in xs for y in ys]
    return x_nodes, y_nodes, extend([], sorted(candidates, key=lambda spare: cost(*spare[2:]))[:400])


if __name__ == "__main__":
    for p, q in SHAPES:
        x_nodes, y_nodes, spares = search(p, q)
        print(f"({p}, {q}): {tuple(spare[:2] for spare in spares)},", flush=True)
        print(f"# nodes {x_nodes} and {y_nodes}; weights {[spare[2:] for spare in spares]}")
