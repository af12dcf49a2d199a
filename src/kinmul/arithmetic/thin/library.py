"""The compiled library of this folder, and the choice among its paths."""

import ctypes
import importlib.util
import os
from functools import cache

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel.library import has_amx

PORTABLE = "numpy"

Argument = ctypes.Structure | NDArray[np.generic] | int | float | None


@cache
def usable_paths() -> list[str]:
    """The fastest first. Without a compiler the package is installed with numpy's alone."""
    library = _library()
    compiled = [each for each in ("avx512vnni", "avx2") if library and getattr(library, f"{each}_usable")()]
    amx = "avx512vnni" in compiled and hasattr(library, "amx_multiply") and has_amx()
    return [*["amx"] * amx, *compiled, PORTABLE]


def path() -> str:
    """The fastest, unless KINMUL_KERNEL names another of them."""
    wanted = os.environ.get("KINMUL_KERNEL")
    return next(each for each in usable_paths() if each == wanted or wanted not in usable_paths())


def call(function: str, *arguments: Argument) -> int:
    """ctypes lets other threads run meanwhile."""
    own = "avx512vnni" if path() == "amx" and function != "multiply" else path()
    status = int(getattr(_library(), f"{own}_{function}")(*map(_argument, arguments)))
    if status < 0:
        raise MemoryError(f"there is no memory for the scratch space of {function}")
    return status


def _argument(value: Argument) -> object:
    if isinstance(value, ctypes.Structure):
        return ctypes.byref(value)
    if value is None or isinstance(value, float):
        return value if value is None else ctypes.c_double(value)
    return ctypes.c_void_p(value.ctypes.data) if isinstance(value, np.ndarray) else ctypes.c_int64(value)


@cache
def _library() -> ctypes.CDLL | None:
    spec = importlib.util.find_spec("kinmul.arithmetic.thin._compiled")
    return ctypes.CDLL(spec.origin) if spec else None
