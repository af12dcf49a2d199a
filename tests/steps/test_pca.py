"""Principal components in one process, against a dense reference and against plink2."""

import subprocess
from dataclasses import replace

import msgspec
import numpy as np
import pytest
from blake3 import blake3

from kinmul.analyses.kinds import AnyReducer
from kinmul.analyses.steps import pair_counts
from kinmul.analyses.steps.interface import Answer, NoAnswer, as_codes, from_packed_codes
from kinmul.analyses.steps.pca import Projection
from kinmul.arithmetic.thin import library
from kinmul.data.packing import pack
from tests.cli.test_kinship import europeans, load  # noqa: F401
from tests.genotypes.writers import study, write
from tests.steps.local import Pca, exact_components, populations, run, sine, standardised


@pytest.mark.parametrize(
    ("samples", "markers", "components", "lowest"),
    [
        (2, 50, 1, 0.05),
        (11, 300, 10, 0.05),
        (13, 300, 3, 0.05),
        (299, 900, 40, 0.05),
        (700, 20, 10, 0.05),
        (900, 10, 10, 0.05),
        (1200, 3000, 10, 0.05),
        (1200, 3000, 1, 0.05),
        (1200, 3000, 10, 1e-4),
    ],
)
def test_components_are_those_of_the_dense_matrix(samples, markers, components, lowest):
    calls = populations(samples, markers, lowest=lowest)
    answer, (values, vectors) = run(Pca(components=components), calls), exact_components(calls, components)
    assert sine(answer.by_sample[:, 1:], vectors) < 5e-5
    assert np.allclose(answer.summary[0], [samples, *values], rtol=2e-6)
    assert np.allclose(np.abs((answer.by_sample[:, 1:] * vectors).sum(axis=0)), 1, atol=1e-6)
    assert (answer.by_sample[:, 1:].max(axis=0) >= -answer.by_sample[:, 1:].min(axis=0)).all()


def test_one_sample_with_thousands_of_singletons_does_not_drown_the_others():
    calls = populations(3000, 4000)
    calls[:, :2000] = 0
    calls[np.arange(2000) % 3, np.arange(2000)] = 1
    calls[0, :1000] = 2
    answer = run(Pca(components=6), calls)
    assert sine(answer.by_sample[:, 1:], exact_components(calls, 6)[1]) < 2e-5


@pytest.mark.parametrize(("samples", "markers"), [(14, 4692), (121, 131), (900, 2900)])
def test_inbred_lines_have_their_weak_components_right(samples, markers):
    """Their first eigenvalue is a thousand times the tenth, and many frequencies are nearly 1."""
    rng, stray = np.random.default_rng(0), populations(samples, markers)
    lines = rng.choice(np.array([0, 2], np.uint8), (3, markers))[rng.integers(3, size=samples)]
    calls = np.where(rng.random(stray.shape) < 0.002, stray, lines)
    answer, (values, vectors) = run(Pca(), calls), exact_components(calls, 10)
    assert sine(answer.by_sample[:, 1:], vectors) < 5e-5 and np.allclose(answer.summary[0, 1:], values, 2e-5)
    assert answer.summary[1, 1:].max() <= 1e-4


def test_the_declared_residual_is_the_true_one():
    calls = populations(800, 2000)
    answer, z = run(Pca(), calls), standardised(calls)
    vectors, values = answer.by_sample[:, 1:].astype(float), answer.summary[0, 1:]
    residuals = np.linalg.norm(z @ (z.T @ vectors) / 2000 / values - vectors, axis=0)
    assert np.allclose(answer.summary[1, 1:], residuals, atol=1e-6) and residuals.max() < 1e-5


def assert_as_plink2(data, folder, analysis=None):
    write(data, folder / "a.bed")
    subprocess.run(
        ["plink2", "--bfile", "a", "--pca", "10", "--threads", "2", "--out", "a"], cwd=folder, check=True
    )
    answer = run(analysis or Pca(), data.calls)
    theirs = np.loadtxt(folder / "a.eigenvec", usecols=range(-10, 0))
    assert sine(answer.by_sample[:, 1:], theirs) < 1e-4
    assert np.allclose(answer.summary[0, 1:], np.loadtxt(folder / "a.eigenval"), rtol=1e-4)


@pytest.mark.parametrize("blanked", [0, 0.001, 0.01, 0.1])
def test_real_people_have_plink2s_exact_components(europeans, tmp_path, blanked):  # noqa: F811
    assert_as_plink2(load(europeans, blanked), tmp_path)


@pytest.mark.parametrize("missing", [0, 0.01, 0.05, "two arrays"])
def test_simulated_people_have_plink2s_exact_components(tmp_path, missing):
    calls = populations(700, 4001, missing=0.002 if missing == "two arrays" else missing, lowest=0.005)
    if missing == "two arrays":
        calls[:300, :1500] = calls[300:, -1000:] = 3
    assert_as_plink2(replace(study(*calls.shape), calls=calls), tmp_path)


def test_pairs_are_counted_over_several_slabs_of_markers():
    calls = populations(40, 70_001, missing=0.05)
    assert sine(run(Pca(), calls).by_sample[:, 1:], exact_components(calls, 10)[1]) < 5e-5


def test_more_equal_eigenvalues_than_a_pass_has_vectors_are_all_found():
    """Each of 13 groups has the same people, and 60 alleles of its own."""
    private = np.kron(np.eye(13, dtype=np.uint8), np.full((20, 60), 2, np.uint8))
    calls = np.hstack([private, np.tile(populations(20, 300, groups=1), (13, 1))])
    values, vectors = exact_components(calls, 12)
    assert np.allclose(values, values[0], 1e-12)
    assert sine(run(Pca(components=12), calls).by_sample[:, 1:], vectors) < 5e-5


@pytest.mark.parametrize("missing", [0.01, 0.08])
def test_with_too_many_pairs_to_count_they_are_those_of_the_stated_matrix(missing, monkeypatch):
    monkeypatch.setattr(pair_counts, "MOST_SAMPLES", 699)
    calls = populations(700, 2500, missing=missing)
    z, rates = standardised(calls), (calls < 3).mean(axis=1)
    matrix = z @ z.T / 2500 / np.where(np.eye(700), rates, np.outer(rates, rates))
    assert sine(run(Pca(), calls).by_sample[:, 1:], np.linalg.eigh(matrix)[1][:, -10:]) < 5e-5


def test_poorly_called_people_are_not_drawn_to_the_centre():
    calls = populations(500, 20000, missing=0.02)
    assert sine(run(Pca(components=2), calls).by_sample[:, 1:], exact_components(calls, 2)[1]) < 1e-4


@pytest.mark.parametrize("missing", [0, 0.02])
def test_those_who_do_not_train_are_projected_and_change_nothing(missing):
    calls, trains = populations(400, 1500, missing=missing), np.arange(400) % 4 > 0
    whole, alone = run(Pca.func.of(4, trains, 500), calls), run(Pca(components=4), calls[trains])
    assert np.array_equal(whole.by_sample[:, 0], trains)
    assert np.allclose(whole.by_sample[trains], alone.by_sample, atol=1e-6)
    others = run(Projection(components=4), calls[~trains], whole.by_marker.T)
    assert np.array_equal(others.by_sample[:, 1:], whole.by_sample[~trains, 1:])
    called = (calls[~trains] < 3).sum(axis=1, keepdims=True)
    expected = standardised(calls, trains)[~trains] @ whole.by_marker[:, 1:] / called
    assert np.allclose(others.by_sample, np.hstack([called / 1500, expected]), atol=1e-6)


def test_training_samples_project_onto_their_own_components():
    answer = run(Pca(), calls := populations(400, 1500))
    again = run(Projection(), calls, answer.by_marker.T)
    assert np.allclose(again.by_sample, answer.by_sample, atol=1e-5)


def test_a_sample_without_calls_does_not_train_and_has_no_components():
    calls = populations(60, 500)
    calls[7] = 3
    found = run(Pca(components=2), calls).by_sample
    assert found[7, 0] == 0 and np.isnan(found[7, 1:]).all()
    assert sine(np.delete(found, 7, 0)[:, 1:], exact_components(np.delete(calls, 7, 0), 2)[1]) < 1e-5


def test_every_path_gives_the_same_bits(monkeypatch):
    calls, found = populations(330, 700, missing=0.01), set()
    for path in library.usable_paths():
        monkeypatch.setenv("KINMUL_KERNEL", path)
        found.add(run(Pca(components=3), calls).tile(0, 330).tobytes())
    assert len(found) == 1


@pytest.mark.parametrize(("stored", "bits"), [({}, "16d0d5976410c129"), ({"version": 2}, "6c5f633df6bd5675")])
def test_the_bits_are_those_of_earlier_versions(stored, bits):
    """A lost tile is computed again, and must then have the same entries."""
    drawn = np.frombuffer(blake3(b"calls").digest(400 * 900), np.uint8).reshape(400, 900)
    calls = np.where(drawn > 252, 3, drawn % 3).astype(np.uint8)
    analysis = msgspec.convert({"kind": "pca", **stored}, AnyReducer)
    assert blake3(run(analysis, calls).tile(0, 400).tobytes()).hexdigest(8) == bits


def test_it_fails_if_it_has_not_converged():
    with pytest.raises(NoAnswer, match=r"not converged in 4 passes.*residual of \d.*allow more passes"):
        run(Pca(most_passes=4), populations(600, 1500))


@pytest.mark.parametrize(("people", "markers", "directions"), [(4, 500, 3), (1, 500, 0), (400, 2, 2)])
def test_it_fails_if_the_genotypes_have_fewer_components(people, markers, directions):
    calls = np.tile(populations(people, markers), (400 // people, 1))
    with pytest.raises(NoAnswer, match=f"vary in only {directions} directions"):
        run(Pca(components=5), calls)


@pytest.mark.parametrize("wrong", [np.nan, np.inf, 0.6, -0.6])
def test_a_projection_fails_on_numbers_that_are_no_frequencies(wrong):
    numbers = np.full((2, 9), 0.5, np.float32)
    numbers[0, 3] = wrong
    with pytest.raises(NoAnswer, match="does not hold frequencies"):
        run(Projection(components=1), populations(5, 9), numbers)


@pytest.mark.parametrize(("samples", "markers", "height"), [(5, 3, 5), (7, 2, 2), (7, 100, 3)])
def test_an_answer_and_numbers_come_back_from_their_stored_forms(samples, markers, height):
    tables = [np.random.default_rng(0).random((rows, 3), np.float32) for rows in (2, samples, markers)]
    answer = Answer(*map(np.asfortranarray, tables))
    tiles = [answer.tile(number, height) for number in range(-(-samples // height))]
    assert all(tile.flags.c_contiguous for tile in tiles)  # since they are stored as they lie in memory
    assert all(map(np.array_equal, vars(Answer.of_tiles(tiles, 2, samples, height)).values(), tables))
    assert np.array_equal(from_packed_codes(pack(as_codes(tables[2].T)), markers), tables[2].T)
