"""The way that lost: PC-Relate as two products of rounded bytes, beside kinmul's screen, on one tile.

    python -m experiments.pc_relate.two_products

It needs gcc and AVX-512 VNNI. The bytes get every advantage: their time leaves out making the factors, laying
them out, the code's parity and Freivalds' test. journal/pc-relate.md has the figures.
"""

import ctypes
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.pc_relate import Admixed
from experiments.pc_relate import reference
from kinmul.analyses import pc_relate_screen as screen
from kinmul.analyses.interface import ExactTile
from kinmul.analyses.steps.ancestry import Ancestry
from kinmul.analyses.steps.ancestry_model import designs
from kinmul.arithmetic.coding.encode import raw_product
from kinmul.arithmetic.kernel.operand import CENTRED, Stop
from kinmul.arithmetic.thin.residuals import Samples
from kinmul.data.packing import unpack
from tests.steps.local import run_packed

SIDE, MARKERS, MINIMUM = 1024, 60_416, 0.0442
SCALES = 63.5, 127  # of a residual, which is under 2, and of a deviation, which is at most 1


def timed(name, work):
    seconds = []
    for _ in range(3):
        began, result = time.thread_time(), work()
        seconds.append(time.thread_time() - began)
    print(f"{name}: {1000 * min(seconds):.0f} ms")
    return result


def by_bytes(factors):
    """The kinships, and a bound on their error that holds for any factors of these sizes."""
    with tempfile.TemporaryDirectory() as folder:
        flags = "-O3", "-mavx512vnni", "-mavx512bw", "-shared", "-fPIC"
        subprocess.run(["gcc", *flags, Path(__file__).with_suffix(".c"), "-o", f"{folder}/a.so"], check=True)
        multiply = ctypes.CDLL(f"{folder}/a.so").multiply
    sums, errors = [], []
    for factor, scale in zip(factors, SCALES, strict=True):
        rounded = np.rint(factor * scale).astype(np.int8)
        left, right = (
            side.reshape(-1, rows, MARKERS // 512, 128, 4).transpose(2, 0, 3, 1, 4).copy()
            for side, rows in ((rounded[:SIDE], 4), (rounded[SIDE:].view(np.uint8) ^ 128, 64))
        )

        def product(left=left, right=right):
            out = np.zeros((SIDE, SIDE), np.int32)
            multiply(*(ctypes.c_void_p(each.ctypes.data) for each in (left, right, out)), SIDE, len(left))
            return out

        sums.append((timed("a product of bytes", product) - 128 * rounded[:SIDE].sum(1)[:, None]) / scale**2)
        sizes = np.abs(factor).sum(axis=1) / (2 * scale)
        errors.append(sizes[:SIDE, None] + sizes[SIDE:])
    return sums[0] / sums[1], (errors[0] + np.abs(sums[0] / sums[1]) * errors[1]) / sums[1]


def main():
    people = np.arange(2 * SIDE).reshape(-1, 2).T.ravel()  # so that some relatives lie on different sides
    rows = Admixed(MARKERS, missing=0.01).packed(people)
    model = run_packed(Ancestry(), rows, MARKERS)
    own, slabs = designs(model.by_sample[:, :3]), screen.prepare(model.by_marker.T[:3])
    both, gram = Samples(list(rows), own, slabs), screen.gram(slabs)
    bands = [Samples(list(rows[top:][:SIDE]), own[top:][:SIDE], slabs) for top in (0, SIDE)]

    product = timed(
        "the plain product", lambda: raw_product([rows[:SIDE]], [rows[SIDE:]], (CENTRED,) * 2, MARKERS)
    )
    profiles = timed(
        "two bands' profiles, which are kept", lambda: [screen.profiles(b, gram, MINIMUM) for b in bands]
    )
    tile = ExactTile([product], range(SIDE), range(SIDE, 2 * SIDE), MARKERS)
    pairs = timed("the screen", lambda: screen.survivors(tile, profiles, diagonal=False)) + np.array(
        [0, SIDE]
    )
    needed, places = np.unique(pairs, return_inverse=True)
    few = Samples(list(rows[needed]), own[needed], slabs)
    timed(f"the sums of {len(pairs)} pairs", lambda: few.products(places, Stop()))
    everybody = np.argwhere(np.ones((SIDE, SIDE))) + np.array([0, SIDE])
    timed("the second screen", lambda: screen.second_screen(both, everybody, MINIMUM, Stop()))
    above, below = timed("the sums of all pairs", lambda: both.products(everybody, Stop())).T

    rough, bound = by_bytes(both.factors(0, len(slabs)))
    calls = unpack(rows, MARKERS)
    residuals, deviations = reference.factors(np.where(calls == 3, np.nan, calls), own[:, 1:], slice(None))
    exact = reference.kinship(residuals, deviations)[:SIDE, SIDE:]
    print(f"the bytes err by up to {np.abs(rough - exact).max():.1e}, and their bound is {bound.max():.1e}")
    errors = np.abs(above / below - exact.ravel())
    print(f"kinmul's sums err by up to {errors.max():.1e}, and by a median of {np.median(errors):.1e}")


if __name__ == "__main__":
    main()
