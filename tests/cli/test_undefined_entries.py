"""What missing calls do to a matrix or to components is said by the command, by Python and by `verify`."""

import json
import warnings
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest
import xarray

import kinmul
from kinmul.analyses.steps import pca
from tests.cli.test_grm import client, run  # noqa: F401 (fixtures)
from tests.genotypes.writers import study, write
from tests.steps import local, test_summed_loadings

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
PAIRWISE = {"missing": "pairwise"}


def two_panels(samples=60):
    """The first two samples share no marker with the last three, and s5 has no call."""
    data = study(samples, 300)
    data.calls[:2, 150:] = data.calls[-3:, :150] = data.calls[5] = 3
    return data


def said_by(call):
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        call()
    return " ".join(str(each.message) for each in caught)


def words(done):
    return " ".join((done.stdout + done.stderr).split())


def as_an_earlier_version(result, data, trains):
    """Gives the result the components and the plan that a version which marked no marker would have had."""
    earlier = msgspec.structs.replace(pca.Pca.of(1, trains, 100), version=pca.FITTING_LOADINGS)
    result._answer = local.run(earlier, data.calls)
    result.provenance["plan"]["reducer"] = json.loads(msgspec.json.encode(earlier))
    return result


def assert_names_the_undefined(said, samples=60):
    assert f"have no relationship: {samples - 1 + 6:,}." in said and "(1): fs5 s5." in said
    assert f"(5): fs0 s0, fs1 s1, fs{samples - 3} s{samples - 3}," in said


@pytest.mark.parametrize(
    ("options", "ending"),
    [("", "bin"), ("--format gemma", "txt"), ("--sparse 0.3", "sp"), ("--sparse 0.3 --format saige", "mtx")],
)
def test_the_command_and_verify_name_undefined_entries_in_every_format(run, options, ending):  # noqa: F811
    write(two_panels(), Path("a.bed"))
    said = words(run(f"grm a.bed --missing pairwise -o a {options}"))
    assert_names_the_undefined(said)
    assert "semi-definite" in said and "semi-definite" in json.loads(Path("a.grm.json").read_text())["matrix"]
    assert_names_the_undefined(" ".join(kinmul.verify(f"a.grm.{ending}", "a.bed", **PAIRWISE).caveats))


def test_every_read_in_python_names_undefined_entries_across_tiles(client, tmp_path):  # noqa: F811
    cohort = client.upload(write((data := two_panels(4300)), tmp_path / "a.bed"), **PAIRWISE)
    expected = ((data.calls < 3).astype("f4") @ (data.calls < 3).T == 0).sum(axis=0)
    whole, sparse = (kinmul.grm(cohort, client=client, sparse=each, **PAIRWISE) for each in (None, 0.3))
    assert whole.outline.grid[0] > 1
    for first, reads in (whole, ["to_numpy", "to_pandas"]), (sparse, ["read", "to_pandas"]):
        opened = client.job(first.outline.job).result
        for read in reads:
            assert_names_the_undefined(said_by(getattr(opened(), read)), 4300)
        (matrix := opened()).undefined_entries()[:] = 0  # N3001
        assert np.array_equal(matrix.undefined_entries(), expected)
        assert_names_the_undefined(said_by(lambda: opened().save(tmp_path / "a")), 4300)  # noqa: B023
    assert_names_the_undefined(said_by(lambda: whole.save(tmp_path / "b", sparse=0.3)), 4300)
    assert "NaN (2)" in said_by(lambda: whole[:2, -1]) and "NaN (1)" in said_by(lambda: whole[5, 5])
    assert said_by(lambda: whole[6:9, 6:9]) == ""


def test_only_a_matrix_with_missing_calls_may_be_indefinite(client):  # noqa: F811
    complete, lacking = (study(30, 200, missing=share).calls for share in (0, 0.01))
    matrix = kinmul.grm(complete, client=client)
    assert said_by(matrix.to_numpy) == "" and "definite" not in matrix.describe() + repr(matrix)
    matrix = kinmul.grm(np.where(lacking == 3, np.nan, lacking), client=client, **PAIRWISE)
    assert all("semi-definite" in each for each in (matrix.describe(), repr(matrix), matrix._repr_html_()))
    assert said_by(matrix.to_numpy) == "" and matrix.warnings() == []


@pytest.mark.parametrize("missing", ["pairwise", "mean"])
def test_a_sparse_matrix_may_be_indefinite_whatever_is_done_about_missing_calls(client, tmp_path, missing):  # noqa: F811
    calls = np.where((calls := study(30, 200, missing=0.01).calls) == 3, np.nan, calls)
    kinmul.grm(calls, client=client, missing=missing).save(tmp_path / "a", sparse=0.05)
    saved = json.loads((tmp_path / "a.grm.json").read_text())["matrix"]
    for said in saved, kinmul.grm(calls, client=client, sparse=0.05, missing=missing).describe():
        assert "may not be positive semi-definite" in said and "use --missing mean" not in said


@pytest.mark.parametrize("weights", [None, np.ones(4000)], ids=["plain", "weighted"])
def test_vanradens_entries_of_two_chips_are_on_one_scale(client, tmp_path, weights):  # noqa: F811
    """The chips share only common markers. The last ten samples have only those, and are the first again."""
    calls = np.random.default_rng(0).binomial(2, frequencies := np.linspace(0.01, 0.5, 4000), (200, 4000))
    calls[190:] = calls[:10]
    calls[:100, :2400:2] = calls[100:, 1:2400:2] = calls[190:, :2400] = -1
    options = {"missing": "pairwise", "weights": weights, "read_freq": frequencies}
    (matrix := kinmul.grm(calls, client=client, method="vanraden", **options)).save(tmp_path / "a")
    for entries in matrix[:].diagonal()[:190], matrix[:].diagonal()[190:], matrix[:].diagonal(190):
        assert entries.mean() == pytest.approx(1, abs=0.03)
    assert matrix.warnings() == [] and not kinmul.verify(tmp_path / "a.grm.bin", calls, **options).caveats


@pytest.mark.parametrize("sparse", [None, 0.3])
def test_vanradens_entry_is_undefined_if_no_shared_marker_varies(client, tmp_path, sparse):  # noqa: F811
    calls = np.random.default_rng(0).binomial(2, 0.3, (20, 300))
    calls[:, 150], calls[0, :150], calls[1, 151:] = 0, -1, -1
    matrix = kinmul.grm(calls, client=client, method="vanraden", sparse=sparse, **PAIRWISE)
    assert matrix.undefined_entries().tolist() == [1, 1] + [0] * 18
    assert said_by(lambda: matrix.save(tmp_path / "a"))
    assert kinmul.verify(tmp_path / f"a.grm.{'sp' if sparse else 'bin'}", calls, **PAIRWISE).caveats


def test_vanradens_matrix_by_the_earlier_formula_is_verified_by_it_and_says_so(client, tmp_path):  # noqa: F811
    calls = np.random.default_rng(0).binomial(2, np.linspace(0.05, 0.5, 300), (20, 300))
    calls[:5, :100] = -1
    kinmul.grm(calls, client=client, method="vanraden", **PAIRWISE).save(tmp_path / "a")
    notes = json.loads((tmp_path / "a.grm.json").read_text())
    del notes["provenance"]["plan"]["reducer"]["own_variances"]
    (tmp_path / "a.grm.json").write_text(json.dumps(notes))
    called, means = calls >= 0, np.ma.masked_less(calls, 0).mean(axis=0).data
    centred = (calls - means) * called
    earlier = centred @ centred.T / (called * 1.0 @ called.T) / np.mean(means * (1 - means / 2))
    earlier[np.tril_indices(20)].astype("<f4").tofile(tmp_path / "a.grm.bin")
    assert "before 0.3.1" in kinmul.verify(tmp_path / "a.grm.bin", calls, **PAIRWISE).caveats[0]


def test_a_cohort_that_grew_by_another_panel_has_no_components(client, tmp_path):  # noqa: F811
    data = two_panels()
    first = client.upload(write(data.take(slice(57)), tmp_path / "a.bed"), **PAIRWISE)
    kinmul.pca(first, 2, client, **PAIRWISE)
    grown = client.append(first, write(data.take(slice(57, None)), tmp_path / "b.bed"), **PAIRWISE)
    with pytest.raises(kinmul.JobFailed, match=r"sample 1 .* shares no called marker with sample 58"):
        kinmul.pca(grown, 2, client, **PAIRWISE)
    kinmul.pca(grown, 2, client, train=np.arange(60) < 57, **PAIRWISE).save(tmp_path / "c")
    kinmul.verify(tmp_path / "c.eigenvec", tmp_path / "a.bed", batches=[tmp_path / "b.bed"], **PAIRWISE)


@pytest.mark.parametrize(
    ("trains", "fault"),
    [(np.arange(60) < 60, "s0 and s57 share no called marker"), (np.arange(60) < 2, "s2 has 150 of its 300")],
)
def test_verify_fails_the_undefined_components_of_an_earlier_version(client, tmp_path, trains, fault):  # noqa: F811
    bed = write(data := two_panels(), tmp_path / "a.bed")
    as_an_earlier_version(kinmul.pca(bed, 1, client, train=np.arange(60) > 5, **PAIRWISE), data, trains).save(
        tmp_path / "a"
    )
    with pytest.raises(kinmul.Corrupt, match=fault):
        kinmul.verify(tmp_path / "a.eigenvec", bed, **PAIRWISE)


@pytest.mark.parametrize("typed", [0, 3])
def test_project_counts_only_the_markers_that_have_loadings(run, client, typed):  # noqa: F811
    data, trains = study(160, 1500), np.arange(160) < 120
    data.calls[:] = local.populations(160, 1500, groups=2)
    true = local.run(local.Pca().of(1, trains, 100), data.calls).by_sample[120:, 1]
    data.calls[typed:120, 1::2] = 3
    merged, new = write(data, Path("a.bed")), write(data.take(slice(120, None)), Path("b.bed"))
    result = kinmul.pca(merged, 1, client, train=trains, **PAIRWISE)
    result.save("a")
    assert np.isnan(result.frequencies).nonzero()[0].tolist() == list(range(1, 1500, 2))
    run("project b.bed --onto a -o b")
    scores = np.loadtxt("b.eigenvec", usecols=2)
    assert abs(abs(scores @ true / (true @ true)) - 1) < 0.05
    assert np.allclose(scores, result.scores[120:, 0], 0, 1e-6)
    kinmul.verify("a.eigenvec", merged, **PAIRWISE)
    kinmul.verify("b.eigenvec", new, onto="a")
    Path("a.loadings").write_text(Path("a.loadings").read_text().replace("nan", "0"))
    with pytest.raises(kinmul.Corrupt):
        kinmul.verify("a.eigenvec", merged, **PAIRWISE)


def test_verify_passes_loadings_that_were_fitted_for_a_few_samples_of_a_small_array(client, tmp_path):  # noqa: F811
    data = study(200, 4000)
    data.calls[:] = local.populations(200, 4000, groups=2)
    data.calls[1:190, :80] = data.calls[:1, 200:] = data.calls[190:, 200:] = 3
    result = kinmul.pca(
        bed := write(data, tmp_path / "a.bed"), 1, client, train=np.arange(200) < 190, **PAIRWISE
    )
    assert np.isnan(result.frequencies).sum() == 80
    result.save(tmp_path / "a")
    kinmul.verify(tmp_path / "a.eigenvec", bed, **PAIRWISE)


@pytest.mark.parametrize("typed", [0, 4])
def test_pc_relate_finds_a_duplicate_whose_array_few_training_samples_have(client, tmp_path, typed):  # noqa: F811
    data, trains = study(200, 8000), np.arange(200) < 160
    data.calls[:] = local.populations(200, 8000, groups=2)
    data.calls[typed:160, 1::2], data.calls[199] = 3, data.calls[198]
    bed, options = write(data, tmp_path / "a.bed"), {"method": "pc-relate", "pcs": 1, "train": trains}
    pairs = kinmul.kinship(bed, min=0.177, client=client, **options, **PAIRWISE)
    assert pairs.read()[["row", "column"]].tolist() == [(198, 199)]
    pairs.save(tmp_path / "a.kin0")
    kinmul.verify(tmp_path / "a.kin0", bed, **PAIRWISE)


def test_a_panel_that_cannot_be_placed_is_named(client, tmp_path):  # noqa: F811
    data = two_panels()
    bed, other = write(data, tmp_path / "a.bed"), write(data.take(slice(57, None)), tmp_path / "b.bed")
    result = kinmul.pca(bed, 1, client, train=np.arange(60) < 2, **PAIRWISE)
    assert np.isnan(result.scores[:, 0]).nonzero()[0].tolist() == [5, 57, 58, 59]
    assert "markers that have a loading" in said_by(lambda: result.save(tmp_path / "a"))
    kinmul.verify(tmp_path / "a.eigenvec", bed, **PAIRWISE)
    placed = kinmul.project(other, tmp_path / "a", client, **PAIRWISE)
    assert np.isnan(placed.scores).all() and "s57 (0 calls)" in placed.warnings()[0]


def test_earlier_loadings_are_refused_only_if_they_may_hide_markers_without_a_loading(client, tmp_path):  # noqa: F811
    data, trains = study(60, 400, missing=0.01), np.arange(60) < 50
    data.calls[:50, 300:] = 0

    def earlier():
        bed = write(data, tmp_path / "a.bed")
        result = as_an_earlier_version(kinmul.pca(bed, 1, client, train=trains, **PAIRWISE), data, trains)
        result.save(tmp_path / "a")
        return bed, result

    bed, result = earlier()
    kinmul.verify(tmp_path / "a.eigenvec", bed, **PAIRWISE)
    placed = kinmul.project(bed, tmp_path / "a", client, **PAIRWISE)
    assert np.array_equal(placed.scores[50:], result.scores[50:])
    data.calls[:50, 300:] = 3
    bed, result = earlier()
    for onto in tmp_path / "a", result:
        with pytest.raises(kinmul.Refused, match=r"earlier version.* calls of s50 .*`kinmul pca` again"):
            kinmul.project(bed, onto, client, **PAIRWISE)


def test_loadings_suit_a_small_array_that_half_of_the_training_samples_lack_unless_they_are_old(
    client,  # noqa: F811
    tmp_path,
):
    data, trains = study(160, 30_000), np.arange(160) < 120
    data.calls[:] = local.populations(160, 30_000, groups=2)
    later = replace(data, calls=np.where(np.arange(30_000) < 1100, data.calls, 3)).take(slice(120, None))
    true = test_summed_loadings.placed(later.calls, test_summed_loadings.loadings_of(data.calls[:120]))
    data.calls[:60, :1100] = 3
    bed, new = write(data, tmp_path / "a.bed"), write(later, tmp_path / "b.bed")
    result = kinmul.pca(bed, 1, client, train=trains, **PAIRWISE)
    result.save(tmp_path / "a")
    kinmul.verify(tmp_path / "a.eigenvec", bed, **PAIRWISE)
    scores = kinmul.project(new, tmp_path / "a", client, **PAIRWISE).scores[:, 0]
    assert abs(abs(scores @ true / (true @ true)) - 1) < 0.05
    with pytest.raises(kinmul.Refused, match=r"earlier version.* only 1,100 of .*`kinmul pca` again"):
        kinmul.project(new, as_an_earlier_version(result, data, trains), client, **PAIRWISE)


def test_frames_tell_apart_samples_that_are_numbered_within_families(client, tmp_path):  # noqa: F811
    bed = write(study(6, 200), tmp_path / "a.bed")
    matrix = kinmul.grm(bed, client=client)
    assert matrix.to_pandas().loc["s1", "s4"] == matrix[1, 4]
    assert matrix.to_pandas(families=True).loc[("fs1", "s1"), ("fs4", "s4")] == matrix[1, 4]
    bed.with_suffix(".fam").write_text("".join(f"f{at // 3} {at % 3 + 1} 0 0 0 -9\n" for at in range(6)))
    matrix, families = kinmul.grm(bed, client=client), ["f0"] * 3 + ["f1"] * 3
    assert matrix.to_pandas().loc[("f0", "2"), ("f1", "2")] == matrix[1, 4] and matrix.families == families
    (table := kinmul.multiply(bed, client=client)).save(tmp_path / "a.zarr")
    for view in table.to_xarray(), xarray.open_zarr(tmp_path / "a.zarr", zarr_format=2)["c"]:
        assert view["row_fid"].values.tolist() == view["column_fid"].values.tolist() == families
    assert list(kinmul.pca(bed, 1, client).to_pandas()["FID"]) == families
    assert set(kinmul.kinship(bed, client=client).to_pandas()["FID2"]) == {"f0", "f1"}
