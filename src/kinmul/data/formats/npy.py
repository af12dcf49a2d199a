""".npy files of samples by markers. Several files are the same samples at successive markers."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.formats.arrays import ArrayRows
from kinmul.data.panel import NO_MARKERS, SLAB_BYTES, bad_file, slab_markers
from kinmul.data.rows.transposed import Transposed
from kinmul.data.threads import in_order, threads_for
from kinmul.data.versions import Versions


def read(paths: Sequence[Path], name: str, *, centred: bool) -> ArrayRows | Transposed:
    arrays = [_map(path) for path in paths]
    samples = len(arrays[0])
    for path, array in zip(paths, arrays, strict=True):
        if len(array) != samples:
            raise bad_file(path, f"has {len(array):,} samples and {paths[0]} has {samples:,}")
        if paths[1:] and not array.shape[1]:
            raise bad_file(path, NO_MARKERS)
    if all(array.flags.c_contiguous for array in arrays):
        shape = samples, sum(array.shape[1] for array in arrays)
        return ArrayRows(_NpyRows(paths, shape), name, thread_safe=True, centred=centred)
    # In Fortran order, which is what bed-reader returns, every slice of rows would touch the whole file.
    return Transposed((slab for path in paths for slab in _slabs(path, centred)), samples)


class _NpyRows:
    """Reads slices of rows into memory of their own, so that the rows read earlier do not stay there."""

    def __init__(self, paths: Sequence[Path], shape: tuple[int, int], *, transposed: bool = False) -> None:
        self.shape, self._transposed, self._versions = shape, transposed, Versions(paths)
        self._layouts = {path: self._layout(path) for path in paths}

    def __getitem__(self, rows: slice) -> NDArray[np.number]:
        try:
            parts = [self._read(path, rows) for path in self._layouts]
        finally:
            self._versions.refuse_change()
        return parts[0] if len(parts) == 1 else np.hstack(parts)

    def _layout(self, path: Path) -> tuple[int, np.dtype[Any]] | None:
        """Where the rows begin and the type of a row, if each lies in one piece."""
        array = self._map(path)
        if not array.flags.c_contiguous:
            return None
        return path.stat().st_size - array.nbytes, np.dtype((array.dtype, array.shape[1:]))

    def _read(self, path: Path, rows: slice) -> NDArray[np.number]:
        if not (layout := self._layouts[path]):
            return np.array(self._map(path)[rows])
        start, row = layout
        return np.fromfile(path, row, rows.stop - rows.start, offset=start + rows.start * row.itemsize)

    def _map(self, path: Path) -> NDArray[np.number]:
        return _map(path).T if self._transposed else _map(path)


def as_stored(path: Path) -> ArrayRows:
    """The file's rows, or in Fortran order its columns."""
    array = _map(path)
    if array.flags.c_contiguous:
        return ArrayRows(_NpyRows([path], (array.shape[0], array.shape[1])), str(path))
    return _columns(path, centred=False)


def _columns(path: Path, centred: bool) -> ArrayRows:
    samples, markers = _map(path).shape
    columns = _NpyRows([path], (markers, samples), transposed=True)
    return ArrayRows(columns, str(path), transposed=True, thread_safe=True, centred=centred)


def _slabs(path: Path, centred: bool) -> Iterator[Packed]:
    (samples, markers), columns = _map(path).shape, _columns(path, centred)
    step = slab_markers(row_bytes(samples))
    return in_order(
        lambda lo: columns.packed(lo, min(lo + step, markers)),
        range(0, markers, step),
        threads_for(3 * SLAB_BYTES),
    )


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
