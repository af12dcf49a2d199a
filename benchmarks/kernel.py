"""The kernel's rates on one core, each in turns with a baseline, so that a busy machine slows both alike.

    python -m benchmarks.kernel [--values rare|common] [--mkl path/to/libmkl_rt.so.3] [word ...]

The baseline is MKL's int8 product (`pip install mkl`) of bytes that are already unpacked, or without
MKL numpy's float32 product. A spare runs beside the raw product of its shape, so its ratio says how many
times as long it takes. Both kinds of data are run unless --values names one.

The words choose the cases whose names hold one. KINMUL_KERNEL picks the path,
and KINMUL_CHECK that of the sketches; to hold MKL to AVX2 as well, set MKL_ENABLE_INSTRUCTIONS=AVX2.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = os.environ["MKL_NUM_THREADS"] = "1"  # before numpy starts its threads

import argparse
import ctypes
import statistics
import time
from collections.abc import Callable, Iterator
from functools import cache, partial
from typing import get_args

import numpy as np

from benchmarks.cohorts import FOUNDERS, Population, Values, founders
from kinmul.arithmetic import kernel
from kinmul.arithmetic.coding.grid import Weights, spare_weights
from kinmul.arithmetic.kernel import Packed, Share
from kinmul.arithmetic.kernel.operand import CENTRED, DOSAGE, GenotypeCoding
from kinmul.check.codings import ALLELES
from kinmul.check.sums import Sums

LARGEST_PRIME = (1 << 31) - 1
TURNS = 5
Job = tuple[Callable[[], object], float]  # what to time, and the work in it
Shape = tuple[int, int, int]  # rows, rows and markers
Case = tuple[str, Callable[[], Job], Callable[[], Job]]  # a name, its maker, and that of its baseline
rng = np.random.default_rng(0)


@cache
def population(markers: int, values: Values) -> Packed:
    codes = founders(Population(markers, values)).view(np.uint8)
    return codes.reshape(FOUNDERS, -1, 4) @ np.array([1, 4, 16, 64], np.uint8)


def genotypes(rows: int, markers: int, values: Values, block: int = 0) -> Packed:
    """Samples repeat, which saves drawing them and gains the kernel nothing: each is a copy of its own.

    But blocks begin at different samples, since the difference of equal blocks would cost nothing.
    """
    return population(markers, values)[(101 * block + np.arange(rows)) % FOUNDERS]


def weighted(
    values: Values, shape: Shape, weights: Weights, prime: int, coding: GenotypeCoding = DOSAGE
) -> Job:
    left, right = (
        Share(
            [[genotypes(rows, shape[2], values, n)] for n in range(len(side))],
            [w % prime for w in side],
            coding,
        )
        for rows, side in zip(shape, weights, strict=False)
    )
    return partial(kernel.product, left, right, shape[2], prime), float(np.prod(shape))


def product(
    values: Values, shape: Shape, blocks: tuple[int, int], prime: int, coding: GenotypeCoding = DOSAGE
) -> Job:
    u, v = (tuple(rng.integers(2, prime, count).tolist()) if count > 1 else (1,) for count in blocks)
    return weighted(values, shape, (u, v), prime, coding)


def encoding(values: Values, blocks: int, prime: int) -> Job:
    """A product with a single row, so that encoding is nearly all of it. The work is in genotypes."""
    rows = round(24_000 / blocks / 32) * 32
    run, work = product(values, (rows, 1, 60_000), (blocks, 1), prime)
    return run, work * blocks


def sketch(values: Values, rows: int) -> Job:
    weights = rng.integers(0, 256, (10, rows), np.uint8)
    packed = genotypes(rows, 60_000, values)
    return lambda: Sums(weights, ALLELES, 60_000).add(0, [packed]), rows * 60_000


def combine(outputs: int, inputs: int, prime: int) -> Job:
    """The work is in entries read."""
    pieces = rng.integers(0, prime, (inputs, (1 << 23) // inputs), kernel.residue_type(prime))
    return partial(
        kernel.combine, rng.integers(0, prime, (outputs, inputs)), list(pieces), prime
    ), pieces.size


def count_codes(values: Values) -> Job:
    return partial(kernel.count_codes, genotypes(4096, 60_000, values)), 4096 * 60_000


def float32(shape: Shape) -> Job:
    a, b = (rng.integers(0, 3, (rows, shape[2]), np.uint8).astype(np.float32) for rows in shape[:2])
    return lambda: a @ b.T, float(np.prod(shape))


def mkl(path: str, dtype: type, shape: Shape) -> Job:
    gemm = getattr(ctypes.CDLL(path), "cblas_gemm_s8u8s32" if dtype is np.int8 else "cblas_gemm_s16s16s32")
    m, n, k = shape
    arrays = [rng.integers(0, 3, (m, k), dtype), rng.integers(0, 3, (n, k), dtype)]
    arrays += [np.empty((m, n), np.int32), np.zeros(1, np.int32)]
    row_major, as_it_is, transposed, one_offset = 101, 111, 112, 173

    def run() -> None:
        a, b, c, offset = (ctypes.c_void_p(array.ctypes.data) for array in arrays)
        one, zero = ctypes.c_float(1), ctypes.c_float(0)
        gemm(row_major, as_it_is, transposed, one_offset, m, n, k, one, a, k, 0, b, k, 0, zero, c, n, offset)

    return run, float(np.prod(shape))


def cases(values: Values, mkl_path: str | None) -> Iterator[Case]:
    def beside(shape: Shape = (500, 500, 8000)) -> Callable[[], Job]:
        return partial(mkl, mkl_path, np.int8, shape) if mkl_path else partial(float32, shape)

    def raw(shape: Shape, coding: GenotypeCoding = DOSAGE) -> Callable[[], Job]:
        return partial(product, values, shape, (1, 1), LARGEST_PRIME, coding)

    usual = (1000, 1000, 60_000)
    shapes = [
        (2048, 2048),
        (4000, 500),
        (1000, 1000),
        (512, 512),
        (256, 256),
        (100, 4000),
        (1000, 77),
        (128, 128),
    ]
    for shape in [(*rows, 60_000) for rows in shapes] + [(2000, 2000, 2000), (1000, 1000, 200_000)]:
        yield f"raw x raw {shape}", raw(shape), beside(shape)
    yield "raw x raw, signed", raw(usual, CENTRED), beside(usual)
    spares = [(2, 2, spare, side) for side in (256, 512, 1024, 2048) for spare in (0, 1)]
    spares += [
        (*code, 1024)
        for code in [(1, 2, 0), (1, 2, 1), (2, 2, 2), (3, 3, 0), (4, 4, 0), (4, 4, 3), (4, 5, 3)]
    ]
    for p, q, spare, side in spares:
        shape, weights = (side, side, 30_000 if p > 3 else 60_000), spare_weights(p, q)[spare]
        name = f"raw beside spare {spare} of {p} x {q}, {side}²"
        yield name, raw(shape), partial(weighted, values, shape, weights, LARGEST_PRIME)
    for shape, blocks in [((2000, 1000, 60_000), 13), ((2000, 100, 60_000), 256)]:
        for prime in (251, 65521):
            name = f"raw x {blocks} blocks {shape} mod {prime}"
            yield name, partial(product, values, shape, (1, blocks), prime), beside(shape)
    for blocks in (2, 4, 16):
        for prime in (251, 1021, 65521):
            name = f"{blocks} x {blocks} blocks mod {prime}"
            yield name, partial(product, values, usual, (blocks,) * 2, prime), beside(usual)
    for blocks in (16, 64, 500):
        for prime in (251, 65521):
            yield f"encode {blocks} blocks mod {prime}", partial(encoding, values, blocks, prime), beside()
    for rows in (128, 1024, 4096):
        yield f"sketch {rows} rows", partial(sketch, values, rows), beside()
    for outputs, inputs in [(1, 13), (12, 12), (16, 256), (256, 256)]:
        for prime in (251, 65521):
            name = f"combine {outputs} from {inputs} mod {prime}"
            yield name, partial(combine, outputs, inputs, prime), beside()
    yield "count codes", partial(count_codes, values), beside()
    yield "numpy float32", partial(float32, usual), beside(usual)
    if mkl_path:
        yield "MKL int16", partial(mkl, mkl_path, np.int16, usual), beside(usual)


def rate(job: Job) -> float:
    run, work = job
    start, runs = time.thread_time(), 0
    while time.thread_time() - start < 0.05:
        run()
        runs += 1
    return work * runs / (time.thread_time() - start) / 1e9


def race(job: Job, baseline: Job) -> str:
    turns = [(rate(job), rate(baseline)) for _ in range(TURNS + 1)][1:]
    own, other = (statistics.median(rates) for rates in zip(*turns, strict=True))
    ratios = [a / b for a, b in turns]
    return f"{own:7.1f} {other:9.1f} {statistics.median(ratios):6.2f} {min(ratios):6.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--values", choices=get_args(Values))
    parser.add_argument("--mkl")
    parser.add_argument("words", nargs="*", default=[""])
    options = parser.parse_args()
    for values in [options.values] if options.values else get_args(Values):
        title = f"{kernel.name()}, {values} data, beside {'MKL int8' if options.mkl else 'float32'}"
        print(f"{title:48} {'G/s':>7} {'beside':>9}  ratio  least")
        for name, *makers in cases(values, options.mkl):
            if any(word in name for word in options.words):
                print(f"{name:48} {race(*(make() for make in makers))}", flush=True)


if __name__ == "__main__":
    main()
