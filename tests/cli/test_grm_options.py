"""Matrices between two cohorts, and those with given frequencies, weights and groups."""

import base64
import json
import pickle
import shutil
import subprocess
import warnings
from dataclasses import replace
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import zarr
from numpy.testing import assert_allclose, assert_array_equal

import kinmul
from kinmul.protocol import models, numbers
from tests import needs
from tests.cli.test_grm import as_array, client, run, triangle, with_rare_markers  # noqa: F401 (fixtures)
from tests.genotypes.writers import counting_other_alleles, study, write
from tests.matrices import by_formula

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
METHODS = "gcta", "plink2", "vanraden"


def assert_matrix(found, wanted, atol=1e-7):
    assert_allclose(found, wanted, rtol=0 if atol == 1e-7 else 1e-7, atol=atol)


def assert_saved(prefix, wanted):
    lower = np.tril_indices(len(wanted[0]))
    assert_matrix(triangle(f"{prefix}.grm.bin"), wanted[0][lower], 2e-7)
    assert_array_equal(triangle(f"{prefix}.grm.N.bin"), wanted[1][lower])


def plink2(words):
    subprocess.run(["plink2", *words.split(), "--threads", "2"], check=True, capture_output=True)


@pytest.mark.parametrize("seed", range(0, 72, 4))
def test_any_mix_of_options_equals_the_formula_and_passes_verify(client, tmp_path, seed):
    rng = np.random.default_rng(seed)
    method, missing = METHODS[seed % 3], ("refuse", "pairwise", "mean")[seed // 3 % 3]
    form = ("one", "between", "groups", "left out")[seed // 18]
    calls = with_rare_markers(260 + seed, 1500, 0.04 * (missing != "refuse")).calls
    a, b = (calls[:100], calls[100:]) if form == "between" else (calls, None)
    given, options = {}, {"method": method, "missing": missing}
    if rng.random() < 0.5:
        given["read_freq"] = np.r_[0, 1, 0, rng.uniform(0.001, 0.999, 1497)]
    if rng.random() < 0.6:
        given["weights"] = rng.chisquare(1, 1500) * 10.0 ** rng.integers(-200, 200) * (rng.random(1500) < 0.9)
    formula = {"frequencies": given.get("read_freq"), "mean": missing == "mean"}
    inputs, weights = (
        [as_array(side) for side in (a, b) if side is not None],
        given.get("weights", np.ones(1500)),
    )
    if form in ("groups", "left out"):
        given["partition"] = groups = rng.choice(["x", "y", "z"], 1500, p=[0.7, 0.25, 0.05])
        loco = form == "left out"
        matrices = kinmul.grm(*inputs, client=client, loco=loco, **options, **given)
        matrices.save(tmp_path / "m")
        for group in "xyz":
            name = "not" * loco + group
            wanted = by_formula(a, None, method, weights=weights * ((groups == group) != loco), **formula)
            assert_matrix(pickle.loads(pickle.dumps(matrices[name]))[:], wanted[0])
            assert_saved(tmp_path / f"m.{name}", wanted)
            kinmul.verify(tmp_path / f"m.{name}.grm.bin", *inputs, missing=missing, **given)
        return
    wanted, markers = by_formula(a, b, method, weights=weights, **formula)
    whole = kinmul.grm(*inputs, client=client, **options, **given)
    assert_matrix(entries := whole.to_numpy(), wanted)
    sparse = kinmul.grm(*inputs, client=client, sparse=0.3, **options, **given)
    kept = entries >= 0.3
    at = np.nonzero(kept if b is not None else np.tril(kept | np.eye(len(a), dtype=bool)))
    found = sparse.read()
    assert_array_equal([found[name] for name in found.dtype.names], [*at, markers[at], entries[at]])
    assert_array_equal(sparse.undefined_entries(), whole.undefined_entries())
    for matrix, name, ending in (whole, "m.npy", ".grm.bin"), (sparse, "m.tsv", ".grm.sp"):
        matrix.save(tmp_path / name)
        kinmul.verify(tmp_path / (name + ending * (b is None)), *inputs, missing=missing, **given)


@pytest.mark.parametrize("options", [{"missing": "pairwise"}, {"missing": "mean", "method": "vanraden"}])
@pytest.mark.parametrize("fixed", [False, True])
def test_a_screened_matrix_between_cohorts_has_the_whole_ones_bits(client, options, fixed):
    calls = study(700, 9000, missing=0.002).calls
    calls[400:700:20], calls[3] = calls[:300:20], 3
    a, b = (client.upload(as_array(side), missing="pairwise") for side in (calls[:400], calls[400:]))
    options = options | ({"read_freq": np.nanmean(as_array(calls), axis=0) / 2} if fixed else {})
    sparse, whole = (kinmul.grm(a, b, client, sparse=cutoff, **options) for cutoff in (0.2, None))
    assert sparse.provenance["rounding"]["screen"]
    found, entries = sparse.read(), whole[:]
    assert_array_equal([found["row"], found["column"]], np.nonzero(entries >= 0.2))
    assert_array_equal(found["value"], entries[entries >= 0.2])
    assert len(found) == 15 and sparse.undefined_entries()[3] == 300 * (options["missing"] == "pairwise")
    assert_array_equal(kinmul.grm(b, a, client, **options)[:], entries.T)


def test_two_cohorts_are_aligned_and_saved_in_every_form(run, client):
    data = study(2600, 600)
    york, leeds = data.take(slice(2300)), data.take(slice(2300, None))
    turned = counting_other_alleles(leeds, [marker.name for marker in leeds.markers[::3]])
    for at, marker in list(enumerate(leeds.markers))[::3]:
        turned = turned.relabel(at, counted=marker.other, other=marker.counted)
    write(york, Path("york.bed")), write(turned.take(columns=slice(None, 4, -1)), Path("leeds.pgen"))
    wanted = by_formula(york.calls[:, 5:], leeds.calls[:, 5:], "vanraden")[0]
    assert "--align" in run("grm york.bed leeds.pgen --out x.npy", succeeds=False).stderr
    words = "york.bed leeds.pgen --align --absent missing"
    assert "FILE.npy" in run(f"grm {words} --out prefix", succeeds=False).stderr
    said = run(f"grm {words} --method vanraden --out x.npy")
    assert "2,600 samples of both cohorts" in said.stdout + said.stderr
    assert_allclose(np.load("x.npy"), wanted, rtol=0, atol=1e-13)  # by the plain kernel, which rounds nothing
    run(f"fetch {client.jobs()[0].id} --out x.zarr")
    assert_array_equal(zarr.open_array("x.zarr")[:], np.load("x.npy"))
    run(f"grm {words} --method vanraden --sparse 0.12 --out x.tsv")
    listed, (rows, columns) = pd.read_csv("x.tsv", sep="\t"), np.nonzero(wanted >= 0.12)
    assert list(zip(listed["IID1"], listed["IID2"], strict=True)) == [
        (york.samples[row], leeds.samples[column]) for row, column in zip(rows, columns, strict=True)
    ]
    sides, options = ("york.bed", "leeds.pgen"), {"align": True, "absent": "missing"}
    run(f"verify x.zarr {words}")
    for name in "x.npy", "x.tsv":
        assert kinmul.verify(name, *sides, **options).tolerance
        assert kinmul.verify(name, *sides, sample=20, **options).sampled
    with pytest.raises(kinmul.Corrupt, match="is not listed"):
        kinmul.verify("x.tsv", *sides, min=0.1)
    np.load("x.npy", mmap_mode="r+")[2200, 7] += 1e-6
    Path("x.tsv").write_text("".join(Path("x.tsv").read_text().splitlines(keepends=True)[:-1]))
    for name, fault in ("x.npy", "row 2,200 and column 7 is"), ("x.tsv", "is not listed"):
        with pytest.raises(kinmul.Corrupt, match=fault):
            kinmul.verify(name, *sides, **options)
    assert "same cohort" in run("grm york.bed york.bed --out y.npy", succeeds=False).stderr


@needs.program("plink2")
def test_mean_calls_given_frequencies_and_chromosomes_are_plink2s(run):
    data = study(300, 900, missing=0.05)
    write(data, Path("a.bed"))
    base = data.take(slice(120))
    base = counting_other_alleles(base, [marker.name for marker in base.markers[::2]])
    markers = [
        m if at % 2 else m._replace(counted=m.other, other=m.counted) for at, m in enumerate(base.markers)
    ]
    write(replace(base, markers=markers), Path("base.bed"))
    plink2("--bfile base --freq --out base")
    for ours, theirs, name in (
        ("--missing mean", "meanimpute", "m"),
        ("--missing pairwise --read-freq base.afreq", "--read-freq base.afreq", "m"),
        ("--missing pairwise --by-chr", "--chr 2", "m.chr2"),
        (
            "--missing mean --loco --read-freq base.afreq",
            "meanimpute --not-chr 2 --read-freq base.afreq",
            "m.not2",
        ),
    ):
        plink2(f"--bfile a --make-grm-bin {theirs} --out theirs")
        run(f"grm a.bed --method plink2 {ours} --out m")
        assert_allclose(triangle(f"{name}.grm.bin"), triangle("theirs.grm.bin"), rtol=0, atol=1e-6)
        assert Path(f"{name}.grm.N.bin").read_bytes() == Path("theirs.grm.N.bin").read_bytes()
    assert kinmul.verify(
        "m.not2.grm.bin", "a.bed", missing="mean"
    ).tolerance  # which finds base.afreq by itself
    methods = json.loads(Path("m.not2.grm.json").read_text())["provenance"]["methods"]
    assert all(
        each in methods for each in ("--missing mean", "--read-freq", "chromosome, 3 in all", "--loco")
    )


def test_a_matrix_with_mean_calls_is_semi_definite(run, client):
    calls = study(300, 200, missing=0.1).calls
    write(replace(study(300, 200), calls=calls), Path("a.bed"))
    assert "--missing mean" in run("grm a.bed --method vanraden --out a", succeeds=False).stderr
    by_pair, by_mean = (
        kinmul.grm("a.bed", client, method="vanraden", missing=each) for each in ("pairwise", "mean")
    )
    assert np.linalg.eigvalsh(by_pair[:])[0] < -0.01 and np.linalg.eigvalsh(by_mean[:])[0] > -1e-7
    assert "semi-definite" in by_pair.describe() and "semi-definite" not in by_mean.describe()
    by_pair.save("by-pair")
    with pytest.raises(kinmul.Corrupt, match="is not the relationship matrix"):
        kinmul.verify("by-pair.grm.bin", "a.bed", missing="mean")
    for analysis in kinmul.multiply, kinmul.kinship, kinmul.pca:
        with pytest.raises(kinmul.Refused, match="only for `grm`"):
            analysis("a.bed", client=client, missing="mean")


def test_all_matrices_of_many_tiles_are_written_as_text_in_one_job(run, client):
    data = study(1300, 330, missing=0.02)
    write(data, Path("a.bed"))
    run("grm a.bed --missing pairwise --loco --format gemma --out a -p 2 -q 1")
    matrices = client.jobs()[0].result()
    assert list(matrices) == ["not1", "not2", "not3"] and matrices.outline.grid[0] > 1
    for name, matrix in matrices.items():
        others = [marker.chromosome != name[3:] for marker in data.markers]
        assert_matrix(matrix[:], by_formula(data.calls[:, others])[0])
        assert_allclose(np.loadtxt(f"a.{name}.grm.txt"), matrix[:], rtol=1e-9)
    for ending in "txt", "id", "json":
        shutil.copy(f"a.not1.grm.{ending}", f"a.not2.grm.{ending}")
    with pytest.raises(kinmul.Corrupt, match="is the matrix not1"):
        kinmul.verify("a.not2.grm.txt", "a.bed", missing="pairwise")


def test_other_options_never_get_a_stored_result_or_share_its_prefix(client, tmp_path):
    data, rng = study(60, 90, missing=0.05), np.random.default_rng(0)
    cohort, values = (
        client.upload(path := write(data, tmp_path / "a.bed"), missing="mean"),
        rng.random((2, 90)),
    )
    each = [{"missing": "pairwise"}, {}, {"by_chr": True}, {"loco": True}]
    each += [{option: own} for option in ("weights", "read_freq") for own in values]
    for again in False, True:
        jobs = [kinmul.grm(cohort, client, detach=True, **{"missing": "mean"} | options) for options in each]
        assert [job.result() and job.info.reused for job in jobs] == [again] * len(each)
    jobs[4].result().save(tmp_path / "m")
    jobs[4].result().save(tmp_path / "m", format="gemma")
    for other in jobs[1].result(), jobs[5].result(), jobs[2].result()["chr1"]:
        with pytest.raises(kinmul.Refused, match="another matrix"):
            other.save(tmp_path / "m", format="gemma")
    for given, why in ({}, "made with --weights"), ({"weights": values[1]}, "not made with these weights"):
        with pytest.raises(kinmul.Refused, match=why):
            kinmul.verify(tmp_path / "m.grm.bin", path, missing="mean", **given)


@pytest.mark.parametrize(("missing", "adopts"), [("mean", True), ("pairwise", False)])
def test_with_fixed_frequencies_a_grown_cohort_needs_only_its_new_rows(client, missing, adopts):
    """Pairwise, the batch's first missing calls give every tile a layer that the old ones lack."""
    calls, rng = study(5200, 300, seed=adopts).calls, np.random.default_rng(0)
    calls[5000:, ::7] = 3
    options = {"read_freq": rng.uniform(0.1, 0.9, 300), "weights": rng.random(300), "missing": missing}
    old = client.upload(calls[:5000])
    kinmul.grm(old, client, detach=True, **options).wait(archived=True)
    grown = client.append(old, as_array(calls[5000:]), missing=missing)
    job = kinmul.grm(grown, client, detach=True, **options)
    wanted = by_formula(calls, frequencies=options["read_freq"], weights=options["weights"], mean=adopts)
    assert_matrix(job.result()[:], wanted[0])
    assert bool(job.report()["tiles"].get("adopted")) == adopts


def test_weights_of_any_range_are_right_or_fail_with_the_reason(client):
    calls = study(50, 400, missing=0.05).calls
    weights = 10.0 ** np.linspace(-300, 0, 400)
    cohort = client.upload(as_array(calls), missing="mean")
    found = kinmul.grm(cohort, client, weights=weights, missing="mean")
    assert_matrix(found[:], by_formula(calls, weights=weights, mean=True)[0])
    calls[0, 200:] = 3
    with pytest.raises(kinmul.JobFailed, match="next to no weight"):
        kinmul.grm(as_array(calls), client, weights=weights, missing="pairwise")
    assert {worker.state for worker in client.workers()} <= {"live", "slow"}
    with pytest.raises(kinmul.Refused, match="too small beside"):
        kinmul.grm(cohort, client, weights=weights, missing="mean", partition=np.arange(400) // 200)
    with pytest.raises(kinmul.Refused, match="matrix 0 has two alleles and a weight"):
        kinmul.grm(
            cohort, client, weights=np.arange(400) // 200, missing="mean", partition=np.arange(400) // 200
        )


def test_the_http_api_takes_the_lists_and_refuses_bad_ones(client):
    calls, weights = study(40, 64).calls, np.arange(64.0)
    cohort = client.upload(calls)

    def submit(reducer="grm", **lists):
        texts = {"weights": base64.b64encode(lists.pop("weights", weights).tobytes()).decode()}
        return client.submit_request(
            models.Submission(a=cohort.id, reducer=reducer, marker_lists=texts | lists)
        )

    groups = numbers.to_text(np.arange(64) % 2)
    found = submit(groups=groups, names=["even", "odd"]).result()
    assert_matrix(found["odd"][:], by_formula(calls[:, 1::2], weights=weights[1::2])[0])
    for why, lists in {
        "63 weights for 64": {"weights": weights[1:]},
        "cannot be one of the weights": {"weights": weights - 1},
        "place among names": {"groups": groups, "names": ["even"]},
        "part of a file's name": {"groups": groups, "names": ["even", "../odd"]},
        "would share their files": {"groups": groups, "names": ["even", "Even"]},
        "matrix none has two alleles": {"groups": groups, "names": ["even", "odd", "none"]},
        'only the reducer "grm"': {"reducer": "kinship"},
    }.items():
        with pytest.raises(kinmul.Refused, match=why):
            submit(**lists)


def test_no_earlier_runs_matrix_stays_among_the_new_ones(run, client):
    write(data := study(30, 300), Path("a.bed"))
    last = data.markers[-1].chromosome
    Path("kept").write_text("\n".join(each.name for each in data.markers if each.chromosome != last))
    run("grm a.bed --loco --out a")
    before, jobs = {path: path.read_bytes() for path in Path().glob("a.not*")}, len(client.jobs())
    said = run("grm a.bed --loco --extract kept --out a", succeeds=False).stderr
    assert f"a.not{last}.grm.* would stay" in " ".join(said.split()) and len(client.jobs()) == jobs
    with pytest.raises(kinmul.Refused, match=f"a.not{last}.grm.* would stay"):
        kinmul.grm("a.bed", client=client, loco=True, extract="kept").save("a", sparse=0.1)
    assert {path: path.read_bytes() for path in Path().glob("a.not*")} == before
    run("grm a.bed --by-chr --extract kept --out a")  # whose names cannot be taken for those
    Path(f"a.not{last}.grm.bin").unlink()
    run("grm a.bed --loco --extract kept --out a")


def test_verify_says_which_matrix_it_has_checked(run, client):
    data = study(40, 300)
    for name, rows in ("a", slice(30)), ("b", slice(30, None)):
        write(data.take(rows), Path(f"{name}.bed"))
    kinmul.grm("a.bed", client=client, sparse=0.05, method="plink2").save("s")
    assert "the entries from 0.05 up of the matrix by --method plink2" in run("verify s.grm.sp a.bed").stderr
    (matrices := kinmul.grm("a.bed", client=client, loco=True)).save("g")
    matrices[name := next(iter(matrices))].save("renamed")
    scope = kinmul.verify("renamed.grm.bin", "a.bed").scope
    assert scope == f"all entries of the matrix {name} by --method gcta"
    kinmul.grm("a.bed", "b.bed", client, sparse=0.1).save("x.tsv")
    assert "from 0.1 up" in kinmul.verify("x.tsv", "a.bed", "b.bed").scope


@pytest.mark.parametrize(
    "options", [{}, {"missing": "mean", "method": "vanraden", "weights": np.arange(12.0)}]
)
def test_a_matrix_of_far_more_samples_than_markers_is_semi_definite(client, tmp_path, options):
    calls = study(1500, 12, missing=0.01 * bool(options)).calls
    (matrix := kinmul.grm(as_array(calls), client=client, **options)).save(tmp_path / "a")
    wanted, _ = by_formula(
        calls, None, options.get("method", "gcta"), weights=options.get("weights"), mean=True
    )
    assert_matrix(matrix[:], wanted)
    assert np.linalg.eigvalsh(matrix[:])[0] > -1500 * 2.0**-38
    kinmul.verify(tmp_path / "a.grm.bin", as_array(calls), weights=options.get("weights"))


@pytest.mark.parametrize("options", [{"maf": 0.01}, {"exclude": [f"rs{at}" for at in range(200, 300)]}])
def test_a_chromosome_that_the_filters_empty_is_named(client, tmp_path, options):
    (data := study(30, 300)).calls[:, 200:] = 0
    bed = write(data, tmp_path / "a.bed")
    for given in bed, client.upload(bed):
        with pytest.warns(UserWarning, match="they get no matrix: 3.$"):
            assert list(kinmul.grm(given, client=client, loco=True, **options)) == ["not1", "not2"]
    with warnings.catch_warnings(action="error", category=UserWarning):
        kinmul.grm(bed, client=client, loco=True, chr="1,2")
