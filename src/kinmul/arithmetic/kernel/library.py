"""The compiled C kernel, and Python's values laid out as c/kernel.h wants them."""

import ctypes
import importlib.util
import mmap
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from ctypes import c_int8, c_int32, c_int64, c_void_p
from functools import cache
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel.operand import GenotypeCoding, Packed, Residues, Rows, Singular, Stopped

_STOPPED, _NO_MEMORY, _SINGULAR = 1, 2, 3
Argument: TypeAlias = "ctypes.Structure | ctypes.Array[CResidues] | NDArray[np.generic] | int"
_OVERREAD = 128  # rows that the kernel may read past a share's last
_SCRATCH_BYTES, _HUGE_PAGE = 22 << 20, 2 << 20  # the first as in c/kernel.h
_idle_scratch: list[mmap.mmap] = []


class CArithmetic(ctypes.Structure):
    _fields_ = [
        *((name, c_int32) for name in ("form", "prime", "run", "group")),
        ("scratch", c_void_p),
        ("weights", c_void_p),
        ("values", c_void_p),
    ]


class CShare(ctypes.Structure):
    _fields_ = [
        ("rows", c_void_p),
        ("weights", c_void_p),
        ("height", c_int64),
        ("blocks", c_int64),
        ("limbs", c_int64),
        ("width", c_int64),
        ("coding", c_int8 * 4),
    ]


class CResidues(ctypes.Structure):
    _fields_ = [("first", c_void_p), ("stride", c_int64), ("size", c_int64)]


class CPieces(ctypes.Structure):
    _fields_ = [("each", c_void_p), ("count", c_int64), ("length", c_int64), ("size", c_int64)]


class AddressedRows:
    """The address of every row, in an order of the caller's. Keep this, and the rows, while C reads them."""

    def __init__(self, blocks: Sequence[Rows], markers: int) -> None:
        self.width = (markers + 3) // 4
        self._zeros = np.full(self.width, 0xFF, np.uint8)
        self._copies: list[Packed] = []
        rows = row_addresses([self._segment(part) for block in blocks for part in block])
        across = rows.reshape(len(blocks), -1).T.ravel()
        self._table = np.concatenate([across, np.full(_OVERREAD, address(self._zeros))])

    def share(
        self, top: int, bottom: int, blocks: int, limbs: NDArray[np.uint8], coding: GenotypeCoding
    ) -> CShare:
        """Rows `top` to `bottom` of the table read as (height, blocks). `limbs` comes from `padded`."""
        rows = address(self._table[top * blocks :])
        return CShare(rows, address(limbs), bottom - top, blocks, len(limbs), self.width, coding)

    def _segment(self, part: Packed | int) -> tuple[int, int, int]:
        if isinstance(part, int):
            return address(self._zeros), 0, part
        if part.dtype != np.uint8 or part.shape[1] < self.width:
            raise ValueError(f"rows of {part.shape[1]} {part.dtype} are not {self.width} packed bytes")
        if part.strides[1] != 1:
            part = np.ascontiguousarray(part)
            self._copies.append(part)
        return address(part), part.strides[0], len(part)


def row_addresses(segments: Sequence[tuple[int, int, int]]) -> NDArray[np.int64]:
    """Returns the address of every row of these segments.

    Each segment is its first row's address, its stride, and its number of rows.
    """
    firsts, strides, counts = np.array(segments, np.int64).reshape(-1, 3).T
    tops = np.cumsum(counts) - counts
    return np.repeat(firsts - tops * strides, counts) + np.repeat(strides, counts) * np.arange(counts.sum())


def padded(limbs: NDArray[np.integer]) -> NDArray[np.uint8]:
    """(limbs, blocks) weights as bytes, with zeros up to a multiple of four blocks."""
    out = np.zeros((len(limbs), (limbs.shape[1] + 3) // 4 * 4), np.uint8)
    out[:, : limbs.shape[1]] = limbs
    return out


def address(array: NDArray[np.generic]) -> int:
    return array.ctypes.data


def residues_of(array: NDArray[np.integer]) -> CResidues:
    return CResidues(address(array), array.strides[0], array.itemsize)


def several(arrays: Sequence[Residues]) -> "ctypes.Array[CResidues]":
    return (CResidues * len(arrays))(*map(residues_of, arrays))


@contextmanager
def scratch() -> Iterator[int]:
    """Lends the address of scratch space for one call of BITS or AMX, which touches 2 to 22 MiB of it.

    There is one for each call that has ever run at once. They are kept, and in huge pages, because fresh
    memory from malloc made a product a fifth slower.
    """
    try:
        space = _idle_scratch.pop()
    except IndexError:
        space = mmap.mmap(-1, _SCRATCH_BYTES + _HUGE_PAGE, access=mmap.ACCESS_COPY)
        if sys.platform == "linux":
            with suppress(OSError):  # this system has no huge pages
                space.madvise(mmap.MADV_HUGEPAGE)
    try:
        yield -(-address(np.frombuffer(space, np.uint8)) // _HUGE_PAGE) * _HUGE_PAGE
    finally:
        _idle_scratch.append(space)


@cache
def has_amx() -> bool:
    """Asked only once, since a virtual machine answers slowly."""
    return usable("amx")


def usable(path: str) -> bool:
    library = _library()
    return library is not None and bool(getattr(library, f"{path}_usable")())


def call(path: str, operation: str, *arguments: Argument) -> None:
    """Run one of the library's functions. ctypes lets other threads run meanwhile."""
    status = getattr(_library(), f"{path}_{operation}")(*map(_argument, arguments))
    if status == _STOPPED:
        raise Stopped
    if status == _SINGULAR:
        raise Singular("the matrix has no inverse modulo its prime")
    if status == _NO_MEMORY:
        raise MemoryError(f"the kernel could not allocate the scratch space for a {operation}")


def _argument(value: Argument) -> object:
    if isinstance(value, ctypes.Structure | ctypes.Array):
        return ctypes.byref(value)
    return c_void_p(address(value)) if isinstance(value, np.ndarray) else c_int64(value)


@cache
def _library() -> ctypes.CDLL | None:
    """None if the package was installed without a compiler."""
    spec = importlib.util.find_spec("kinmul.arithmetic.kernel._compiled")
    library = ctypes.CDLL(spec.origin) if spec else None
    if library and not hasattr(library, "interface_5"):
        raise ImportError("the compiled kernel is of another version of kinmul; run `make install`")
    return library
