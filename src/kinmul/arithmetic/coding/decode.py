"""From the pieces at pq points back to a tile of the table."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import DTypeLike

from kinmul.arithmetic import kernel
from kinmul.arithmetic.coding.code import Code
from kinmul.arithmetic.kernel import Entries, Residues


def decode(
    code: Code, pieces: Mapping[int, Mapping[int, Residues]], low: int, dtype: DTypeLike = np.int32
) -> Entries:
    """One tile from `pieces[prime][point]`, given that its entries lie in [low, low + Π primes)."""
    blocks = [_interpolate(code, by_point, prime) for prime, by_point in pieces.items()]
    height, width = blocks[0][0].shape
    tile = np.empty((code.p, height, code.q, width), dtype)
    for index, residues in enumerate(zip(*blocks, strict=True)):
        j, i = divmod(index, code.p)
        kernel.recombine(residues, list(pieces), low, tile[i, :, j, :])
    return tile.reshape(code.p * height, code.q * width)


def decode_block(
    code: Code,
    pieces: Mapping[int, Mapping[int, Residues]],
    point: int,
    low: int,
    dtype: DTypeLike = np.int32,
) -> Entries:
    """As `decode`, but only the block that a grid code's `point` would have replied."""
    i, j = divmod(point, code.q)
    residues = []
    for prime, by_point in pieces.items():
        points = sorted(by_point)
        row = code.decoder(points, prime)[[j * code.p + i]]
        solved = kernel.combine(row, [by_point[each].reshape(-1) for each in points], prime)
        residues.append(solved.reshape(by_point[points[0]].shape))
    block = np.empty(residues[0].shape, dtype)
    kernel.recombine(residues, list(pieces), low, block)
    return block


def _interpolate(code: Code, pieces: Mapping[int, Residues], prime: int) -> Sequence[Residues]:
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
