"""Runs an analysis in one process on the real kernel, and makes cohorts and references for it."""

from collections import deque
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np

from kinmul.analyses.steps import pair_counts, pca
from kinmul.analyses.steps.interface import NOTHING, Begin, Collect, Genotypes, MatrixStep, Read
from kinmul.arithmetic.thin import symmetric
from kinmul.arithmetic.thin.share import Shape, Share
from kinmul.arithmetic.thin.step import CODINGS
from kinmul.data.packing import count_missing, pack

Pca = partial(pca.Pca, version=pca.VERSION)


class Product:
    """The share of one point."""

    def __init__(self, packed, shape, weights, planes=tuple(CODINGS), missing_share=0.0, threads=1):
        self.shape, self.pool = shape, ThreadPoolExecutor(threads)
        self.parts = [Share(shape, weights, each, planes, missing_share) for each in shape.parts(threads)]

        def fill(part):
            for first in range(0, len(packed), 96):
                part.add(first, packed[first : first + 96])
            part.finish()

        list(self.pool.map(fill, self.parts))

    def __call__(self, planes, thin):
        stacked = 1 if self.shape.over == "markers" else len(planes)
        sums = np.zeros((stacked, thin.shape[1], self.shape.block), np.int64)
        list(self.pool.map(lambda part: part.multiply(planes, thin, sums), self.parts))
        return sums


def run(analysis, calls, numbers=None):
    return run_packed(analysis, pack(calls), calls.shape[1], numbers)


def run_packed(analysis, packed, markers, numbers=None, threads=1):
    missing = count_missing(packed, markers) / len(packed) / markers
    shapes = {over: Shape(over, len(packed), markers, 1) for over in ("markers", "samples")}
    products = {
        over: Product(packed, shape, {0: 1}, missing_share=missing, threads=threads)
        for over, shape in shapes.items()
    }
    begun, matrix = deque(), []

    def obey(order):
        match order:
            case Begin(step):
                begun.append(obey(step))
            case Collect():
                return begun.popleft()
            case Read(samples, some, works):
                rows = packed[samples, some.start // 4 : -(-some.stop // 4)]
                list(products["markers"].pool.map(lambda work: work(rows), works))
            case MatrixStep(samples, frequencies, vectors, scale):
                matrix[:] = matrix or [whole_matrix(packed[samples], frequencies)]
                fours = np.pad(vectors, ((0, -len(vectors) % 4), (0, 0))).reshape(-1, 4, len(samples))
                images = [matrix[0].multiply(slice(None), each, scale) for each in fours]
                return np.vstack(images)[None, : len(vectors)]
            case step:
                return products[step.over](step.planes, step.thin)[:, :, : shapes[step.over].outputs]
        return NOTHING

    steps, sums = analysis.steps(Genotypes(len(packed), markers, missing > 0), numbers), None
    try:
        while True:
            sums = obey(steps.send(sums))
    except StopIteration as end:
        return end.value


def whole_matrix(packed, frequencies):
    [(_, tiles)], terms = symmetric.divide(len(packed), 1), pair_counts.terms_of(frequencies.tobytes())
    part = symmetric.Part(tiles, partial(np.empty, dtype=np.uint8))
    for nth, tile in enumerate(tiles):
        bands = [[packed[band * symmetric.TILE :][: symmetric.TILE]] for band in tile]
        totals = pair_counts.sums(*bands, terms), pair_counts.counts(*bands, len(terms))
        part.put(nth, pair_counts.relationships(*totals))
    return part


def plainly(calls, over, planes, thin):
    values = [np.array(CODINGS[plane], np.int64)[calls] for plane in planes]
    if over == "markers":
        return sum(factors @ each.T for each, factors in zip(values, thin, strict=True))[None]
    return np.stack([thin[0] @ each for each in values])


def populations(samples, markers, groups=3, missing=0.0, seed=0, lowest=0.05):
    """Admixed people, some of whom have ten times the usual share of missing calls."""
    rng = np.random.default_rng(seed)
    base = np.exp(rng.uniform(np.log(lowest), np.log(0.95), markers))
    own = rng.beta(base * 12, (1 - base) * 12, (groups, markers))
    calls = rng.binomial(2, rng.dirichlet([0.2] * groups, samples) @ own * (1 - 1e-12)).astype(np.uint8)
    calls[rng.random(calls.shape) < missing * np.where(rng.random((samples, 1)) < 0.02, 10, 1)] = 3
    return calls


def standardised(calls, trains=slice(None)):
    called = calls < 3
    p = (calls * called)[trains].sum(axis=0) / np.maximum(2 * called[trains].sum(axis=0), 1)
    deviation = np.sqrt(2 * p * (1 - p))
    return np.where(called & (deviation > 0), calls - 2 * p, 0) / np.where(deviation > 0, deviation, 1)


def exact_components(calls, count):
    """Those of the matrix in which each pair is divided by its own number of markers, as plink2 has it."""
    z, called = standardised(calls), (calls < 3).astype(float)
    values, vectors = np.linalg.eigh(z @ z.T / (called @ called.T))
    return values[::-1][:count], vectors[:, ::-1][:, :count]


def sine(one, other):
    """Of the largest angle between the spans of these columns."""
    one, other = (np.linalg.qr(np.asarray(each, float))[0] for each in (one, other))
    return np.linalg.norm(one - other @ (other.T @ one), 2)
