"""Routes that take long lists work on the longest that the manual allows, with random contents."""

import numpy as np
import pytest

from kinmul.arithmetic.thin.step import MOST_TERMS
from kinmul.data import chunks
from kinmul.protocol import models, numbers
from kinmul.protocol.numbers import MOST_MARKERS
from tests.api.caller import Caller, packed_chunks
from tests.cluster import running

MOST_SAMPLES = 16_000_000
SHAPES = {"widest": (3, MOST_MARKERS), "tallest": (MOST_SAMPLES, 4)}


@pytest.fixture(scope="module")
def cluster():
    with running(workers=4, settings={"worker.memory_bytes": 8 << 30}) as started:  # for the largest PCA
        yield started


def calls(shape):
    return np.random.default_rng(0).integers(0, 3, shape, np.int8)


def half_of(count):
    return np.flatnonzero(np.random.default_rng(1).integers(0, 2, count, np.int8))


@pytest.fixture(scope="module", params=SHAPES)
def stored(request, cluster):
    matrix = calls(SHAPES[request.param])
    return Caller(cluster), cluster.connect().upload(matrix).id, matrix


def test_counts(stored):
    ann, cohort, matrix = stored
    rows = half_of(len(matrix))
    told = ann.ask("POST", f"/cohorts/{cohort}/counts", rows=numbers.to_text(rows))
    counts = np.concatenate([(matrix[rows] == copies).sum(0) for copies in range(4)])
    assert np.array_equal(numbers.from_text(told["counts"], len(counts)), counts)


def test_tallies(stored):
    ann, cohort, matrix = stored
    draw, markers = np.random.default_rng(2), matrix.shape[1]
    rows = np.sort(draw.choice(len(matrix), min(len(matrix), models.MAX_TALLIED), replace=False))
    weights = [draw.integers(-1, 1 << 30, markers), *[np.full(markers, -1)] * 2]
    body = {"rows": numbers.to_text(rows), "weights": list(map(numbers.to_text, weights))}
    told = ann.ask("POST", f"/cohorts/{cohort}/tallies", **body)
    hets = np.concatenate([((matrix[rows] == 1) & (each >= 0)).sum(1) for each in weights])
    assert np.array_equal(numbers.from_text(told["heterozygous"], len(hets)), hets)


def test_a_derivation_and_the_requests_about_its_chunks(stored):
    ann, cohort, matrix = stored
    markers = matrix.shape[1]
    rows = half_of(len(matrix))[: models.MAX_BATCH * chunks.chunk_rows(markers)]
    columns, swapped = np.random.default_rng(3).permutation(markers), half_of(markers)
    upload = ann.ask("POST", "/uploads", key=cohort, samples=len(rows), markers=markers, parent=cohort)
    path, chosen = f"/uploads/{upload['id']}", matrix[rows][:, columns]
    chosen[:, swapped] = 2 - chosen[:, swapped]
    lists = {"rows": rows, "columns": columns, "swapped": swapped}
    body = {name: numbers.to_text(each) for name, each in lists.items()}
    digests = ann.ask("POST", f"{path}/derive", first_chunk=0, **body)["digests"]
    assert digests == list(map(chunks.digest, packed_chunks(chosen)))
    assert len(ann.ask("POST", f"{path}/urls", chunks=list(range(len(digests))))["urls"]) == len(digests)
    ann.ask(
        "POST", f"{path}/arrived", chunks=[{"chunk": n, "digest": each} for n, each in enumerate(digests)]
    )
    assert ann.ask("POST", f"{path}/complete", digests=digests)["samples"] == len(rows)


def test_a_training_set(cluster, admin):
    cohort = cluster.connect().upload(calls((MOST_TERMS, 8))).id
    body = {"a": cohort, "reducer": "pca", "pcs": 1, "train": numbers.to_text(half_of(MOST_TERMS))}
    assert admin.ask("POST", "/plans", **body)["shape"][0] == MOST_TERMS
