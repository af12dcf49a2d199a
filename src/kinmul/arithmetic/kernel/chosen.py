"""The fastest kernel that this machine can run, unless KINMUL_KERNEL names another."""

import os
from collections.abc import Sequence
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import library, native, portable
from kinmul.arithmetic.kernel.forms import Form
from kinmul.arithmetic.kernel.operand import Entries, Packed, Residues, Rows, Share, Stop, Terms


class Kernel(Protocol):
    """`portable` says what each of these does."""

    def name(self) -> str: ...
    def product(
        self,
        left: Share,
        right: Share,
        markers: int,
        prime: int,
        stop: Stop | None = None,
        prefer: Form | None = None,
    ) -> Residues: ...
    def weighted_product(
        self,
        left: Share,
        right: Share,
        weights: NDArray[np.int32],
        stop: Stop | None = None,
        prefer: Form | None = None,
    ) -> NDArray[np.int64]: ...
    def reorder(self, rows: Rows, start: int, end: int, order: NDArray[np.int32]) -> Packed: ...
    def product_of_runs(
        self,
        left: Share,
        right: Share,
        levels: NDArray[np.int32],
        stop: Stop | None = None,
        prefer: Form | None = None,
    ) -> NDArray[np.int32]: ...
    def sum_terms(
        self, left: Rows, right: Sequence[Rows], terms: Sequence[Terms], stop: Stop | None = None
    ) -> NDArray[np.int64]: ...
    def combine(self, matrix: NDArray[np.int64], pieces: Sequence[Residues], prime: int) -> Residues: ...
    def signed(self, residues: NDArray[np.integer]) -> NDArray[np.int32]: ...
    def reaching(
        self, entries: Entries, bars: Sequence[NDArray[np.int32]], most: int
    ) -> NDArray[np.intp] | None: ...
    def count_codes(self, packed: Packed) -> NDArray[np.int64]: ...
    def invert(self, matrix: NDArray[np.int64], prime: int) -> NDArray[np.int64]: ...
    def recombine(
        self, residues: Sequence[Residues], primes: Sequence[int], low: int, out: Entries
    ) -> None: ...
    def reduce(self, residues: Residues, modulus: int, prime: int) -> Residues: ...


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
name, product, sum_terms, count_codes = _chosen.name, _chosen.product, _chosen.sum_terms, _chosen.count_codes
weighted_product, product_of_runs, reorder = (
    _chosen.weighted_product,
    _chosen.product_of_runs,
    _chosen.reorder,
)
signed, reaching = _chosen.signed, _chosen.reaching
invert, combine, recombine, reduce = _chosen.invert, _chosen.combine, _chosen.recombine, _chosen.reduce
