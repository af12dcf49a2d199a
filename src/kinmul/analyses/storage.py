"""The stored form of a reduced tile: a dense array, or records that are laid out field by field.

Each is a Blosc frame. Those of a table are written and read by `c/frames.c`, which is about three times as
fast as the library.
"""

import ctypes
import importlib.util
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray


@cache
def blosc() -> Any:
    """Importing it takes a tenth of a command's start, so a client does that while its job runs."""
    from numcodecs import blosc

    blosc.use_threads = False  # callers bring their own threads, and the bytes must not depend on how many
    return blosc


def lay_out(reduced: NDArray[np.generic]) -> NDArray[np.generic]:
    """What is hashed and compressed. Records become their number, and then each field as one array."""
    if reduced.dtype.names is None:
        return np.ascontiguousarray(reduced)
    records = np.asarray(reduced, reduced.dtype)
    fields = (np.ascontiguousarray(records[name]).view("<i4") for name in reduced.dtype.names)
    return np.concatenate([np.array([len(reduced)], "<i4"), *fields])


def compress(laid_out: NDArray[np.generic]) -> bytes:
    """Blosc lz4 with bitshuffle, so that a dense tile is a Zarr v3 chunk."""
    if laid_out.ndim == 2 and laid_out.dtype == "<i4" and laid_out.flags.c_contiguous:
        frame = np.empty(laid_out.nbytes, np.uint8)
        if size := _call("write_frame", laid_out.ctypes.data, *laid_out.shape, frame.ctypes.data):
            return frame[:size].tobytes()
    return bytes(blosc().compress(laid_out, b"lz4", 5, blosc().BITSHUFFLE))


def expand(data: bytes | memoryview) -> bytes:
    return bytes(blosc().decompress(data))


def expanded_bytes(data: bytes) -> int:
    """From Blosc's header."""
    return int.from_bytes(data[4:8], "little")


def holds(data: bytes | memoryview, size: int) -> bool:
    """Whether its header says that it is whole and expands to this size. Blosc believes what that says."""
    stated = (int.from_bytes(data[at : at + 4], "little") for at in (4, 12))
    return len(data) >= 16 and tuple(stated) == (size, len(data))


def compress_tile(entries: NDArray[np.int32]) -> bytes:
    """A table's tile is little-endian int32 in C order."""
    return compress(np.ascontiguousarray(entries, "<i4"))


def expand_tile(
    data: bytes | memoryview, shape: tuple[int, int], out: NDArray[np.int32] | None = None
) -> NDArray[np.int32]:
    """Tiles at the table's edge have the full shape too, filled with zeros.

    `out` receives as much of the tile's top left as it holds. That takes no copy if its rows are contiguous.
    """
    out = np.empty(shape, "<i4") if out is None else out
    (height, width), frame = out.shape, np.frombuffer(data, np.uint8)
    if height > shape[0] or width > shape[1]:
        raise ValueError(f"a tile of {shape} cannot fill {out.shape}")
    if out.dtype == "<i4" and out.strides[1] == 4 and out.flags.writeable:
        place = np.array([out.ctypes.data, height, width, out.strides[0], shape[1]], np.int64)
        if _call("read_frame", frame.ctypes.data, len(frame), shape[0] * shape[1], place.ctypes.data):
            return out
    out[:] = np.frombuffer(expand(data), "<i4").reshape(shape)[:height, :width]
    return out


def expand_records(data: bytes | memoryview, dtype: np.dtype[np.void]) -> NDArray[np.void]:
    return expand_lists(data, dtype)[0]


def expand_lists(data: bytes | memoryview, *dtypes: np.dtype[np.void]) -> list[NDArray[np.void]]:
    """Lists of records that were laid out end to end. Those beyond the tile's end are empty."""
    return lists_in(expand(data), *dtypes)


def lists_in(laid_out: bytes, *dtypes: np.dtype[np.void]) -> list[NDArray[np.void]]:
    offset, lists = 0, []
    for dtype in dtypes:
        records = np.empty(int.from_bytes(laid_out[offset : offset + 4], "little"), dtype)
        offset += 4
        for name in (dtype.names or ()) if len(records) else ():
            records[name] = np.frombuffer(laid_out, dtype[name], len(records), offset)
            offset += len(records) * dtype[name].itemsize
        lists.append(records)
    return lists


def _call(function: str, *arguments: int) -> int:
    """Returns 0 if the work is left to Blosc, as it is in an install without a compiler."""
    library = _library()
    return int(getattr(library, function)(*map(ctypes.c_int64, arguments))) if library else 0


@cache
def _library() -> ctypes.CDLL | None:
    spec = importlib.util.find_spec("kinmul.analyses._compiled")
    return ctypes.CDLL(spec.origin) if spec else None
