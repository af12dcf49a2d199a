"""Arrays, and anything else with a shape and row slices: samples by markers."""

import threading
from collections.abc import Iterable, Iterator
from contextlib import nullcontext
from typing import Any, Literal, Protocol

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.native import library
from kinmul.data.packing import MISSING, pack, transpose
from kinmul.errors import Refused

MISSING_VALUES = (-1, -9, -127)  # of scikit-allel, pgenlib and bed-reader; NaN and masked entries count too
MinusOne = Literal["missing", "genotype"]  # what -1 means. rrBLUP and sommer code genotypes as -1, 0 and 1
CENTRED = "minus-one"  # the step that records that such genotypes were read as 0, 1 and 2
_NATIVE_TYPES = ("uint8", "int8", "int16", "int32", "int64", "float32", "float64")
_FETCH_ENTRIES = 1 << 23
_THREADS_ENTRIES = 1 << 22  # in a slice, if every thread may hold one
_PACK_ENTRIES = 1 << 21  # with fewer, the threads of an upload mostly wait for each other to release the GIL


class Matrix(Protocol):
    """Anything with a shape and row slices."""

    @property
    def shape(self) -> tuple[int, ...]: ...

    def __getitem__(self, rows: slice, /) -> object: ...


def in_memory(rows: Any) -> NDArray[Any]:
    """As `np.asarray`, which drops the mask of a Dask array, also inside a DataArray, or of listed rows."""
    if hasattr(rows, "__dask_graph__") and rows.__dask_graph__() is not None:
        rows = (rows.data if hasattr(rows, "dims") and hasattr(rows, "shape") else rows).compute()
    if isinstance(rows, list | tuple) and any(map(np.ma.isMaskedArray, rows)):
        return np.ma.stack(rows)
    return rows if isinstance(rows, np.ma.MaskedArray) else np.asarray(rows)


class ArrayRows:
    def __init__(
        self,
        array: Matrix,
        name: str,
        *,
        transposed: bool = False,
        thread_safe: bool = False,
        centred: bool = False,
    ) -> None:
        """`transposed` means that these rows are the user's columns, which matters for messages.

        `centred` means that the genotypes are coded -1, 0 and 1.
        """
        shape = tuple(array.shape)
        if len(shape) != 2 or not all(isinstance(size, int | np.integer) for size in shape):
            raise Refused("bad-input", f"{name} has the shape {shape}; a cohort is samples by markers")
        self.samples, self.markers = int(shape[0]), int(shape[1])
        self._array, self._name, self._transposed = array, name, transposed
        self._centred = centred
        self._entries = _THREADS_ENTRIES if thread_safe else _FETCH_ENTRIES
        self._turn = nullcontext() if thread_safe else threading.Lock()

    def packed(self, lo: int, hi: int) -> Packed:
        out = np.empty((hi - lo, row_bytes(self.markers)), np.uint8)
        step = max(1, hi - lo if type(self._array) is np.ndarray else self._entries // self.markers)
        for top in range(lo, hi, step):
            rows = self._fetch(top, min(top + step, hi))
            part = out[top - lo :][: len(rows)]
            if self._centred or not _pack_natively(rows, part):
                self._pack_in_numpy(rows, part, top)
        return out

    def slices(self) -> Iterator[NDArray[np.number]]:
        """All values, some rows at a time. The first slice is one row, since that is often all one needs."""
        top, step = 0, 1
        while top < self.samples and self.markers:
            yield self._fetch(top, min(top + step, self.samples))
            top, step = top + step, max(1, self._entries // self.markers)

    def _pack_in_numpy(self, rows: NDArray[np.number], out: Packed, top: int) -> None:
        step = max(1, _PACK_ENTRIES // self.markers)
        for start in range(0, len(rows), step):
            out[start : start + step] = pack(self._codes(rows[start : start + step], top + start))

    def _fetch(self, lo: int, hi: int) -> NDArray[np.number]:
        with self._turn:
            rows = in_memory(self._array[lo:hi])
        if rows.dtype.kind not in "biuf":
            raise Refused("bad-input", f"{self._name} holds {rows.dtype}; genotypes are the numbers 0, 1, 2")
        if rows.shape != (hi - lo, self.markers):
            wanted = (hi - lo, self.markers)
            raise Refused("bad-input", f"{self._name}[{lo}:{hi}] has the shape {rows.shape}, not {wanted}")
        return np.ma.filled(rows.astype(float), np.nan) if np.ma.isMaskedArray(rows) else rows

    def _codes(self, values: NDArray[np.number], top: int) -> NDArray[np.number]:
        lowest = -1 if self._centred else 0
        valid = (values == lowest) | (values == lowest + 1) | (values == lowest + 2)
        copies = values + 1 if self._centred else values
        if valid.all():
            return copies
        wrong = ~(valid | np.isnan(values) | np.isin(values, MISSING_VALUES))
        if wrong.any():
            row, column = np.argwhere(wrong)[0]
            value = values[row, column]
            row, column = (column, top + row) if self._transposed else (top + row, column)
            why = (
                "with --minus-one genotype, genotypes are -1, 0 or 1"
                if self._centred
                else "genotypes are 0, 1 or 2"
            )
            why = "fractional dosages are never rounded" if lowest < value < lowest + 2 else why
            raise Refused("bad-input", f"{self._name} has {value} at row {row}, column {column}; {why}")
        return np.where(valid, copies, MISSING)


def may_be_centred(name: str, parts: Iterable[ArrayRows]) -> bool:
    """Whether an input has no 2. Refuses it if it also has -1, which can be a missing call or a genotype.

    One 2 proves that the input is not coded -1, 0 and 1. So an ordinary one is read no further than that.
    """
    has_minus_one = False
    for values in (values for part in parts for values in part.slices()):
        if (values == 2).any():
            return False
        has_minus_one |= bool((values == -1).any())
    if has_minus_one:
        raise Refused(
            "bad-input",
            f"{name} has -1 and not a single 2, so it can be read in two ways. If its genotypes are coded "
            "-1, 0 and 1, as in rrBLUP and sommer, pass --minus-one genotype. If -1 is a missing call, "
            "pass --minus-one missing",
        )
    return True


def _pack_natively(rows: NDArray[np.number], out: Packed) -> bool:
    """False if the library lacks this type or layout, or finds a value that is no genotype."""
    if rows.dtype.name not in _NATIVE_TYPES or not rows.dtype.isnative:
        return False
    if library.usable(rows):
        return not library.call(f"pack_{rows.dtype.name}", rows, *rows.shape, out)
    turned = np.empty((rows.shape[1], row_bytes(len(rows))), np.uint8)  # bed-reader and pandas go by columns
    if packed := library.usable(rows.T) and _pack_natively(rows.T, turned):
        transpose(turned, len(rows), out)
    return packed
