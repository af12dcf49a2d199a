"""A large symmetric matrix in parts, and their products with a few vectors.

Only the tiles on and above the diagonal are kept, each as four squares. A square's sums have a fixed order,
and are then rounded to integers. Those add up exactly, so a product has the same bits however the tiles are
divided among workers and threads.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.library import PORTABLE, call, path

TILE, VECTORS = 512, 4  # a tile's side, and how many vectors are multiplied at once
_SIDE, _LANES = TILE // 2, 4  # a square's factors and sums fit the first cache


def tile_count(size: int) -> int:
    return math.comb(-(-size // TILE) + 1, 2)


def divide(size: int, count: int) -> list[tuple[NDArray[np.intp], tuple[tuple[int, int], ...]]]:
    """So many parts: the rows of the matrix that each touches, and its tiles as pairs of bands of those.

    Parts are nearly square, so that they touch few rows.
    """
    rows, columns = np.triu_indices(-(-size // TILE))
    order, parts = np.lexsort((rows, columns, rows // math.isqrt(len(rows) // count))), []
    for tiles in np.array_split(np.column_stack([rows, columns])[order], count):
        bands = np.unique(tiles)
        touched = (bands[:, None] * TILE + np.arange(TILE)).ravel()
        parts.append((touched[touched < size], tuple(map(tuple, np.searchsorted(bands, tiles).tolist()))))
    return parts


class Part:
    def __init__(
        self, tiles: Sequence[tuple[int, int]], allocate: Callable[[int], NDArray[np.uint8]]
    ) -> None:
        """`allocate` gives so many bytes."""
        self.tiles = tiles
        self._squares = allocate(4 * len(tiles) * TILE**2).view(np.float32).reshape(-1, 2, 2, _SIDE, _SIDE)
        self._corners = np.array(tiles, np.int64)[:, None] * TILE + np.array(list(np.ndindex(2, 2))) * _SIDE

    def put(self, nth: int, entries: Matrix) -> None:
        """Stores a tile as float32. One on the diagonal is its own mirror image, so it is halved."""
        tile, (row, column) = np.zeros((TILE, TILE), np.float32), self.tiles[nth]
        tile[: len(entries), : entries.shape[1]] = entries / 2 if row == column else entries
        self._squares[nth] = tile.reshape(2, _SIDE, 2, _SIDE).swapaxes(1, 2)

    def multiply(self, some: slice, vectors: Vectors, scale: float) -> NDArray[np.int64]:
        """What some of its tiles add to the images of `VECTORS` vectors, times `scale`."""
        length = int(self._corners.max()) + _SIDE
        padded, sums = np.zeros((VECTORS, length), np.float32), np.zeros((VECTORS, length), np.int64)
        padded[:, : vectors.shape[1]] = vectors
        squares, corners = self._squares[some].reshape(-1, _SIDE, _SIDE), self._corners[some].reshape(-1, 2)
        if path() != PORTABLE:
            call("add_squares", squares, corners, len(squares), padded, length, float(scale), sums)
            return sums[:, : vectors.shape[1]]
        for square, (top, left) in zip(squares, corners, strict=True):
            for vector, image in zip(padded.astype(np.float64), sums, strict=True):
                lanes = dense.total((square * vector[left:][:_SIDE]).T.reshape(-1, _LANES, _SIDE))
                down = dense.total(square * vector[top:][:_SIDE, None])
                image[top:][:_SIDE] += np.rint(dense.total(lanes) * scale).astype(np.int64)
                image[left:][:_SIDE] += np.rint(down * scale).astype(np.int64)
        return sums[:, : vectors.shape[1]]
