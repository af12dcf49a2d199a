"""PC-Relate on a real cluster: through Python, the commands, HTTP and the page, and under faults."""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import warnings
from dataclasses import replace
from pathlib import Path

import httpx
import numpy as np
import pandas
import pytest
from playwright.sync_api import expect

import kinmul
from kinmul.client.export import pcs
from kinmul.client.pc_relate import Adjusting, request_pairs
from kinmul.client.requests import AskedJob, Computing, Monitor
from kinmul.data.cohorts.reading import Reading
from kinmul.protocol import models
from tests import needs
from tests.api.test_page import browser, download, page, sign_in  # noqa: F401
from tests.cli.test_kinship import run  # noqa: F401
from tests.client.support import object_of, overwrite
from tests.cluster import KINMUL, running
from tests.examples.test_examples import EXAMPLES
from tests.examples.test_examples import run as run_example
from tests.gateway.test_reading import tile_files
from tests.genotypes.writers import study, write
from tests.pc_relate.plain import BOUND, families, founders, kinships, planted
from tests.pc_relate.test_arrays import untyped_ancestry
from tests.pc_relate.test_missing_calls import two_platforms
from tests.steps.local import exact_components
from tests.waiting import wait_until
from tests.worker.test_drills import left_to_the_culprit, restart, unheld

# ruff: noqa: F811

SEEDS = itertools.count(1)
CALLS = families(603, 9001)
OPTIONS = "--method pc-relate --missing pairwise"


@pytest.fixture(scope="module")
def cluster():
    with running(workers=6) as started:
        yield started


@pytest.fixture
def client(cluster):
    with cluster.connect() as connected:
        yield connected


def related(client, calls, minimum=0.07, **options):
    given = np.where(calls == 3, np.int8(-1), calls.astype(np.int8))
    return kinmul.kinship(given, None, minimum, "pairwise", client, method="pc-relate", **options)


def contents(job):
    return (pairs := job.result()).read().tobytes(), pcs.used_by(pairs).tobytes()


def prepared(client, **code):
    """The last job of a new cohort, and the pairs that it gives on a healthy pool."""
    calls = families(900, 2000, missing=0, seed=next(SEEDS))
    asked = AskedJob(client, calls, None, Reading(), Computing(reuse=False, **code), Monitor())
    request = request_pairs(asked, Adjusting("pc-relate", train=founders(900)), minimum=0.09)
    return request, contents(request.submit())


def assert_as_in_float64(pairs, calls, scores=None, counted=True):
    model, found = pcs.used_by(pairs), pairs.read()
    exact = kinships(calls, model[:, 1:] if scores is None else scores, model[:, 0] > 0, counted)
    assert np.allclose(found["kinship"], exact[found["row"], found["column"]], 0, BOUND, equal_nan=True)
    wanted = np.ones_like(exact) if pairs.outline.minimum is None else exact >= pairs.outline.minimum
    assert np.array_equal(np.column_stack([found["row"], found["column"]]), np.argwhere(np.triu(wanted, 1)))


@pytest.fixture(scope="module")
def saved(cluster, tmp_path_factory):
    write(replace(study(*CALLS.shape), calls=CALLS), (folder := tmp_path_factory.mktemp("relate")) / "a.bed")
    with cluster.connect() as client:
        options = {"client": client, "method": "pc-relate", "missing": "pairwise"}
        kinmul.kinship(folder / "a.bed", min=0.07, **options).save(folder / "a.kin0")
        kinmul.grm(folder / "a.bed", sparse=0.14, **options).save(folder / "a")
    return folder


@pytest.fixture
def here(run, saved, tmp_path):
    shutil.copytree(saved, tmp_path, dirs_exist_ok=True)


def test_with_no_options_it_finds_the_planted_pairs_and_records_each_choice(client):
    pairs = related(client, CALLS)
    assert set(pairs.read()[["row", "column"]].tolist()) == planted(603)
    assert_as_in_float64(pairs, CALLS)
    king, unrelated, ancestry = pairs.provenance["model"]["steps"]
    chosen = client.job(king["value"]).result().unrelated(unrelated["value"])
    assert chosen == np.flatnonzero(pcs.used_by(pairs)[:, 0]).tolist() and len(chosen) == unrelated["samples"]
    assert ancestry["counts"] == {"components": 2} and client.job(ancestry["value"]).state == "done"
    assert f"The {len(chosen)} training samples had no pair" in pairs.provenance["methods"]


def test_many_missing_calls_lose_no_pair(client):
    assert_as_in_float64(
        related(client, calls := families(400, 4000, missing=0.2), train=founders(400)), calls
    )


def test_every_code_gives_the_same_bits(client):
    codes = {}, {"scheme": "uncoded"}, {"scheme": "replicated"}, {"p": 1, "q": 3, "workers": 5}
    assert len({related(client, CALLS, reuse=False, **code).read().tobytes() for code in codes}) == 1


@pytest.mark.parametrize("minimum", [None, -0.01, 0.005, 3])
def test_any_minimum_keeps_just_its_pairs_with_kings_counts(client, minimum):
    calls = families(61, 1001)
    calls[5], scores = 3, exact_components(families(61, 1001), 2)[1]
    pairs = related(client, calls, minimum, pcs=scores, train=founders(61))
    assert_as_in_float64(pairs, calls, scores)
    king = kinmul.kinship(pairs.provenance["inputs"][0]["id"], missing="pairwise", client=client).read()
    assert set(pairs.read()[list(king.dtype.names)].tolist()) <= set(king.tolist())


@pytest.mark.parametrize("count", [0, 3])
def test_a_number_of_components_means_those_of_pca(client, count):
    calls, trains = families(201, 3000, missing=0), founders(201)
    pairs = related(client, calls, pcs=count, train=trains)
    found = kinmul.pca(calls, 3, client, train=trains)
    assert_as_in_float64(pairs, calls, found.scores[:, :count])
    assert np.array_equal(related(client, calls, pcs=found, train=trains).read(), pairs.read()) == bool(count)
    assert "components" not in [each.info.source for each in client.cohorts()]


def test_the_commands_and_http_write_what_python_does(cluster, run, here):
    job = json.loads(run(f"kinship a.bed {OPTIONS} --min 0.07 -o b.kin0 --unrelated keep.txt --json").stdout)
    assert job["reused"] and job["unrelated"] == founders(603).sum()
    assert "fitted by 2 components" in run(f"fetch {job['id']} -o c.kin0").stderr
    matrix = json.loads(run(f"grm a.bed {OPTIONS} --sparse 0.14 -o b --json").stdout)
    run(f"fetch {matrix['id']} -o c")
    for ending in ("kin0", "kin0.pcs", "grm.sp", "grm.id", "grm.pcs"):
        assert len({Path(f"{prefix}.{ending}").read_bytes() for prefix in "abc"}) == 1
    with httpx.Client(base_url=cluster.url, headers={"Authorization": f"Bearer {cluster.token}"}) as http:
        assert http.get(f"/v1/jobs/{job['id']}/text").text == Path("a.kin0").read_text()
        assert http.get(f"/v1/jobs/{matrix['id']}/text").text == Path("a.grm.sp").read_text()
        listed = http.get(f"/v1/jobs/{job['id']}/pairs?limit=1").json()
    values = np.loadtxt("a.kin0", usecols=7)
    assert listed["total"] == len(values) and listed["pairs"][0]["kinship"] == pytest.approx(
        values.max(), 1e-5
    )
    assert listed["degrees"]["parent-child"] == 360 and listed["degrees"]["siblings"] == 60


def test_ctrl_c_in_an_earlier_stage_offers_no_job_to_fetch(cluster, client, tmp_path):
    cohort = client.upload(families(60, 2000, missing=0, seed=next(SEEDS)))
    words = f"kinship {cohort.id} --method pc-relate --min 0.1 -o {tmp_path / 'a.kin0'}".split()
    with (
        cluster.holding(),
        subprocess.Popen(
            [*KINMUL, *words],
            env=os.environ | cluster.env | {"TTY_COMPATIBLE": "1"},  # which shows the job at once
            stderr=subprocess.PIPE,
            text=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        ) as command,
    ):
        assert any("job j-" in line for line in command.stderr)
        command.send_signal(signal.SIGINT)
        said = command.stderr.read()
    assert command.returncode == 130 and "before PC-Relate was submitted" in said and "fetch" not in said


def test_the_matrix_is_twice_the_kinship_in_both_formats(run, here):
    run(f"grm a.bed {OPTIONS} --sparse 0.14 --format saige -o a")
    model, entries = np.loadtxt("a.grm.pcs", usecols=[2, 3, 4]), np.loadtxt("a.grm.sp")
    exact, at = 2 * kinships(CALLS, model[:, 1:], model[:, 0] > 0), entries[:, :2].astype(int)
    assert np.array_equal(at, np.argwhere(np.tril(exact >= 0.14)))
    assert np.abs(entries[:, 2] - exact[tuple(at.T)]).max() < 2 * BOUND
    assert np.array_equal(
        np.loadtxt("a.grm.mtx", comments="%"), [[603, 603, len(at)], *entries + np.array([1, 1, 0])]
    )
    assert Path("a.grm.mtx.sampleIDs.txt").read_text().split() == Path("a.grm.id").read_text().split()[1::2]
    assert "is right" in run("verify a.grm.mtx a.bed --missing pairwise").stderr
    for other in ("--sparse 0.2", "--sparse 0.14 --pcs 1"):
        assert (
            "a.grm.mtx is another matrix" in run(f"grm a.bed {OPTIONS} {other} -o a", succeeds=False).stderr
        )


def test_a_sparse_matrix_names_the_samples_whose_entries_are_nan_or_chance(client, run):
    calls = CALLS[:60].copy()
    calls[3], calls[6, 9:], calls[6, :9] = 3, 3, 1
    write(replace(study(*calls.shape), calls=calls), Path("few.bed"))
    named = "markers that vary: s3 (0 calls), s6 (9 calls). Their"
    assert named in run(f"grm few.bed {OPTIONS} --sparse 0.14 -o few").stderr
    with pytest.warns(UserWarning, match=re.escape(named)):
        kinmul.grm("few.bed", client, sparse=0.14, missing="pairwise", method="plink2").save("plain")


@pytest.mark.parametrize(("name", "column"), [("a.kin0", 7), ("a.grm.sp", 2)])
def test_verify_finds_a_wrong_line_and_a_lost_one(here, name, column):
    assert kinmul.verify(name, "a.bed", missing="pairwise").tolerance <= 10 * BOUND
    assert kinmul.verify(name, "a.bed", missing="pairwise", sample=9).sampled.draws == 9
    lines = Path(name).read_text().splitlines()
    fields = lines[9].split("\t")
    fields[column] = f"{float(fields[column]) + 1e-3:.6g}"
    for changed in (["\t".join(fields)], [], lines[9:10] * 2):
        Path(name).write_text("\n".join([*lines[:9], *changed, *lines[10:], ""]))
        with pytest.raises(kinmul.Corrupt):
            kinmul.verify(name, "a.bed", missing="pairwise")


@pytest.mark.parametrize("cutoff", [None, 0.05], ids=["saved sparse", "computed sparse"])
def test_a_sparse_matrix_of_two_platforms_warns_of_chance_entries(client, tmp_path, cutoff):
    calls = np.random.default_rng(0).binomial(2, 0.3, (80, 20_000)).astype(np.int8)
    calls[:40, 10_500:] = calls[40:, :9500] = -1
    matrix = kinmul.grm(calls, client, sparse=cutoff, missing="pairwise")
    with pytest.warns(UserWarning, match="may be chance") as said:
        matrix.save(tmp_path / "a", **({} if cutoff else {"sparse": 0.05}))
    assert f"({len(np.loadtxt(tmp_path / 'a.grm.sp')) - 80})" in str(said[0].message)


def test_inbred_duplicates_do_not_become_components(client):
    calls = 2 * np.random.default_rng(0).binomial(1, 0.3, (100, 9000))
    assert len(kinmul.kinship(calls[[0, 0, 1, 2]], min=0.0442, client=client).unrelated()) == 3
    again = np.hstack([2 - calls[:3, :20], calls[:3, 20:]])
    with pytest.warns(UserWarning, match="relatives of 103 inbred samples"):
        pairs = related(client, np.vstack([calls, again])).read()
    assert pairs[["row", "column"]].tolist() == [(0, 100), (1, 101), (2, 102)] and min(pairs["kinship"]) > 0.9


def test_kinships_that_a_rare_ancestry_distorts_are_named(client):
    rng = np.random.default_rng(0)
    calls = rng.binomial(2, rng.beta(3, 3, (2, 9000)).repeat([100, 3], axis=0))
    with pytest.warns(UserWarning, match="share the ancestry of these: 100, 101, 102"):
        assert not len(related(client, calls).read())


@pytest.mark.parametrize("count", [None, 0])
def test_two_strangers_of_a_rare_ancestry_get_no_degree_and_are_named(cluster, client, page, tmp_path, count):
    rng, named = np.random.default_rng(0), r"by over half a degree \(1\): 100 and 101"
    calls = rng.binomial(2, rng.beta(3, 3, (2, 9000)).repeat([100, 2], axis=0))
    with pytest.warns(UserWarning, match=named):
        (pairs := related(client, calls, pcs=count)).save(out := tmp_path / "a.kin0")
    text = out.read_text()
    assert pairs.review().degrees == {"unknown": 1} and text.endswith("\tunknown\n")
    assert kinmul.verify(out, calls).pairs == 1
    sign_in(page, cluster.token)
    page.evaluate("job => location.hash = job", pairs.outline.job)
    button = page.locator(f'#downloads button[data-about="{pairs.outline.job}"]', has_text=".kin0").first
    assert download(page, button.inner_text()[2:]).read_text() == text
    for degree in "second", "siblings":
        out.write_text(text.replace("unknown", degree))
        with pytest.raises(kinmul.Corrupt, match="wrong DEGREE"):
            kinmul.verify(out, calls)

    matrix = kinmul.grm(calls, client, sparse=0.14, method="pc-relate", pcs=count)
    with pytest.warns(UserWarning, match=named):
        assert matrix.read()[-2].tolist() == (101, 100, 9000, 2 * pairs.read()["kinship"][0])
    with pytest.warns(UserWarning, match=named):
        client.job(matrix.outline.job).result().save(tmp_path / "a")
    [doubted] = json.loads((tmp_path / "a.grm.json").read_text())["doubted_by_king"]
    assert [each["row"] for each in doubted] == [100, 101]


def test_an_inbred_family_that_passes_for_an_ancestry_is_named_and_can_be_overridden(client, tmp_path):
    rng = np.random.default_rng(0)
    strangers = rng.binomial(2, frequencies := rng.uniform(0.1, 0.9, 9000), (151, 9000))
    parents = rng.binomial(1, strangers[-1] / 2, (2, 8, 9000)) + rng.binomial(1, frequencies, (2, 8, 9000))
    calls = np.vstack([strangers[:-1], rng.binomial(1, parents / 2).sum(axis=0)])
    named = re.escape(f"for an ancestry: {', '.join(map(str, range(150, 158)))} (8 samples).") + ".*--train"
    with pytest.warns(UserWarning, match=named):
        assert client.job(related(client, calls).outline.job).result().save(tmp_path / "a.kin0") == 0
    with pytest.warns(UserWarning, match=named):
        kinmul.grm(calls, client, sparse=0.14, method="pc-relate").save(tmp_path / "a")
    for name in "a.kin0.json", "a.grm.json":
        [group] = json.loads((tmp_path / name).read_text())["small_ancestries"]
        assert [each["row"] for each in group] == list(range(150, 158))
    overridden = related(client, calls, train=np.arange(158) <= 150)
    assert len(overridden.read()) == 28 and "for an ancestry" not in str(overridden.warnings())
    assert "for an ancestry" not in str(related(client, CALLS).warnings())


@pytest.mark.parametrize(
    ("main", "part"),
    [("a.grm.mtx", "a.grm.mtx.sampleIDs.txt"), ("a.grm.sp", "a.grm.pcs"), ("a.kin0", "a.kin0.pcs")],
)
def test_verify_reads_the_ids_in_every_file(client, here, main, part):
    job = json.loads(Path("a.grm.json").read_text())["provenance"]["job"]
    client.job(job).result().save("a", format="saige")
    assert "taken on trust" not in str(kinmul.verify(main, "a.bed", missing="pairwise").caveats)
    assert "taken on trust" in kinmul.verify(main, "a.bed", missing="pairwise", sample=9).caveats[0]
    text = Path(part).read_text()
    for changed in re.sub(r"\bs5\b", "s6", text), "".join(text.splitlines(keepends=True)[:-1]), None:
        Path(part).write_text(changed) if changed else Path(part).unlink()
        with pytest.raises(kinmul.KinmulError, match=re.escape(part)):
            kinmul.verify(main, "a.bed", missing="pairwise")


def test_verify_notices_that_components_were_dropped(client, here):
    kinmul.kinship("a.bed", None, 0.07, "pairwise", client, method="pc-relate", pcs=0).save("b.kin0")
    for ending in "kin0", "kin0.pcs":
        Path(f"b.{ending}").replace(f"a.{ending}")
    with pytest.raises(kinmul.Corrupt, match="has 0 components"):
        kinmul.verify("a.kin0", "a.bed", missing="pairwise")


@pytest.mark.parametrize("count", [None, 3])
def test_relatives_in_a_given_training_set_do_not_become_components(client, count):
    calls = (rng := np.random.default_rng(0)).binomial(2, 0.3, (100, 9000))
    calls[1], calls[3] = calls[0], rng.binomial(1, calls[2] / 2) + rng.binomial(1, 0.3, 9000)
    with pytest.warns(UserWarning) as said:
        pairs = related(client, calls, pcs=count, train=np.ones(100, bool)).to_pandas()
    assert pairs["DEGREE"].tolist() == ["duplicate", "parent-child"]
    assert "did not train (2)" in str(said[0].message)


def test_the_samples_of_a_smaller_array_train_too(client):
    rows = np.arange(200)
    pairs = related(client, calls := two_platforms(rows >= 170, rows % 10 > 0))
    assert pairs.read()[["row", "column"]].tolist() == [(180, 200)]
    assert pcs.used_by(pairs)[:, 0].sum() > 190
    counted = np.ones(calls.shape, bool)
    counted[170::10, :4000] = False  # which only these four from abroad have
    assert_as_in_float64(pairs, calls, pcs.used_by(pairs)[:, 1:2], counted)


def test_an_ancestrys_only_fully_typed_sample_and_its_child_are_of_the_first_degree(client, tmp_path):
    rows = np.arange(200)
    calls = two_platforms(rows >= 170, (rows >= 170) & (rows != 180))
    (pairs := related(client, calls)).save(out := tmp_path / "a.kin0")
    assert pairs.read()[["row", "column", "kinship"]].tolist() == [(180, 200, pytest.approx(0.25, abs=0.03))]
    assert kinmul.verify(out, np.where(calls == 3, -1, calls.astype(np.int8)), missing="pairwise").pairs == 1


@pytest.mark.parametrize("scores", [None, np.arange(201.0)[:, None] // 170], ids=["found", "given"])
def test_markers_that_an_ancestrys_training_samples_lack_do_not_count_for_it(
    cluster, client, page, tmp_path, scores
):
    calls, trains = untyped_ancestry()
    given = np.where(calls == 3, -1, calls.astype(np.int8))
    with pytest.warns(UserWarning, match=r"their ancestry lack them \(3\): 198, 199, 200"):
        pairs = related(client, calls, 0.0442, train=trains, pcs=scores)
        matrix = kinmul.grm(
            given, client, sparse=0.0884, missing="pairwise", method="pc-relate", train=trains, pcs=scores
        )
    assert pairs.read()[["row", "column", "kinship"]].tolist() == [(180, 200, pytest.approx(0.25, abs=0.03))]
    assert "from 1 principal component," in pairs.provenance["methods"]
    pairs.save(out := tmp_path / "a.kin0")
    matrix.save(tmp_path / "a")
    assert kinmul.verify(out, given, missing="pairwise").pairs == 1
    assert kinmul.verify(tmp_path / "a.grm.sp", given, missing="pairwise").tolerance < 1e-3

    text = pcs.beside(out).read_text()
    assert text.startswith("#FID\tIID\tTRAINED\tPC1\tGROUP1\n")
    assert pcs.GivenComponents.read(str(pcs.beside(out))).scores.shape == (201, 1)
    sign_in(page, cluster.token)
    page.evaluate("job => location.hash = job", pairs.outline.job)
    # The page first shows the newest job, which is the matrix and has a .pcs file too.
    button = page.locator(f'#downloads button[data-about="{pairs.outline.job}"]', has_text=".pcs")
    assert download(page, button.inner_text()[2:]).read_text() == text
    pcs.beside(out).write_text(text.removesuffix("1\n") + "0\n")
    with pytest.raises(kinmul.Corrupt, match="training samples lack"):
        kinmul.verify(out, given, missing="pairwise")


def test_a_number_of_components_makes_no_relatives_on_a_smaller_array(client, tmp_path):
    calls = families(300, 30_000, missing=0)
    calls[np.arange(300) % 7 < 5, 6000:] = 3
    (pairs := related(client, calls, pcs=2)).save(out := tmp_path / "a.kin0")
    assert set(pairs.read()[["row", "column"]].tolist()) <= planted(300)
    given = np.where(calls == 3, -1, calls.astype(np.int8))
    assert kinmul.verify(out, given, missing="pairwise").pairs > 290
    kinmul.pca(given, 2, client, train=founders(300), missing="pairwise").save(tmp_path / "a")
    assert kinmul.verify(tmp_path / "a.eigenvec", given, missing="pairwise").provenance_compared


@pytest.mark.parametrize("count", [None, 1])
def test_an_ancestry_that_was_typed_on_a_small_array_trains(client, count):
    rng = np.random.default_rng(0)
    calls = rng.binomial(2, rng.beta(3, 3, (2, 9000)).repeat([100, 40], axis=0))
    calls[100:, 1000:] = 3
    assert not len(related(client, calls, 0.0884, pcs=count).read())


def test_failed_samples_that_share_few_markers_do_not_train_a_number_of_components(client):
    calls = (rng := np.random.default_rng(0)).binomial(2, 0.3, (60, 30_000))
    calls[40:][rng.random((20, 30_000)) > 0.02] = 3
    assert np.array_equal(pcs.used_by(related(client, calls, pcs=2))[:, 0], np.arange(60) < 40)


def test_a_small_array_trains_a_number_of_components_however_many_markers_the_cohort_has(client):
    rng = np.random.default_rng(0)
    calls = rng.binomial(2, rng.beta(3, 3, (2, 60_000)).repeat([60, 20], axis=0))
    calls[60:, 1000:] = 3
    assert pcs.used_by(pairs := related(client, calls, 0.0884, pcs=1))[60:, 0].sum() > 15
    assert not len(pairs.read())


def test_failed_samples_that_could_show_a_second_degree_do_not_train_a_number_of_components(client):
    calls = (rng := np.random.default_rng(0)).binomial(2, 0.3, (50, 200_000))
    calls[40:][rng.random((10, 200_000)) > 0.01] = 3
    assert np.array_equal(pcs.used_by(related(client, calls, pcs=2))[:, 0], np.arange(50) < 40)


def test_nearly_empty_samples_in_a_given_training_set_do_not_become_components(client):
    calls = families(100, 9000)
    calls[3::10, 3:] = 3
    with pytest.warns(UserWarning, match=r"did not train \(10\)"):
        pairs = related(client, calls, pcs=2, train=founders(100)).read()
    assert set(pairs[pairs["nsnp"] > 3][["row", "column"]].tolist()) <= planted(100)


def test_chance_pairs_cost_no_place_in_the_training_set_and_are_named_in_an_unrelated_set(client):
    calls = np.random.default_rng(0).binomial(2, 0.3, (80, 20_000))
    calls[:40, 10_050:] = calls[40:, :9950] = 3
    king, _, fitted = related(client, calls).provenance["model"]["steps"]
    assert fitted["samples"] == 80
    with pytest.warns(UserWarning, match="may be chance") as said:
        kept = client.job(king["value"]).result().unrelated()
    assert f"({80 - len(kept)})" in str(said[0].message)
    calls[:, 40:] = 3
    with pytest.raises(kinmul.Refused, match="80 samples have too few calls"):
        related(client, calls)


@pytest.mark.parametrize("count", [None, 2])
def test_verify_rechecks_the_components_and_the_training_set_that_the_service_chose(client, tmp_path, count):
    """A faulty service is played by a result of other choices, under the provenance of a sound one."""
    calls, out = families(100, 9000), tmp_path / "a.kin0"
    given = np.where(calls == 3, -1, calls.astype(np.int8))
    (sound := related(client, calls, pcs=count)).save(out)
    assert "taken on trust" not in str(kinmul.verify(out, given, missing="pairwise").caveats)
    trains = pcs.used_by(sound)[:, 0] > 0
    scores = kinmul.pca(given, 3, client, train=trains, missing="pairwise").scores
    moved = scores[:, :2] * np.where(trains, 1, 0.9)[:, None]
    for fault, choices in (
        ("components", {"pcs": scores[:, [0, 2]], "train": trains}),
        ("components", {"pcs": moved, "train": trains}),
        ("5 is left out, and related to nobody", {"pcs": count, "train": trains & (np.arange(100) != 5)}),
    ):
        related(client, calls, **choices).save(out)
        assert "taken on trust" in kinmul.verify(out, given, missing="pairwise").caveats[0]
        notes = json.loads((described := tmp_path / "a.kin0.json").read_text())
        *steps, last = sound.provenance["model"]["steps"]
        notes["provenance"]["model"]["steps"] = [*steps, last | {"samples": int(choices["train"].sum())}]
        described.write_text(json.dumps(notes))
        with pytest.raises(kinmul.Corrupt, match=f"does not follow from .*{fault}"):
            kinmul.verify(out, given, missing="pairwise")


@pytest.mark.parametrize("method", ["king", "pc-relate"])
def test_verify_rechecks_an_unrelated_set(client, run, method):
    calls = CALLS[:60].copy()
    calls[5, 40:] = 3
    write(replace(study(*calls.shape), calls=calls), Path("a.bed"))
    run(f"kinship a.bed --method {method} --missing pairwise --min 0.0884 -o a.kin0 --unrelated keep")
    assert "keep is an unrelated set" in run("verify a.kin0 a.bed --missing pairwise --unrelated keep").stderr
    kept, everybody = Path("keep").read_text(), Path("a.fam").read_text().splitlines()
    line = ["\t".join(each.split()[:2]) + "\n" for each in everybody]
    for fault, changed in {
        "are in it, and related": kept + line[7],
        "s5 is in it, and is poorly called": kept + line[5],
        "s4 is left out": kept.replace(line[4], ""),
        "repeats a sample": kept + line[4],
        "names none": kept + "0\tnobody\n",
    }.items():
        Path("keep").write_text(changed)
        with pytest.raises(kinmul.Corrupt, match=fault):
            kinmul.verify("a.kin0", "a.bed", missing="pairwise", unrelated="keep")


@pytest.mark.parametrize("method", ["king", "pc-relate"])
def test_verify_takes_the_same_peoples_vcf_for_their_bed_and_the_reverse(client, tmp_path, method):
    people, out, keep = replace(study(60, 9001), calls=CALLS[:60]), tmp_path / "a.kin0", tmp_path / "keep"
    bed, vcf = (write(people, tmp_path / name) for name in ("a.bed", "a.vcf"))
    for made_from, given in (vcf, bed), (bed, vcf):
        kinmul.kinship(made_from, None, 0.1, "pairwise", client, method=method, unrelated=keep).save(out)
        verified = kinmul.verify(out, given, missing="pairwise", unrelated=keep)
        assert verified.pairs and ("a.vcf has no FIDs" in str(verified.caveats)) == (given is vcf)
    for path in keep, out:
        path.write_text(re.sub(r"(?m)^fs\d+", "0", path.read_text()))
        with pytest.raises(kinmul.Corrupt, match=re.escape(str(path))):
            kinmul.verify(out, bed, missing="pairwise", unrelated=keep)


@pytest.mark.parametrize("filtered", ["first", "batch", "whole", "first batch whole"])
def test_verify_filters_each_part_of_a_grown_cohort_as_it_was_filtered(client, tmp_path, filtered):
    people, out = replace(study(60, 3000), calls=families(60, 3000)), tmp_path / "a.kin0"
    first, batch = (
        write(people.take(slice(40)), tmp_path / "a.bed"),
        write(people.take(slice(40, 60)), tmp_path / "b.bed"),
    )
    given = {"missing": "pairwise", "absent": "missing"}
    own = {part: given | {"maf": 0.06 if part in filtered else None} for part in ("first", "batch", "whole")}
    grown = client.append(client.upload(first, **own["first"]), batch, align=True, **own["batch"])
    kinmul.kinship(grown, min=0.1, client=client, **own["whole"]).save(out)
    assert kinmul.verify(out, first, batches=[batch], align=True, maf=0.06, **given).provenance_compared
    with pytest.raises(kinmul.Refused, match="was not made from"):
        kinmul.verify(out, first, batches=[batch], align=True, maf=0.1, **given)


@pytest.mark.parametrize(("of_batches", "midway"), [({"chr": "1,2"}, {}), ({}, {"maf": 0.1})])
def test_verify_follows_a_filter_of_the_batches_alone_or_between_them(client, tmp_path, of_batches, midway):
    people, given = study(60, 900), {"missing": "pairwise", "absent": "missing"}
    first, *batches = (
        write(people.take(slice(top, top + 20)), tmp_path / f"{top}.bed") for top in (0, 20, 40)
    )
    grown = client.append(client.upload(first, **given), batches[0], align=True, **given, **of_batches)
    grown = grown.filter("filtered", **midway) if midway else grown
    grown = client.append(grown, batches[1], align=True, **given, **of_batches)
    kinmul.multiply(grown, client=client, **given).save(out := tmp_path / "t.npy")
    assert kinmul.verify(
        out, first, batches=batches, align=True, **given | of_batches | midway
    ).provenance_compared


def test_verify_gives_a_choice_of_markers_to_the_other_cohort_too(client, tmp_path):
    people, given = study(60, 900), {"missing": "pairwise"}
    first, batch, other = (
        write(people.take(slice(top, top + 20)), tmp_path / f"{top}.bed") for top in (0, 20, 40)
    )
    sides = client.append(client.upload(first), batch), client.upload(other, chr="1,2")
    kinmul.multiply(*sides, client=client, align=True, **given).save(out := tmp_path / "t.npy")
    assert kinmul.verify(
        out, first, other, batches=[batch], align=True, chr="1,2", **given
    ).provenance_compared


@pytest.mark.parametrize("grown", [False, True], ids=["uploaded", "grown"])
@pytest.mark.parametrize("filtered", ["a", "b", "ab"])
def test_verify_gives_a_filter_only_to_the_cohorts_that_had_it(client, tmp_path, filtered, grown):
    people = replace(study(90, 2000), calls=families(90, 2000))
    given = {"missing": "pairwise", "align": True, "absent": "missing"}
    first, batch, other = (
        write(people.take(slice(top, top + 30)), tmp_path / f"{top}.bed") for top in (0, 30, 60)
    )
    a, b = (
        client.upload(file, missing="pairwise", maf=0.1 if side in filtered else None)
        for side, file in zip("ab", (first, other), strict=True)
    )
    a = client.append(a, batch, **given) if grown else a
    kinmul.multiply(a, b, client=client, **given).save(table := tmp_path / "t.npy")
    kinmul.kinship(a, b, 0.0442, client=client, **given).save(pairs := tmp_path / "t.kin0")
    for out in table, pairs:
        assert kinmul.verify(out, first, other, batches=[batch] * grown, maf=0.1, **given).provenance_compared
        with pytest.raises(kinmul.Refused):
            kinmul.verify(out, first, other, batches=[batch] * grown, maf=0.2, **given)


def test_verify_follows_a_filter_that_one_cohort_had_and_then_both(client, tmp_path):
    people = replace(study(60, 2000), calls=families(60, 2000))
    first, other = (write(people.take(slice(top, top + 30)), tmp_path / f"{top}.bed") for top in (0, 30))
    given = {"missing": "pairwise", "absent": "missing", "maf": 0.1}
    stored, out = client.upload(first, **given), tmp_path / "t.kin0"
    kinmul.kinship(stored, other, 0.0442, client=client, align=True, **given).save(out)
    assert kinmul.verify(out, first, other, align=True, **given).provenance_compared


def test_verify_aligns_a_grown_cohort_as_a_whole_only_if_its_job_did(client, tmp_path):
    people, at, given = (
        replace(study(60, 3000), calls=families(60, 3000)),
        tmp_path.joinpath,
        {"missing": "pairwise", "absent": "missing"},
    )
    parts = {
        "a": (slice(30), slice(1, None)),
        "b": (slice(30, 45), slice(9, None)),
        "same": (slice(45, 60), slice(1, None)),
        "more": (slice(45, 60), slice(None)),
    }
    for name, part in parts.items():
        write(people.take(*part), at(f"{name}.bed"))
        *lines, last = at(f"{name}.bim").read_text().splitlines()
        at(f"{name}.bim").write_text("\n".join([*lines, "\t".join([*last.split()[:4], "A", "T\n"])]))
    grown = client.append(client.upload(at("a.bed"), **given), at("b.bed"), align=True, **given)
    again = {"batches": [at("b.bed")], "align": True, **given}
    kinmul.pca(grown, 2, client, **given).save(at("p"))
    assert kinmul.verify(at("p.eigenvec"), at("a.bed"), **again).provenance_compared
    for other in at("same.bed"), at("more.bed"):
        kinmul.multiply(grown, other, client=client, align=other.stem == "more", **given).save(at("t.zarr"))
        assert kinmul.verify(at("t.zarr"), at("a.bed"), other, **again).provenance_compared


def test_new_pairs_pass_verify_with_poorly_called_samples_and_never_for_all_pairs(cluster, client, tmp_path):
    calls, out = np.where(CALLS[:40] == 3, -1, CALLS[:40].astype(np.int8)), tmp_path / "a.kin0"
    calls[[5, 35], 40:] = -1
    grown = client.append(client.upload(calls[:30], missing="pairwise"), calls[30:], missing="pairwise")
    with pytest.warns(UserWarning, match="too few calls"):
        (pairs := kinmul.kinship(grown, calls[30:], 0.1, "pairwise", client, new=True)).save(out)
    assert [(each.cohort, each.row) for each in pairs.poorly_called()] == [(1, 35), (2, 5)]
    assert kinmul.verify(out, calls, calls[30:], missing="pairwise").pairs
    with httpx.Client(base_url=cluster.url, headers={"Authorization": f"Bearer {cluster.token}"}) as http:
        jobs = (
            kinmul.kinship(grown, None, 0.1, "pairwise", client, new=new).outline.job for new in (False, True)
        )
        whole, new = (http.get(f"/v1/jobs/{job}/text").text for job in jobs)
    (bare := tmp_path / "bare.kin0").write_text(whole)
    assert kinmul.verify(bare, calls, min=0.1, missing="pairwise").pairs
    for text in new, whole.replace("\n0\t7\t", "\n0\t6\t"):
        bare.write_text(text)
        with pytest.raises(kinmul.Corrupt, match="is wrong"):
            kinmul.verify(bare, calls, min=0.1, missing="pairwise")


@pytest.mark.parametrize(
    ("command", "name"), [("multiply", "a.npy"), ("multiply", "a.zarr"), ("kinship", "a.kin0"), ("grm", "a")]
)
def test_saving_without_room_names_the_file_and_keeps_the_earlier_one(
    cluster, client, tmp_path, command, name
):
    (result := getattr(kinmul, command)(CALLS[:60, :2000] % 3, client=client)).save(tmp_path / name)
    before = {each: each.is_file() and each.read_bytes() for each in tmp_path.rglob("*")}
    fetch = [
        "sh",
        "-c",
        f'ulimit -f 2; "$0" -B -m kinmul fetch {result.outline.job} -o {name}',
        sys.executable,
    ]
    ended = subprocess.run(fetch, cwd=tmp_path, env=os.environ | cluster.env, capture_output=True, text=True)
    assert ended.returncode == 1 and re.search(f"{name}.* was not saved, for lack of room", ended.stderr)
    assert {each: each.is_file() and each.read_bytes() for each in tmp_path.rglob("*")} == before


def test_verify_checks_the_poorly_called_samples_and_the_counts_of_degrees(client, tmp_path):
    calls = np.where(CALLS[:30] == 3, -1, CALLS[:30].astype(np.int8))
    calls[5, 40:] = -1
    with pytest.warns(UserWarning, match="too few calls"):
        kinmul.kinship(calls, None, 0.07, "pairwise", client).save(out := tmp_path / "a.kin0")
    assert kinmul.verify(out, calls, missing="pairwise").pairs
    notes = json.loads((described := tmp_path / "a.kin0.json").read_text())
    for changed in {"poorly_called": []}, {"review": notes["review"] | {"degrees": {}}}:
        described.write_text(json.dumps(notes | changed))
        with pytest.raises(kinmul.Corrupt, match="does not have the right"):
            kinmul.verify(out, calls, missing="pairwise")


def test_no_output_replaces_a_list_or_the_components(client, run, here):
    Path("given").write_text(listed := Path("a.grm.id").read_text())
    for option in "pcs", "train":
        with pytest.raises(kinmul.Refused, match="is an input"):
            related(client, CALLS, unrelated="given", **{option: "given"})
    fetch = f"fetch {json.loads(Path('a.kin0.json').read_text())['provenance']['job']}"
    assert "is an input" in run(f"{fetch} -o given --prefer given --unrelated x", succeeds=False).stderr
    assert "written twice" in run(f"{fetch} -o b.kin0 --unrelated b.kin0.pcs", succeeds=False).stderr
    assert Path("given").read_text() == listed


def test_a_file_of_components_may_have_any_order_and_more_samples(run, here):
    heading, *lines = Path("a.kin0.pcs").read_text().splitlines()
    Path("train.txt").write_text("\n".join(line for line in lines if line.split()[2] == "1"))
    Path("given.txt").write_text("\r\n".join([heading, "F\tnew\t0\t1\t2", *lines[::-1]]), "utf-8-sig")
    run(f"kinship a.bed {OPTIONS} --min 0.07 --pcs given.txt --train train.txt -o b.kin0")
    assert np.allclose(*(np.loadtxt(f"{each}.kin0", usecols=[4, 7]) for each in "ab"), 0, BOUND)
    steps = json.loads(Path("b.kin0.json").read_text())["provenance"]["model"]["steps"]
    assert [step["value"] for step in steps[:2]] == ["train.txt", "given.txt"]


@pytest.mark.parametrize(
    ("command", "message"),
    [
        ("kinship a.bed --pcs 2 -o b", "add --method pc-relate"),
        (f"kinship a.bed a.bed {OPTIONS} -o b", "within one cohort"),
        (f"kinship a.bed {OPTIONS} --pcs -1 -o b", "from 0 to 200"),
        (f"kinship a.bed {OPTIONS} --pcs few.txt -o b", "lacks 599 of the 603 samples"),
        (f"kinship a.bed {OPTIONS} --pcs a.bim -o b", "line 1 of a.bim is damaged"),
        (f"kinship a.bed {OPTIONS} --pcs absent -o b", "absent"),
        (f"kinship a.bed {OPTIONS} --pcs 3 --train few.txt -o b", "needs at least 5 unrelated"),
        (f"kinship a.bed {OPTIONS} --pcs a.kin0.pcs -o a.kin0", "is an input of this command"),
        ("kinship a.bed --method pc-relate -o b", "--missing pairwise"),
        (f"grm a.bed {OPTIONS} -o b", "give a cutoff"),
        ("grm a.bed --format saige -o b", "give a cutoff"),
    ],
)
def test_a_mistake_is_refused_and_leaves_no_cohort(client, run, here, command, message):
    Path("few.txt").write_text("\n".join(Path("a.kin0.pcs").read_text().splitlines()[:5]))
    before = len(client.cohorts())
    assert message in run(command, succeeds=False).stderr
    assert len(client.cohorts()) == before


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"b": None}, "b must hold"),
        ({"pcs": 9}, "with 9 components, b must hold"),
        ({"max_passes": 3}, "does not take max_passes"),
        ({"reducer": "pc-relate-grm", "minimum": None}, "is sparse"),
        ({"reducer": "ancestry"}, "does not take b or minimum or pcs"),
    ],
)
def test_a_request_that_makes_no_sense_is_refused(client, saved, fields, message):
    made = json.loads((saved / "a.kin0.json").read_text())["provenance"]
    sound = {"a": made["inputs"][0]["id"], "b": made["model"]["id"], "reducer": "pc-relate", "pcs": 2}
    with pytest.raises(kinmul.Refused, match=message):
        client.submit_request(models.Submission(**sound | {"minimum": 0.1, "missing": "pairwise"} | fields))


def test_a_model_is_not_taken_for_genotypes(client, saved):
    model = json.loads((saved / "a.kin0.json").read_text())["provenance"]["model"]["id"]
    with pytest.raises(kinmul.Refused, match="and no genotypes"):
        client.submit_request(models.Submission(a=model, reducer="kinship", missing="pairwise"))


def test_the_model_is_private_and_a_shared_result_needs_none(cluster, client):
    request, expected = prepared(client)
    job, token = request.submit(), client.add_user("colleague")
    client.cohort(request.submission.a).share_with("colleague")
    with cluster.connect(token) as colleague:
        with pytest.raises(kinmul.Refused, match=f"no cohort.*{request.submission.b}"):
            colleague.submit_request(request.submission)
        job.share_with("colleague")
        assert contents(colleague.job(job.id)) == expected


def test_the_model_goes_with_its_job_and_a_colleague_can_neither_keep_nor_share_one(cluster, client):
    request, _ = prepared(client)
    cohort, token = client.cohort(request.submission.a), client.add_user("borrower")
    cohort.share_with("borrower")
    with cluster.connect(token) as borrower:

        def stored():
            return {each.id for each in borrower.cohorts()} - {cohort.id}

        options = {"min": 0.09, "client": borrower, "method": "pc-relate", "pcs": 2}
        first, second = (borrower.job(kinmul.kinship(cohort.id, **options).outline.job) for _ in range(2))
        kept = second.info.b
        with pytest.raises(kinmul.Refused, match="cannot share"):
            borrower.cohort(kept).share_with("admin")
        first.delete()
        wait_until(lambda: stored() == {kept}, "the deleted job's model to go")
        cohort.stop_sharing_with("borrower")
        assert not stored()


def test_a_tile_that_rots_is_computed_again_from_other_copies_of_the_cohort_and_its_model(cluster, client):
    calls = families(300, 2000, seed=next(SEEDS))
    job = client.job((pairs := related(client, calls)).outline.job)
    expected = pairs.read()
    job.wait(archived=True)
    related(client, calls)
    client.cohort(job.info.a).delete()
    assert job.info.b not in [each.id for each in client.cohorts()]
    wait_until(lambda: not tile_files(*cluster.workers, job=job), "the workers' copies to go")
    overwrite(cluster, object_of(cluster, job.id, 0), b"rotten")
    with pytest.raises(kinmul.Corrupt, match="of job"):
        client.job(job.id).result().tile(0)
    assert np.array_equal(job.result().read(), expected) and job.report()["epoch"] > 1


def test_a_job_outlives_its_cohorts_and_passes_frozen_workers(cluster, client):
    request, expected = prepared(client, p=2, q=2, workers=6)
    with cluster.holding("multiply"):
        job = request.submit()
        for cohort in reversed(request.uploaded):
            cohort.delete()
        wait_until(lambda: job.report()["workers"], "the job's workers")
        cluster[job.report()["workers"][0]].freeze()
    assert contents(job) == expected
    cluster.revive()


@pytest.mark.parametrize("drill", ["miscompute", "misreduce", "misread"])
def test_a_faulty_worker_is_caught_and_nobody_else(cluster, client, drill):
    request, expected = prepared(client, p=2, q=3, workers=6)
    restart(cluster, culprit := cluster.workers[0], unheld(drill))
    cluster.wait_for_state("live")
    job = left_to_the_culprit(cluster, "multiply", request.submit)
    assert contents(job) == expected
    assert [each.name for each in client.workers() if each.quarantined] == [culprit.name]
    cluster.revive()


@needs.program("plink2")
def test_the_worked_example_goes_from_a_vcf_to_all_files(cluster, tmp_path):
    calls = np.repeat(families(300, 12_000), [2] * 2000 + [1] * 10_000, axis=1)  # some markers are in LD
    calls[4, calls[4] != calls[5]] = 1  # contaminated
    write(people := replace(study(*calls.shape), calls=calls), tmp_path / "study.vcf.gz")
    run_example(["sh", EXAMPLES / "relatives.sh", "study.vcf.gz", "out"], tmp_path, cluster.env)
    found = np.loadtxt(tmp_path / "out.kin0", str, skiprows=1, usecols=[1, 3, 4])
    assert {tuple(map(people.samples.index, line[:2])) for line in found} == planted(300)
    assert 11_000 < found[:, 2].astype(int).max() < 12_000
    kept = (tmp_path / "out.grm.mtx.sampleIDs.txt").read_text().split()
    assert kept == people.samples[:4] + people.samples[5:]
    assert 299 + 300 <= len(np.loadtxt(tmp_path / "out.grm.sp")) < 650


def test_a_grown_or_filtered_cohort_gives_what_a_fresh_upload_would(client):
    calls = families(700, 1500, missing=0, seed=next(SEEDS))
    options = {"min": 0.1, "client": client, "method": "pc-relate"}
    kinmul.kinship(first := client.upload(calls[:600], "growing"), **options)
    grown = client.append(first, calls[600:])
    for filters in ({}, {"maf": 0.2}):
        fresh = kinmul.kinship(calls, reuse=False, **options, **filters)
        expected = fresh.read()
        client.job(fresh.outline.job).delete()
        assert np.array_equal(kinmul.kinship(grown, **options, **filters).read(), expected)


@pytest.mark.parametrize(
    ("name", "format"), [("P7 mother", "gcta"), ("P7 mother", "saige"), ("P7,a", "saige")]
)
def test_no_matrix_is_saved_with_an_id_that_its_reader_would_split(client, tmp_path, name, format):
    frame = pandas.DataFrame(CALLS[:3, :500] % 3, index=[name, "P7", "P8"])
    with pytest.raises(kinmul.Refused, match=f"would misread the ID '{name}'"):
        kinmul.grm(frame, client, sparse=0.05).save(tmp_path / "a", format=format)
    assert not list(tmp_path.iterdir())
    kinmul.grm(frame, client).save(tmp_path / "a", format="gemma")


def test_the_page_has_the_files_and_the_warnings_of_the_command_line(cluster, client, page, tmp_path):
    def shown(result, stem, ending=""):
        """Compares all files and words, and returns what saving them has warned of."""
        (folder := tmp_path / result.outline.job).mkdir()
        with warnings.catch_warnings(record=True, action="always", category=UserWarning) as said:
            result.save(folder / f"{stem}{ending}")
        page.evaluate("job => location.hash = job", result.outline.job)
        buttons = page.locator(f"#downloads button[data-about={result.outline.job}]")
        expect(buttons).to_have_count(len(saved := list(folder.iterdir())))
        for path in saved:
            read = json.loads if path.suffix == ".json" else bytes.splitlines
            assert read(download(page, path.name).read_bytes()) == read(path.read_bytes()), path.name
        warned = [str(each.message) for each in said if each.category is UserWarning]
        expect(page.locator("#summary .description")).to_have_text(result.describe().splitlines())
        expect(page.locator("#summary .warning")).to_have_text(warned)
        return warned

    rng = np.random.default_rng(0)
    calls = rng.binomial(2, rng.beta(3, 3, (2, 9000)).repeat([60, 2], axis=0)).astype(np.uint8)
    calls[1], calls[4, 9:], calls[5:15, 4600:], calls[15:25, :4400] = calls[0], 3, 3, 3
    calls[30], calls[:, 7], calls[3] = 1, 0, 3
    x, y = (
        write(replace(study(*calls.shape), calls=each), tmp_path / f"{name}.bed")
        for name, each in (("x", calls), ("y", calls[[*range(40), 41, 40, *range(42, 62)]]))
    )
    given = {"client": client, "missing": "pairwise"}
    sign_in(page, cluster.token)
    adjusted = {"method": "pc-relate", "pcs": rng.normal(size=(62, 1)), **given}
    for pairs, stem in (
        (kinmul.kinship(x, y, 0.0442, **given), "x-y"),
        (kinmul.kinship(x, None, 0.0442, **adjusted), "x-ancestry"),
    ):
        poor, *others = shown(pairs, stem, ".kin0")
        assert "too few calls" in poor and others == str(pairs.review()).splitlines()[1:] and len(others) > 1
    for options, stem in (given, "x"), (adjusted, "x-ancestry"):
        assert "too few calls" in shown(kinmul.grm(x, sparse=0.05, **options), stem)[-1]
    for method in "plink2", "vanraden":
        shown(kinmul.grm(x, method=method, **given), "x")
        expect(page.locator(".scale")).to_contain_text("≤ -0.")
    shown(large := kinmul.multiply(x, above=9000, **given), "x", ".tsv")
    expect(page.locator("#entries")).to_have_text(f"{len(large.read()):,} entries.")
    [caution] = shown(components := kinmul.pca(x, 2, train=np.arange(62) > 24, **given), "x")
    assert "(2): s3 (0 calls), s4 (9 calls)" in caution
    expect(page.locator("#table .legend span")).to_have_text(["37 trained", "24 projected"])
    [caution] = shown(kinmul.project(y, tmp_path / components.outline.job / "x", **given), "y-x_loadings")
    assert "for lack of calls" in caution


def test_the_page_counts_the_samples_that_trained_a_model(cluster, page, saved):
    sign_in(page, cluster.token)
    fitted = json.loads((saved / "a.kin0.json").read_text())["provenance"]["model"]["steps"][-1]
    page.evaluate("job => location.hash = job", fitted["value"])
    expect(page.locator("#table .legend")).to_contain_text(f"{fitted['samples']} trained")
    with cluster.connect() as client:
        [scores, _] = client.job(fitted["value"]).result().save(saved / "ancestry")
    assert download(page, "a.eigenvec").read_text() == scores.read_text()


def test_the_page_lists_the_pairs_and_saves_the_commands_file(cluster, page, saved):
    sign_in(page, cluster.token)
    job = json.loads((saved / "a.kin0.json").read_text())["provenance"]["job"]
    page.evaluate("job => location.hash = job", job)
    expect(page.locator("#table")).to_contain_text("360 parent and child")
    assert download(page, "a-ancestry.kin0").read_text() == (saved / "a.kin0").read_text()
