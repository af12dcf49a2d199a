"""With `--missing pairwise`, an entry of a plain table is the sum over the markers called in both samples."""

import json

import numpy as np
import pytest

from tests import matrices
from tests.client.support import MISSING, run, write_bed


def with_holes(samples, seed):
    calls = matrices.cohort(samples, 203, seed)
    return np.where(np.random.default_rng(seed).random(calls.shape) < 0.1, MISSING, calls).astype(np.int8)


def over_shared_markers(a, b):
    return [[sum((x * y.astype(int))[(x != MISSING) & (y != MISSING)]) for y in b] for x in a]


A, B = with_holes(30, 1), with_holes(50, 2)


@pytest.fixture(autouse=True)
def _files(tmp_path, monkeypatch):
    write_bed(tmp_path / "a.bed", A)
    write_bed(tmp_path / "b.bed", B)
    monkeypatch.chdir(tmp_path)


def test_the_table_is_exact_says_what_it_is_and_can_be_verified(cluster, tmp_path):
    inputs, pairwise = ("a.bed", "b.bed"), ("--missing", "pairwise")
    assert "--missing pairwise" in run(cluster.env, "multiply", *inputs, "-o", "t.npy", status=1).stderr
    run(cluster.env, "multiply", *inputs, *pairwise, "-o", "t.npy")
    assert np.load("t.npy").tolist() == over_shared_markers(A, B)
    provenance = json.loads((tmp_path / "t.npy.json").read_text())["provenance"]
    assert "the markers called in both samples" in provenance["methods"]
    assert [side["missing"] for side in provenance["inputs"]] == [(side == MISSING).sum() for side in (A, B)]
    run({}, "verify", "t.npy", *inputs, *pairwise)
    np.load("t.npy", mmap_mode="r+")[3, 4] += 1
    assert "some entry is wrong" in run({}, "verify", "t.npy", *inputs, *pairwise, status=1).stderr


def test_submit_takes_it_too(cluster):
    job = run(cluster.env, "submit", "a.bed", "--missing", "pairwise").stdout.strip()
    assert cluster.connect().job(job).result(timeout=100)[:].tolist() == over_shared_markers(A, A)


@pytest.mark.parametrize("basis", ["lagrange", "monomial"])
def test_coded_blocks_leave_them_out_too(cluster, basis):
    code = {"p": 1, "q": 3, "workers": 4, "basis": basis, "reuse": False}
    client = cluster.connect()
    cohorts = [client.upload(name, missing="pairwise") for name in ("a.bed", "b.bed")]
    table = client.submit(*cohorts, missing="pairwise", **code).result()
    assert table[:].tolist() == over_shared_markers(A, B)
