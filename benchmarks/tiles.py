"""One core's time for a tile, preparation included, beside another commit's. Every answer is compared.

    taskset -c 3 python benchmarks/tiles.py OTHER/.venv/bin/python [word ...]

The two take turns, so that a busy machine slows both alike. The words choose the cases whose names hold one,
and KINMUL_KERNEL the path. A tile of the sparse matrix is timed with nothing kept from the job's other tiles.
"""

import hashlib
import importlib
import importlib.util
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from functools import cache, partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

MARKERS, PRIME, CUTOFF, TURNS = 60_000, 2**31 - 1, 0.05, 9
Work = Callable[[], NDArray[Any]]


def module(name: str, formerly: str) -> Any:
    return importlib.import_module(
        f"kinmul.{name if importlib.util.find_spec('kinmul.analyses') else formerly}"
    )


@cache
def block(values: str, missing: float, rows: int, seed: int) -> tuple[NDArray[np.uint8], NDArray[np.int64]]:
    """Packed rows, and each marker's counts. All blocks have the same first ten people."""
    rng = np.random.default_rng(0)
    frequency = rng.uniform(0.05, 0.95, MARKERS) if values == "common" else 0.01 * 50 ** rng.random(MARKERS)
    codes, limits = np.empty((rows, MARKERS), np.uint8), (frequency * 65536).astype(np.uint16)
    for number, row in enumerate(codes):
        draws = np.random.default_rng([seed * (number >= 10), number]).integers(
            65536, size=(3, MARKERS), dtype="u2"
        )
        row[:] = np.where(draws[2] < missing * 65536, 3, (draws[:2] < limits).sum(axis=0, dtype=np.uint8))
    counts = np.stack([(codes == code).sum(axis=0) for code in range(4)], axis=1)
    return codes.reshape(rows, -1, 4) @ np.array([1, 4, 16, 64], np.uint8), counts


def product(values: str, shape: tuple[int, int], weights: tuple[list[int], ...] = ([1], [1])) -> Work:
    kernel = module("arithmetic.kernel", "kernel")
    shares = [
        kernel.Share([[block(values, 0, rows, 2 * side + n)[0]] for n in range(len(each))], each)
        for side, (rows, each) in enumerate(zip(shape, weights, strict=True))
    ]
    return partial(kernel.product, *shares, MARKERS, PRIME)


def sparse_matrix(values: str, missing: float) -> Work:
    kernel, grm = module("arithmetic.kernel", "kernel"), module("analyses.grm", "reducers.grm")
    (a, first), (b, second) = (block(values, missing, 1024, seed) for seed in (0, 2))
    reducer, counts = grm.GrmReducer(CUTOFF), first + second
    rounding = module("analyses.terms", "reducers.terms").choose_rounding(reducer.terms(counts), "")
    tile = partial(
        grm.ExactTile, rows=range(1024), columns=range(1024, 2048), markers=MARKERS, rounding=rounding
    )

    def shares(coding: tuple[int, ...]) -> list[object]:
        return [kernel.Share([[rows]], [1], coding) for rows in (a, b)]

    def whole() -> Any:
        sums = [kernel.sum_terms([a], [[b]], [limb]) for limb in rounding.limbs(reducer.terms(counts))]
        sums += [kernel.product(*shares((1, 1, 1, 0)), MARKERS, PRIME)] if missing else []
        return reducer.reduce(tile(sums))

    def screened() -> Any:
        steps, screen, stop = grm.grm_screen, reducer.screen(counts), kernel.Stop()
        sums = [kernel.weighted_product(*shares((-1, 0, 1, 0)), steps.weights(screen))]
        pairs = steps.survivors(tile(sums), [steps.sample_margins(screen, [rows]) for rows in (a, b)])
        return reducer.reduce(
            tile(sums, recounted=np.hstack([pairs, steps.recount(screen, [a], [b], pairs, stop)]))
        )

    return screened if hasattr(grm, "grm_screen") else whole


def dense_matrix(values: str, missing: float) -> Work:
    kernel, grm = module("arithmetic.kernel", "kernel"), module("analyses.grm", "reducers.grm")
    (a, first), (b, second) = (block(values, missing, 1024, seed) for seed in (0, 2))
    terms = grm.GrmReducer().terms(first + second)
    limbs = module("analyses.terms", "reducers.terms").choose_rounding(terms, "").limbs(terms)
    return partial(kernel.sum_terms, [a], [[b]], limbs[:1])


def kinship(values: str) -> Work:
    """At 0.0442, with 1% missing. A worker counts a band's codes once for all its tiles."""
    kernel, king = module("arithmetic.kernel", "kernel"), module("analyses.kinship", "reducers.kinship")
    encode, reducer = module("arithmetic.coding.encode", "coding.encode"), king.KinshipReducer(0.0442)
    a, b = (block(values, 0.01, 1024, seed)[0] for seed in (0, 2))
    counts, screened = [kernel.count_codes(rows) for rows in (a, b)], hasattr(reducer, "screens")
    tile = partial(king.ExactTile, rows=range(1024), columns=range(1024), markers=MARKERS, counts=counts)

    def work() -> Any:
        codings = reducer.codings(has_missing=True)[: 1 if screened else None]
        sums = [encode.raw_product([a], [b], each, MARKERS) for each in codings]
        if not screened:
            return reducer.reduce(tile(sums))
        pairs = module("analyses.screen", "").survivors(tile(sums), 0.0442, has_missing=True, within=False)
        found = module("arithmetic.kernel.pairs", "").count_pairs([a], [b], pairs, MARKERS, kernel.Stop())
        return reducer.reduce(tile(sums, recounted=np.hstack([pairs, found])))

    return work


CASES: dict[str, Callable[[], Work]] = {}
for kind in ("common", "rare"):
    for sides in (1024, 1024), (2048, 2048), (512, 512), (256, 256), (128, 256), (104, 2048), (8, 2048):
        CASES[f"{kind}: raw {sides[0]} x {sides[1]}"] = partial(product, kind, sides)
    CASES[f"{kind}: spare"] = partial(product, kind, (1024, 1024), ([1, PRIME - 1], [1, 1]))
    CASES[f"{kind}: kinship"] = partial(kinship, kind)
    for share in (0, 0.01):
        CASES[f"{kind}: dense matrix, {share:.0%} missing"] = partial(dense_matrix, kind, share)
        CASES[f"{kind}: sparse matrix, {share:.0%} missing"] = partial(sparse_matrix, kind, share)


def serve() -> None:
    prepared = cache(lambda name: CASES[name]())
    for line in sys.stdin:
        work, start = prepared(line.strip()), time.thread_time()
        answer = work()
        print(time.thread_time() - start, hashlib.sha256(answer.tobytes()).hexdigest(), flush=True)


def race(other: str, *words: str) -> None:
    sides = [
        subprocess.Popen(
            [python, "-B", __file__, "--serve"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        for python in (other, sys.executable)
    ]

    def ask(side: subprocess.Popen[str], name: str) -> list[str]:
        assert side.stdout
        print(name, file=side.stdin, flush=True)
        return str(side.stdout.readline()).split()

    print(f"{'median CPU milliseconds':40}{'other':>8}{'this':>8}{'ratio':>7}")
    for name in (name for name in CASES if any(word in name for word in words or [""])):
        turns = [[ask(side, name) for side in sides] for _ in range(TURNS + 1)][1:]
        if len({digest for turn in turns for _, digest in turn}) > 1:
            sys.exit(f"{name}: the answers differ")
        old, new = (statistics.median(1000 * float(turn[n][0]) for turn in turns) for n in (0, 1))
        print(f"{name:40}{old:8.1f}{new:8.1f}{old / new:7.2f}", flush=True)


if __name__ == "__main__":
    if sys.argv[1:] == ["--serve"]:
        serve()
    else:
        race(*sys.argv[1:] or sys.exit(__doc__))
