"""Finds the parts of tiles that a numpy-style index selects."""

from collections.abc import Sequence
from types import EllipsisType, NoneType

import numpy as np
from numpy.typing import NDArray

Positions = slice | NDArray[np.intp]
AxisIndex = int | np.integer | slice | EllipsisType | Sequence[int] | NDArray[np.integer] | NDArray[np.bool_]
TableIndex = AxisIndex | tuple[AxisIndex, ...]
EntryIndex = tuple[int | np.integer, int | np.integer]


def split_index(index: TableIndex, shape: tuple[int, int]) -> tuple[NDArray[np.intp], NDArray[np.intp], bool]:
    """Rows, columns, and whether they pair up one by one instead of spanning a grid."""
    parts = list(index) if isinstance(index, tuple) else [index]
    dots = next((at for at, part in enumerate(parts) if part is Ellipsis), len(parts))
    given = len(parts) - (dots < len(parts))
    parts[dots : dots + 1] = [slice(None)] * (2 - given)
    if len(parts) != 2 or any(isinstance(part, NoneType | EllipsisType | bool | np.bool_) for part in parts):
        raise IndexError("a table takes one index for its rows and one for its columns")
    rows, columns = (_numbers(part, size) for part, size in zip(parts, shape, strict=True))
    return rows, columns, not any(isinstance(part, slice) for part in parts)


def by_band(numbers: NDArray[np.intp], step: int) -> dict[int, tuple[Positions, Positions]]:
    """Groups `numbers` into bands of `step`. Gives their positions in `numbers`, and within each band."""
    order = np.argsort(numbers // step, kind="stable")
    bands, starts = np.unique(numbers[order] // step, return_index=True)
    groups = zip(bands.tolist(), np.split(order, starts)[1:], strict=True)
    return {band: (_compact(places), _compact(numbers[places] % step)) for band, places in groups}


def _numbers(part: AxisIndex, size: int) -> NDArray[np.intp]:
    return np.asarray(np.arange(size)[part,])  # numpy's own rules, and its own errors


def _compact(positions: NDArray[np.intp]) -> Positions:
    """Turns consecutive positions into a slice, which numpy copies many times faster."""
    return slice(positions[0], positions[-1] + 1) if (np.diff(positions) == 1).all() else positions
