"""Components that are weak, or close to the next, without a cluster."""

import numpy as np
import pytest

from kinmul.analyses.steps.interface import NoAnswer
from kinmul.analyses.steps.pca import MOST_RESIDUAL
from kinmul.client.verify import recheck_pca
from tests.steps.local import Pca, exact_components, populations, run, sine, standardised
from tests.steps.test_kept_matrix import Kept


def awkward(seed):
    """A small cohort, mostly of nearly identical lines, and a number of components."""
    rng = np.random.default_rng(seed)
    samples, markers = rng.integers(20, 160), rng.integers(300, 3000)
    calls = populations(samples, markers, seed=seed)
    if seed % 3:
        lines = rng.choice(np.array([0, 2], np.uint8), (3, markers))[rng.integers(3, size=samples)]
        calls = np.where(rng.random(calls.shape) < 10 ** rng.uniform(-3.3, -1), calls, lines)
    calls[rng.random(calls.shape) < 10 ** rng.uniform(-3, -1)] = 3
    if seed % 4 == 0:
        calls[: samples // 2, : markers // 20] = 3
    return calls, int(rng.integers(1, 11))


@pytest.mark.parametrize("seed", [*range(12), 98, 304, 823])  # the last three are the worst of 1,200
def test_no_answer_errs_by_more_than_is_promised(seed):
    calls, count = awkward(seed)
    for kind in Pca, Kept:
        try:
            found = run(kind(components=count).as_planned(has_missing=True), calls)
        except NoAnswer as failure:
            assert kind is Kept and "cannot part it from the next" in str(failure)
        else:
            assert sine(found.by_sample[:, 1:], exact_components(calls, count)[1]) < 1e-4


def test_a_job_fails_for_its_residual_where_even_the_exact_component_has_it_in_float32():
    rng, lines = (
        np.random.default_rng(0),
        np.array([[0, 0, 2, 2, 0, 2], [0, 2, 0, 2, 2, 0], [2, 0, 0, 0, 2, 2]], "u1"),
    )
    calls = lines.repeat(300, axis=1)[rng.integers(3, size=300)]
    calls[rng.random(calls.shape) < 3e-4] = 1
    with pytest.raises(NoAnswer, match="Its rounding to float32 counts"):
        run(Pca(), calls)
    (values, vectors), z = exact_components(calls, 10), standardised(calls)
    rounded = vectors.astype(np.float32)
    assert (
        np.linalg.norm(z @ (z.T @ rounded) / calls.shape[1] / values - rounded, axis=0).max() > MOST_RESIDUAL
    )


@pytest.mark.parametrize("size", [4, 3000])
@pytest.mark.parametrize("omitted", [False, True])
def test_verify_finds_an_omitted_component_that_is_barely_above_the_last(size, omitted):
    values = np.r_[50, 1.001, 1, np.linspace(0.999, 0, size - 3)]
    known = np.eye(size, 3)[:, [0, 2] if omitted else [0, 1, 2]]
    *_, (largest, _) = recheck_pca.largest_beside(known, lambda vectors: values[:, None] * vectors, 1.0001)
    assert (largest >= 1.0001) == omitted
