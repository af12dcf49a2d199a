import json
import os
import subprocess
from dataclasses import replace
from itertools import product
from pathlib import Path

import numpy as np
import psycopg
import pytest

import kinmul
from kinmul.ledger import connect
from kinmul.protocol import models
from tests import matrices, needs
from tests.cli.test_kinship import europeans, load  # noqa: F401 (a fixture)
from tests.cluster import KINMUL
from tests.genotypes.writers import study, write

DATA = study(4300, 150)  # several tiles each way


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.connect() as connected:
        yield connected


@pytest.fixture
def run(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def run(words, *, succeeds=True):
        argv = [*KINMUL, *words.split()]
        done = subprocess.run(argv, env=os.environ | cluster.env, capture_output=True, text=True)
        assert (done.returncode == 0) == succeeds, done.stderr
        return done

    return run


def van_raden(calls):
    frequency = calls.mean(axis=0) / 2
    centred = calls - 2 * frequency
    return centred @ centred.T / (2 * frequency * (1 - frequency)).sum()


def with_rare_markers(samples, markers, missing):
    """Minor allele frequencies from one copy up, and markers with one allele. A fifth count the major one."""
    rng = np.random.default_rng(samples)
    frequency = 0.5 * samples ** -rng.random(markers)
    calls = rng.binomial(2, frequency, (samples, markers)).astype(np.uint8)
    calls[:, :3] = 0
    calls[5, 1], calls[6, 2] = 1, 2
    calls[1:40:2] = np.where(rng.random((20, markers)) < 0.5, calls[0:40:2], calls[1:40:2])  # relatives
    calls[:, ::5] = 2 - calls[:, ::5]
    if missing:
        calls[rng.random(calls.shape) < missing] = 3
        calls[:, 3] = 3
        calls[7, 20:] = calls[8, :-30] = 3  # these share few markers with anybody, and none with each other
    return replace(study(samples, markers), calls=calls)


def as_array(calls):
    return np.where(calls == 3, np.nan, calls)


def triangle(path):
    return np.fromfile(path, "<f4").astype(np.float64)


def assert_as_plink2(run, data, cutoff):
    write(data, Path("a.bed"))
    subprocess.run(
        ["plink2", "--bfile", "a", "--make-grm-bin", "--threads", "2", "--out", "theirs"], check=True
    )
    run("grm a.bed --missing pairwise --method plink2 --out ours")
    ours, theirs = triangle("ours.grm.bin"), triangle("theirs.grm.bin")
    np.testing.assert_allclose(ours, theirs, rtol=0, atol=1e-6)
    for ending in ("N.bin", "id"):
        assert Path(f"ours.grm.{ending}").read_bytes() == Path(f"theirs.grm.{ending}").read_bytes()

    run(f"grm a.bed --missing pairwise --method plink2 --out ours --sparse {cutoff}")
    rows, columns = np.tril_indices(len(data.calls))
    kept = (theirs >= cutoff) | (rows == columns)
    sparse = np.loadtxt("ours.grm.sp")
    assert kept.sum() > len(data.calls) + 10
    assert np.array_equal(sparse[:, :2], np.column_stack([rows, columns])[kept])
    np.testing.assert_allclose(sparse[:, 2].astype("f4"), theirs[kept], rtol=0, atol=1e-6)


def test_real_people_with_calls_blanked_have_plink2s_matrix(run, europeans):  # noqa: F811
    assert_as_plink2(run, load(europeans, 0.03), 0.02)


@needs.program("plink2")
@pytest.mark.parametrize("missing", [0, 0.05])
def test_rare_and_monomorphic_markers_give_plink2s_matrix(run, missing):
    assert_as_plink2(run, with_rare_markers(900, 3001, missing), 0.1)


@needs.program("plink2")
@pytest.mark.parametrize("missing", [0, 0.05])
def test_the_default_leaves_out_monomorphic_markers_as_gcta_does(run, client, missing):
    data = with_rare_markers(300, 2001, missing)
    write(data, Path("a.bed"))
    subprocess.run(
        ["plink2", "--bfile", "a", "--mac", "1", "--make-grm-bin", "--threads", "2", "--out", "theirs"],
        check=True,
    )
    run("grm a.bed --missing pairwise --method plink2 --out all")
    assert "do not have two alleles" in " ".join(
        run("grm a.bed --missing pairwise --out ours").stderr.split()
    )
    np.testing.assert_allclose(triangle("ours.grm.bin"), triangle("theirs.grm.bin"), rtol=0, atol=1e-6)
    assert np.array_equal(markers := triangle("ours.grm.N.bin"), triangle("theirs.grm.N.bin"))
    assert markers.max() < triangle("all.grm.N.bin").max() - 50
    found = kinmul.grm("a.bed", client, missing="pairwise", sparse=0.1).read()
    at = found["row"] * (found["row"] + 1) // 2 + found["column"]
    assert len(found) > 310 and np.array_equal(found["markers"], markers[at])
    np.testing.assert_allclose(found["value"], triangle("theirs.grm.bin")[at], rtol=0, atol=1e-6)

    for name, other in ("ours", "all"), ("all", "ours"):
        kinmul.verify(f"{name}.grm.bin", "a.bed", missing="pairwise")
        for ending in ("bin", "N.bin", "id"):
            Path(f"{name}2.grm.{ending}").write_bytes(Path(f"{name}.grm.{ending}").read_bytes())
        kinmul.verify(f"{name}2.grm.bin", "a.bed", missing="pairwise")  # no notes say which it is
        Path(f"{name}2.grm.json").write_text(Path(f"{other}.grm.json").read_text())
        with pytest.raises(kinmul.Corrupt):
            kinmul.verify(f"{name}2.grm.bin", "a.bed", missing="pairwise")


def test_what_earlier_versions_stored_as_gcta_is_plink2s_matrix_and_is_not_reused(run, cluster, client):
    write(data := with_rare_markers(200, 1001, 0), Path("a.bed"))
    run("grm a.bed --method plink2 --out old")
    run("grm a.bed --out new")
    old, new = (json.loads(Path(f"{name}.grm.json").read_text()) for name in ("old", "new"))
    ids = {"old": old["provenance"]["job"], "new": new["provenance"]["job"]}
    as_stored = """UPDATE jobs SET content = (SELECT content FROM jobs WHERE id = %(new)s),
        plan = jsonb_set(plan::jsonb, '{reducer,method}', '"gcta"') #- '{rounding,markers}'
        WHERE id = %(old)s"""
    with psycopg.connect(connect.dsn(cluster.config)) as ledger:
        ledger.execute(as_stored, ids)
    client.job(ids["new"]).delete()

    run(f"fetch {ids['old']} --out fetched")
    assert json.loads(Path("fetched.grm.json").read_text())["method"] == "plink2"
    run("grm a.bed --out again")
    for ending, (first, second) in product(("bin", "N.bin"), [("old", "fetched"), ("new", "again")]):
        assert Path(f"{first}.grm.{ending}").read_bytes() == Path(f"{second}.grm.{ending}").read_bytes()
    assert triangle("again.grm.N.bin")[0] < triangle("fetched.grm.N.bin")[0] == data.calls.shape[1]

    del old["provenance"]["rounding"]["markers"]
    Path("old.grm.json").write_text(json.dumps(old | {"method": "gcta"}))
    run("verify old.grm.bin a.bed")
    assert "another matrix" in run("grm a.bed --sparse 0.1 --out old", succeeds=False).stderr
    run("grm a.bed --method plink2 --sparse 0.1 --out old")
    run("verify old.grm.bin a.bed")


@pytest.mark.parametrize("code", [{}, {"p": 1, "q": 3, "basis": "monomial"}], ids=str)
@pytest.mark.parametrize(("missing", "clones"), [(0, 1), (0.01, 1), (0.01, 150)])
def test_a_screened_matrix_has_the_bits_of_the_whole_one(client, missing, clones, code):
    """So many clones pass the screen that their tiles get the full products."""
    calls = with_rare_markers(600, 6001, missing).calls
    calls[-clones:] = calls[50]
    asked = {
        "a": client.upload(as_array(calls), missing="pairwise").id,
        "reducer": "grm",
        "missing": "pairwise",
    }
    whole = client.submit_request(models.Submission(**asked)).result().to_numpy()
    cutoff = whole[3, 2]
    sparse = client.submit_request(models.Submission(**asked, **code, minimum=cutoff, reuse=False)).result()
    at, found = np.nonzero(np.tril(whole >= cutoff) | np.eye(600, dtype=bool)), sparse.read()
    assert sparse.provenance["rounding"]["screen"] and len(found) > 602
    assert np.array_equal([found["row"], found["column"], found["value"]], [*at, whole[at]])
    assert np.array_equal(found["markers"], matrices.relationships(calls, calls, calls)[1][at])


def test_the_dense_files_hold_the_lower_triangle_and_say_what_it_is(run):
    write(DATA, Path("a.bed"))
    done = run("grm a.bed --out out --method vanraden")
    expected = van_raden(DATA.calls)[np.tril_indices(4300)]
    np.testing.assert_allclose(np.fromfile("out.grm.bin", "<f4"), expected, rtol=1e-7, atol=1e-12)
    assert np.array_equal(np.fromfile("out.grm.N.bin", "<f4"), np.full(len(expected), 150))
    assert Path("out.grm.id").read_text().splitlines() == [f"f{s}\t{s}" for s in DATA.samples]
    for told in (done.stderr, json.loads(Path("out.grm.json").read_text())["matrix"]):
        assert "its own 4,300 samples" in told and "GCTA's default" in told


def test_the_sparse_file_holds_the_diagonal_and_what_reaches_the_cutoff_among_the_samples_kept(run):
    Path("keep").write_text("\n".join(DATA.samples[100:]))
    data = DATA.take()
    data.calls[100] = np.rint(data.calls.mean(axis=0))  # so average that its own entry is under the cutoff
    write(data, Path("a.bed"))
    run("grm a.bed --out out --method vanraden --sparse 0.3 --keep keep")
    matrix = van_raden(data.calls[100:])
    rows, columns = np.nonzero(np.tril(matrix >= 0.3) | np.eye(4200, dtype=bool))
    assert matrix[0, 0] < 0.3 and len(rows) > 4300
    expected = np.column_stack([rows, columns, matrix[rows, columns]])
    np.testing.assert_allclose(np.loadtxt("out.grm.sp"), expected, rtol=1e-7)


def test_missing_calls_are_refused_unless_asked_for(run, tmp_path):
    write(study(10, 50, missing=0.1), Path("a.bed"))
    assert "--missing pairwise" in run("grm a.bed --out out", succeeds=False).stderr
    assert not list(tmp_path.glob("out*"))


@pytest.mark.parametrize("method", ["gcta", "plink2", "vanraden"])
@pytest.mark.parametrize("code", [{}, {"p": 1, "q": 3, "basis": "monomial"}, {"scheme": "uncoded"}], ids=str)
def test_every_entry_is_within_the_error_that_the_provenance_declares(client, method, code):
    calls = with_rare_markers(300, 2001, 0.05).calls
    asked = {"reducer": "grm", "method": method, "missing": "pairwise", "reuse": False}
    cohort = client.upload(as_array(calls), missing="pairwise")
    matrix = client.submit_request(models.Submission(a=cohort.id, **asked, **code)).result()
    error = matrix.provenance["rounding"]["error"]
    assert error < 1e-7 and "changes no entry by more than" in matrix.provenance["methods"]
    expected, _ = matrices.relationships(calls, calls, calls, method)
    assert np.isnan(expected[7, 8])
    np.testing.assert_allclose(matrix.to_numpy(), expected, rtol=1e-13, atol=error + 1e-13)


@pytest.mark.parametrize("code", [{}, {"p": 1, "q": 3, "basis": "monomial"}], ids=str)
def test_without_missing_calls_van_radens_matrix_is_one_plain_product_and_is_not_rounded(client, code):
    asked = {"reducer": "grm", "method": "vanraden", "reuse": False}
    matrix = client.submit_request(
        models.Submission(a=client.upload(DATA.calls).id, **asked, **code)
    ).result()
    assert matrix.provenance["rounding"] is None and len(matrix.provenance["plan"]["products"]) == 1
    np.testing.assert_allclose(matrix.to_numpy(), van_raden(DATA.calls), rtol=0, atol=1e-14)


def test_a_stored_cohort_is_filtered_in_the_service_and_its_matrix_can_be_fetched_later(run, client):
    write(data := with_rare_markers(200, 1500, 0.02), Path("a.bed"))
    client.upload("a.bed", "york", missing="pairwise")
    Path("keep").write_text("\n".join(data.samples[10:]))
    options = "--missing pairwise --keep keep --maf 0.02"
    job = json.loads(run(f"grm york -o stored {options} --json").stdout)["id"]
    run(f"verify stored.grm.bin a.bed {options}")
    run(f"fetch {job} -o fetched")
    assert Path("fetched.grm.bin").read_bytes() == Path("stored.grm.bin").read_bytes()


def test_rows_that_are_too_long_for_one_write_come_out_the_same(client, tmp_path, monkeypatch):
    matrix = kinmul.grm(DATA.calls, client)
    assert matrix.manifest.grid[0] > 2
    monkeypatch.setattr("kinmul.client.results.grm._BLOCK_ENTRIES", 2 * matrix.tile_shape[0] ** 2)
    matrix.save(tmp_path / "a")
    lower = matrix.to_numpy()[np.tril_indices(len(matrix))]
    assert np.array_equal(np.fromfile(tmp_path / "a.grm.bin", "<f4"), lower.astype("<f4"))
    assert np.array_equal(np.fromfile(tmp_path / "a.grm.N.bin", "<f4"), np.full(len(lower), 150))


def test_gemma_gets_the_whole_square_as_text(run, client):
    write(data := with_rare_markers(60, 500, 0), Path("a.bed"))
    assert "whole matrix" in run("grm a.bed -o out --format gemma --sparse 0.1", succeeds=False).stderr
    run("grm a.bed -o out --format gemma")
    expected, _ = matrices.relationships(data.calls, data.calls, data.calls)
    stored = kinmul.grm("a.bed", client)
    np.testing.assert_allclose(np.loadtxt("out.grm.txt", delimiter="\t"), stored.to_numpy(), rtol=1e-9)
    np.testing.assert_allclose(stored, expected, rtol=0, atol=stored.provenance["rounding"]["error"])


def test_a_sparse_matrix_stores_less_than_its_file_and_equals_the_dense_ones_selection(client, tmp_path):
    sparse = kinmul.grm(DATA.calls, client, sparse=0.25)
    sparse.save(tmp_path / "asked")
    kinmul.grm(DATA.calls, client).save(tmp_path / "selected", sparse=0.25)
    text = (tmp_path / "asked.grm.sp").read_bytes()
    assert text == (tmp_path / "selected.grm.sp").read_bytes()
    assert sum(len(sparse.tile(number)) for number in sparse.manifest.chunks) < len(text)
    assert len(sparse.to_pandas()) == text.count(b"\n") and set(sparse.read()["markers"]) == {150}


@pytest.mark.parametrize(
    ("asked", "words"),
    [
        ({"reducer": "grm"}, "two alleles"),
        ({"reducer": "grm", "method": "vanraden"}, "two alleles"),
        ({"reducer": "pca", "b": "other"}, "one cohort"),
        ({"method": "vanraden"}, "no methods"),
    ],
)
def test_a_matrix_that_makes_no_sense_is_refused(client, asked, words):
    cohort = client.upload(np.full((5, 9), 2))
    asked = asked | ({"b": client.upload(np.ones((5, 9), int)).id} if "b" in asked else {})
    with pytest.raises(kinmul.Refused, match=words):
        client.submit_request(models.Submission(a=cohort.id, **asked))


class TestVerify:
    CALLS = with_rare_markers(1100, 400, 0.02).calls  # two blocks each way

    @pytest.fixture
    def saved(self, client, tmp_path):
        matrix = kinmul.grm(as_array(self.CALLS), client, missing="pairwise")
        for options in ({}, {"format": "gemma"}, {"sparse": 0.2}):
            matrix.save(tmp_path / "a", **options)
        return tmp_path

    def verify(self, path, calls=CALLS):
        return kinmul.verify(path, as_array(calls), missing="pairwise")

    def test_each_format_passes_but_not_for_other_genotypes(self, saved):
        for ending in ("bin", "sp", "txt"):
            assert self.verify(saved / f"a.grm.{ending}").tolerance == 1e-7
        with pytest.raises(kinmul.Refused, match="was not made from"):
            self.verify(saved / "a.grm.bin", self.CALLS[::-1])

    @pytest.mark.parametrize(("name", "change"), [("bin", 4e-7), ("bin", np.nan), ("N.bin", 1)])
    def test_one_wrong_entry_or_count_is_found(self, saved, name, change):
        np.memmap(saved / f"a.grm.{name}", "<f4", "r+")[1050 * 1051 // 2 + 30] += change
        with pytest.raises(kinmul.Corrupt, match="row 1,050 and column 30"):
            self.verify(saved / "a.grm.bin")

    def test_a_sparse_file_must_list_what_reaches_the_cutoff_and_nothing_else(self, saved):
        path = saved / "a.grm.sp"
        lines = path.read_text().splitlines(keepends=True)
        at = next(at for at, line in enumerate(lines) if len(set(line.split()[:2])) == 2)
        row, column, value = lines[at].split()
        low = matrices.relationships(self.CALLS[2:3], self.CALLS[:1], self.CALLS)[0].item()
        for words, changed in {
            "not listed": lines[:at] + lines[at + 1 :],
            "should be": [*lines[:at], f"{row}\t{column}\t{float(value) + 1e-6}\n", *lines[at + 1 :]],
            "each once": lines[: at + 1] + lines[at:],
            "under the cutoff": sorted(
                [*lines, f"2\t0\t{low}\n"], key=lambda line: [*map(int, line.split()[:2])]
            ),
        }.items():
            path.write_text("".join(changed))
            with pytest.raises(kinmul.Corrupt, match=words):
                self.verify(path)
