"""The fastest kernel that this machine can run, unless KINMUL_KERNEL names another."""

import os
from collections.abc import Sequence
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from kinmul.kernel import library, native, portable
from kinmul.kernel.operand import Lens, Packed, Rows, Share, Stop


class Kernel(Protocol):
    """`portable` says what each of these does."""

    def name(self) -> str: ...
    def product(
        self, left: Share, right: Share, markers: int, prime: int, stop: Stop | None = None
    ) -> NDArray: ...
    def sketch(
        self, rows: Rows, lens: Lens, weights: NDArray[np.uint8], markers: int
    ) -> NDArray[np.int32]: ...
    def combine(self, matrix: NDArray[np.int64], pieces: Sequence[NDArray], prime: int) -> NDArray: ...
    def count_codes(self, packed: Packed) -> NDArray[np.int64]: ...
    def invert(self, matrix: NDArray[np.int64], prime: int) -> NDArray[np.int64]: ...
    def recombine(
        self, residues: Sequence[NDArray], primes: Sequence[int], low: int, out: NDArray[np.int32]
    ) -> None: ...
    def reduce(self, residues: NDArray, modulus: int, prime: int) -> NDArray: ...


def usable() -> list[Kernel]:
    """The fastest first."""
    return [*(kernel for kernel in native.PATHS if library.usable(kernel.path)), portable]


def choose() -> Kernel:
    kernels = {kernel.name(): kernel for kernel in usable()}
    wanted = os.environ.get("KINMUL_KERNEL") or next(iter(kernels))
    if wanted not in kernels:
        raise ValueError(f"KINMUL_KERNEL is {wanted!r}, but this machine can run only {', '.join(kernels)}")
    return kernels[wanted]


_chosen = choose()
name, product = _chosen.name, _chosen.product
sketch, count_codes = _chosen.sketch, _chosen.count_codes
invert, combine, recombine, reduce = _chosen.invert, _chosen.combine, _chosen.recombine, _chosen.reduce
