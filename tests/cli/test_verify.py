"""`kinmul verify` needs no service, so it is given none."""

import json
import shutil

import numpy as np
import pytest
import zarr

import kinmul
from tests import matrices
from tests.client.support import run, write_bed
from tests.cluster import running

YORK, LEEDS = matrices.cohort(4500, 70, seed=1), matrices.cohort(1300, 70, seed=2)
NO_SERVICE = {"KINMUL_URL": "", "KINMUL_TOKEN": ""}


@pytest.fixture(scope="module")
def downloaded(tmp_path_factory):
    folder = tmp_path_factory.mktemp("downloaded")
    files = write_bed(folder / "york.bed", YORK), write_bed(folder / "leeds.bed", LEEDS)
    with running(workers=2) as cluster:
        table = kinmul.multiply(*files, client=cluster.connect())
        table.save(folder / "table.npy")
        table.save(folder / "table.zarr")
    return folder


@pytest.fixture(autouse=True)
def own_copy(downloaded, tmp_path, monkeypatch):
    shutil.copytree(downloaded, tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("name", ["table.npy", "table.zarr"])
def test_a_table_passes_until_one_entry_is_off_by_one(name):
    command = ["verify", name, "york.bed", "leeds.bed"]
    verdict = json.loads(run(NO_SERVICE, *command, "--json").stdout)
    assert verdict["provenance_compared"] and verdict["error_bound_log2"] <= -64
    table = np.load(name, mmap_mode="r+") if name == "table.npy" else zarr.open(name, mode="r+")
    table[-1, -1] += 1
    assert "some entry is wrong" in run(NO_SERVICE, *command, status=1).stderr


@pytest.mark.parametrize("fate", ["lost", "cut"])
def test_a_damaged_chunk_file_is_noticed(tmp_path, fate):
    chunk = tmp_path / "table.zarr/c/0/0"
    chunk.unlink() if fate == "lost" else chunk.write_bytes(chunk.read_bytes()[:1000])
    with pytest.raises(kinmul.Corrupt):
        kinmul.verify("table.zarr", "york.bed", "leeds.bed")


def test_other_inputs_are_told_from_a_wrong_table(tmp_path):
    changed = LEEDS.copy()
    changed[7, 7] = (changed[7, 7] + 1) % 3
    for second, words in [
        (changed, "not made from the array"),
        (LEEDS[:-1], r"shape \(4500, 1300\)"),
        (write_bed(tmp_path / "renamed.bed", LEEDS), "sample IDs"),
    ]:
        with pytest.raises(kinmul.Refused, match=words):
            kinmul.verify("table.npy", "york.bed", second)


def test_a_table_from_elsewhere_is_checked_by_its_entries_alone():
    np.save("own.npy", np.asfortranarray(matrices.product(YORK, LEEDS), np.int32))
    assert not kinmul.verify("own.npy", YORK, LEEDS).provenance_compared
    with pytest.raises(kinmul.Corrupt):
        kinmul.verify("own.npy", YORK, LEEDS[::-1])


def test_a_truncated_table_is_refused(tmp_path):
    (tmp_path / "table.npy").write_bytes((tmp_path / "table.npy").read_bytes()[:-4])
    with pytest.raises(kinmul.Refused, match="not a readable"):
        kinmul.verify("table.npy", "york.bed", "leeds.bed")
