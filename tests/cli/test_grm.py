import json
import os
import subprocess

import numpy as np
import pytest

from tests.cluster import KINMUL
from tests.genotypes.writers import study, write

DATA = study(4300, 150)  # several chunks each way


@pytest.fixture
def grm(cluster, tmp_path):
    def grm(data, options=""):
        write(data, tmp_path / "a.bed")
        argv = [*KINMUL, "grm", "a.bed", "--out", "out", *options.split()]
        return subprocess.run(
            argv, cwd=tmp_path, env=os.environ | cluster.env, capture_output=True, text=True
        )

    return grm


def van_raden(calls):
    frequency = calls.mean(axis=0) / 2
    centred = calls - 2 * frequency
    return centred @ centred.T / (2 * frequency * (1 - frequency)).sum()


def test_the_dense_files_hold_the_lower_triangle_and_say_what_it_is(grm, tmp_path):
    done = grm(DATA)
    assert done.returncode == 0, done.stderr
    expected = van_raden(DATA.calls)[np.tril_indices(4300)]
    np.testing.assert_allclose(np.fromfile(tmp_path / "out.grm.bin", "<f4"), expected, rtol=1e-7, atol=1e-12)
    assert np.array_equal(np.fromfile(tmp_path / "out.grm.N.bin", "<f4"), np.full(len(expected), 150))
    assert (tmp_path / "out.grm.id").read_text().splitlines() == [f"f{s}\t{s}" for s in DATA.samples]
    for told in (done.stderr, json.loads((tmp_path / "out.grm.json").read_text())["matrix"]):
        assert "its own 4,300 samples" in told and "GCTA's default" in told


def test_the_sparse_file_holds_the_diagonal_and_what_reaches_the_cutoff_among_the_samples_kept(grm, tmp_path):
    (tmp_path / "keep").write_text("\n".join(DATA.samples[100:]))
    data = DATA.take()
    data.calls[100] = np.rint(
        data.calls.mean(axis=0)
    )  # so average that its diagonal entry is under the cutoff
    done = grm(data, "--sparse 0.3 --keep keep")
    assert done.returncode == 0, done.stderr
    matrix = van_raden(data.calls[100:])
    rows, columns = np.nonzero(np.tril(matrix >= 0.3) | np.eye(4200, dtype=bool))
    assert matrix[0, 0] < 0.3 and len(rows) > 4300
    expected = np.column_stack([rows, columns, matrix[rows, columns]])
    np.testing.assert_allclose(np.loadtxt(tmp_path / "out.grm.sp"), expected, rtol=1e-7)


def test_missing_calls_are_refused(grm, tmp_path):
    done = grm(study(10, 50, missing=0.1))
    assert done.returncode and "needs every call" in done.stderr
    assert not list(tmp_path.glob("out*"))
