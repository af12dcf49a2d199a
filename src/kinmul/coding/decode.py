"""From the pieces at pq points back to a chunk of the table."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul import kernel
from kinmul.coding.code import Code


def decode(code: Code, pieces: Mapping[int, Mapping[int, NDArray]], low: int) -> NDArray[np.int32]:
    """One chunk from `pieces[prime][point]`, given that its entries lie in [low, low + Π primes)."""
    blocks = [_interpolate(code, by_point, prime) for prime, by_point in pieces.items()]
    height, width = blocks[0][0].shape
    chunk = np.empty((code.p, height, code.q, width), np.int32)
    for index, residues in enumerate(zip(*blocks, strict=True)):
        j, i = divmod(index, code.p)
        kernel.recombine(residues, list(pieces), low, chunk[i, :, j, :])
    return chunk.reshape(code.p * height, code.q * width)


def _interpolate(code: Code, pieces: Mapping[int, NDArray], prime: int) -> Sequence[NDArray]:
    """The blocks modulo one prime. One that arrived as it is costs nothing."""
    points = sorted(pieces)
    matrix = code.decoder(points, prime)
    blocks = [pieces[points[column]] for column in matrix.argmax(axis=1)]
    mixed = np.flatnonzero(matrix.sum(axis=1) != 1)
    if len(mixed):
        solved = kernel.combine(matrix[mixed], [pieces[point].reshape(-1) for point in points], prime)
        for index, block in zip(mixed, solved, strict=True):
            blocks[index] = block.reshape(blocks[index].shape)
    return blocks
