"""The check's compiled library, and the choice among its paths."""

import ctypes
import importlib.util
import os
from functools import cache

import numpy as np
from numpy.typing import NDArray


@cache
def usable_paths() -> list[str]:
    """The fastest first. Without a compiler the package is installed with numpy's alone."""
    return [*(name for name in ("avx512vnni", "avx2") if _library() and call(f"runs_{name}")), "numpy"]


def path() -> str:
    """The fastest, unless KINMUL_CHECK names another."""
    wanted = os.environ.get("KINMUL_CHECK") or usable_paths()[0]
    if wanted not in usable_paths():
        raise ValueError(f"KINMUL_CHECK is {wanted!r}, but this machine can run only {usable_paths()}")
    return wanted


def counts_wide() -> bool:
    """Whether to count bits with the instruction that AVX-512 has for it."""
    return path() != "avx2" and _runs_vector_popcount()


@cache
def _runs_vector_popcount() -> bool:
    return bool(call("runs_vector_popcount"))


def call(function: str, *arguments: NDArray[np.generic] | int) -> int:
    """ctypes lets other threads run meanwhile."""
    converted = [
        ctypes.c_int64(each) if isinstance(each, int) else ctypes.c_void_p(each.ctypes.data)
        for each in arguments
    ]
    return int(getattr(_library(), function)(*converted))


@cache
def _library() -> ctypes.CDLL | None:
    spec = importlib.util.find_spec("kinmul.check._compiled")
    return ctypes.CDLL(spec.origin) if spec else None
