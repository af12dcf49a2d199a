"""The kernel's rates on one core, each in turns with a yardstick, so that a busy machine slows both alike.

    python -m benchmarks.kernel [--mkl path/to/libmkl_rt.so.3] [word ...]

The yardstick is MKL's int8 product (`pip install mkl`) of bytes that are already unpacked, or without
MKL numpy's float32 product. The words choose the cases whose names hold one. KINMUL_KERNEL picks the path;
to hold MKL to AVX2 as well, set MKL_ENABLE_INSTRUCTIONS=AVX2.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = os.environ["MKL_NUM_THREADS"] = "1"  # before numpy starts its threads

import argparse
import ctypes
import statistics
import time
from collections.abc import Callable, Iterator
from functools import cache, partial

import numpy as np

from kinmul import kernel
from kinmul.kernel import Packed, Share
from kinmul.kernel.operand import CENTRED, DOSAGE, Lens

LARGEST_PRIME = (1 << 31) - 1
TURNS = 5
Job = tuple[Callable[[], object], float]  # what to time, and the work in it
rng = np.random.default_rng(0)


@cache
def population(markers: int, uniform: bool) -> Packed:
    """512 samples, with minor allele frequencies log-uniform from 0.01 to 0.5 or with uniform values."""
    frequencies = 0.01 * 50 ** rng.random(markers)
    codes = rng.integers(0, 3, (512, markers)) if uniform else rng.binomial(2, frequencies, (512, markers))
    return (codes.reshape(512, -1, 4) @ [1, 4, 16, 64]).astype(np.uint8)


def genotypes(rows: int, markers: int, uniform: bool = False) -> Packed:
    """Samples repeat, which saves drawing them and gains the kernel nothing: each is a copy of its own."""
    return population(markers, uniform)[(rng.integers(512) + np.arange(rows)) % 512]


def share(rows: int, markers: int, blocks: int, prime: int, lens: Lens, uniform: bool) -> Share:
    weights = rng.integers(2, prime, blocks).tolist() if blocks > 1 else [1]
    return Share([[genotypes(rows, markers, uniform)] for _ in weights], weights, lens)


def product(
    shape: tuple[int, int, int],
    blocks: tuple[int, int],
    prime: int,
    lens: Lens = DOSAGE,
    uniform: bool = False,
) -> Job:
    left, right = (
        share(rows, shape[2], n, prime, lens, uniform) for rows, n in zip(shape, blocks, strict=False)
    )
    return partial(kernel.product, left, right, shape[2], prime), float(np.prod(shape))


def encoding(blocks: int, prime: int) -> Job:
    """A product with a single row, so that encoding is nearly all of it. The work is in genotypes."""
    rows = round(24_000 / blocks / 32) * 32
    run, work = product((rows, 1, 60_000), (blocks, 1), prime)
    return run, work * blocks


def sketch(rows: int) -> Job:
    weights = rng.integers(0, 256, (10, rows), np.uint8)
    return partial(kernel.sketch, [genotypes(rows, 60_000)], DOSAGE, weights, 60_000), rows * 60_000


def combine(outputs: int, inputs: int, prime: int) -> Job:
    """The work is in entries read."""
    pieces = rng.integers(0, prime, (inputs, (1 << 23) // inputs), kernel.residue_type(prime))
    return partial(
        kernel.combine, rng.integers(0, prime, (outputs, inputs)), list(pieces), prime
    ), pieces.size


def count_codes() -> Job:
    return partial(kernel.count_codes, genotypes(4096, 60_000)), 4096 * 60_000


def float32(shape: tuple[int, int, int]) -> Job:
    a, b = (rng.integers(0, 3, (rows, shape[2]), np.uint8).astype(np.float32) for rows in shape[:2])
    return lambda: a @ b.T, float(np.prod(shape))


def mkl(path: str, dtype: type, shape: tuple[int, int, int]) -> Job:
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


def cases(mkl_path: str | None) -> Iterator[tuple[str, Callable[[], Job], tuple[int, int, int]]]:
    """Each case's name, its maker, and the shape of the yardstick that it runs beside."""
    usual = (1000, 1000, 60_000)
    shapes = [(2000, 2000), (4000, 500), (1000, 1000), (100, 4000), (1000, 77), (128, 128)]
    for shape in [(*rows, 60_000) for rows in shapes] + [(2000, 2000, 2000), (1000, 1000, 200_000)]:
        yield f"raw x raw {shape}", partial(product, shape, (1, 1), LARGEST_PRIME), shape
    for shape in [(2000, 2000, 60_000), (1000, 77, 60_000), (128, 128, 60_000)]:
        yield (
            f"raw x raw {shape}, uniform",
            partial(product, shape, (1, 1), LARGEST_PRIME, uniform=True),
            shape,
        )
    yield "raw x 2 blocks", partial(product, usual, (1, 2), LARGEST_PRIME), usual
    yield "raw x raw, signed", partial(product, usual, (1, 1), LARGEST_PRIME, CENTRED), usual
    for shape, blocks in [((2000, 1000, 60_000), 13), ((2000, 100, 60_000), 256)]:
        for prime in (251, 65521):
            yield (
                f"raw x {blocks} blocks {shape} mod {prime}",
                partial(product, shape, (1, blocks), prime),
                shape,
            )
    for blocks in (2, 4, 16):
        for prime in (251, 1021, 65521):
            yield (
                f"{blocks} x {blocks} blocks mod {prime}",
                partial(product, usual, (blocks,) * 2, prime),
                usual,
            )
    for blocks in (16, 64, 500):
        for prime in (251, 65521):
            yield f"encode {blocks} blocks mod {prime}", partial(encoding, blocks, prime), (500, 500, 8000)
    for rows in (128, 1024, 4096):
        yield f"sketch {rows} rows", partial(sketch, rows), (500, 500, 8000)
    for outputs, inputs in [(1, 13), (12, 12), (16, 256), (256, 256)]:
        for prime in (251, 65521):
            name = f"combine {outputs} from {inputs} mod {prime}"
            yield name, partial(combine, outputs, inputs, prime), (500, 500, 8000)
    yield "count codes", count_codes, (500, 500, 8000)
    yield "numpy float32", partial(float32, usual), usual
    if mkl_path:
        yield "MKL int16", partial(mkl, mkl_path, np.int16, usual), usual


def rate(job: Job) -> float:
    run, work = job
    start, runs = time.thread_time(), 0
    while time.thread_time() - start < 0.05:
        run()
        runs += 1
    return work * runs / (time.thread_time() - start) / 1e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--mkl")
    parser.add_argument("words", nargs="*", default=[""])
    options = parser.parse_args()
    yardstick = partial(mkl, options.mkl, np.int8) if options.mkl else float32
    print(f"{kernel.name():48} {'G/s':>7} {'MKL int8' if options.mkl else 'float32':>9}  ratio  worst")
    for name, make, shape in cases(options.mkl):
        if any(word in name for word in options.words):
            jobs = make(), yardstick(shape)
            turns = [(rate(jobs[0]), rate(jobs[1])) for _ in range(TURNS + 1)][1:]
            own, other = (statistics.median(rates) for rates in zip(*turns, strict=True))
            ratios = [a / b for a, b in turns]
            print(
                f"{name:48} {own:7.1f} {other:9.1f} {statistics.median(ratios):6.2f} {min(ratios):6.2f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
