"""Loads and calls the compiled library. A call lets other threads run meanwhile."""

import ctypes
import importlib.util
from typing import Any

import numpy as np
from numpy.typing import NDArray

_SPEC = importlib.util.find_spec("kinmul.data.native._compiled")
_LIBRARY = ctypes.CDLL(_SPEC.origin) if _SPEC else None


def usable(*matrices: NDArray[Any]) -> bool:
    """Whether the library was compiled, and each row of these matrices lies in one piece."""
    return _LIBRARY is not None and all(m.strides[1] == m.itemsize and m.flags.aligned for m in matrices)


def call(name: str, *arguments: NDArray[Any] | int) -> int:
    """A vector is passed as its address, and a matrix as its address and the bytes from row to row."""
    passed: list[object] = []
    for each in arguments:
        if isinstance(each, np.ndarray):
            passed += [ctypes.c_void_p(each.ctypes.data), *map(ctypes.c_int64, each.strides[:-1])]
        else:
            passed.append(ctypes.c_int64(each))
    return int(getattr(_LIBRARY, name)(*passed))
