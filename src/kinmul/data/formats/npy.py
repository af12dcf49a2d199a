""".npy files of samples by markers. Several files are the same samples at successive markers."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.formats.arrays import ArrayRows
from kinmul.data.panel import NO_MARKERS, Versions, bad_file, slab_markers
from kinmul.data.transposing import Transposed


def read(paths: Sequence[Path], name: str) -> ArrayRows | Transposed:
    arrays = [_map(path) for path in paths]
    samples = len(arrays[0])
    for path, array in zip(paths, arrays, strict=True):
        if len(array) != samples:
            raise bad_file(path, f"has {len(array):,} samples and {paths[0]} has {samples:,}")
        if paths[1:] and not array.shape[1]:
            raise bad_file(path, NO_MARKERS)
    if all(array.flags.c_contiguous for array in arrays):
        return ArrayRows(_NpyRows(paths, (samples, sum(array.shape[1] for array in arrays))), name)
    # In Fortran order, which is what bed-reader returns, every slice of rows would touch the whole file.
    return Transposed((slab for path in paths for slab in _slabs(path)), samples)


class _NpyRows:
    """Maps the files afresh for each slice, so that the rows read earlier do not stay in memory."""

    def __init__(self, paths: Sequence[Path], shape: tuple[int, int], *, transposed: bool = False) -> None:
        self._paths, self.shape, self._transposed = paths, shape, transposed
        self._versions = Versions(paths)

    def __getitem__(self, rows: slice) -> NDArray[np.number]:
        parts = [(_map(path).T if self._transposed else _map(path))[rows] for path in self._paths]
        self._versions.refuse_change()
        copied = np.hstack(parts)  # a map would show what is written to the file later
        self._versions.refuse_change()
        return copied


def _slabs(path: Path) -> Iterator[Packed]:
    samples, markers = _map(path).shape
    columns = ArrayRows(_NpyRows([path], (markers, samples), transposed=True), str(path), transposed=True)
    step = slab_markers(row_bytes(samples))
    return (columns.packed(lo, min(lo + step, markers)) for lo in range(0, markers, step))


def _map(path: Path) -> NDArray[np.number]:
    try:
        array = np.lib.format.open_memmap(path, mode="r")
    except Exception as error:  # the header is Python source, and its parser raises many things
        raise bad_file(path, f"is truncated or not a .npy file of numbers ({error})") from error
    if array.ndim != 2 or array.dtype.kind not in "biuf":
        raise bad_file(path, f"holds {array.dtype} of shape {array.shape}, not a matrix of numbers")
    if spare := path.stat().st_size - array.offset - array.nbytes:
        raise bad_file(path, f"has {spare:,} bytes more than its shape {array.shape} takes; it is damaged")
    return array
