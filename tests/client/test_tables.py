import json
import multiprocessing
import os
import pickle
from concurrent.futures import ThreadPoolExecutor

import dask.array
import msgspec
import numpy as np
import pytest
import xarray
import zarr

import kinmul
from kinmul.analyses.storage import compress_tile, expand_tile
from kinmul.client import records
from tests import matrices
from tests.client.support import erase, forge, write_bed

A, B = matrices.cohort(4301, 203, seed=1), matrices.cohort(2507, 203, seed=2)


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.connect() as client:
        yield client


@pytest.fixture(scope="module")
def cohorts(client, tmp_path_factory):
    folder = tmp_path_factory.mktemp("cohorts")
    return [client.upload(write_bed(folder / f"{name}.bed", calls)) for name, calls in (("a", A), ("b", B))]


@pytest.fixture(scope="module", params=["plain", "symmetric", "transposed"])
def product(request, client, cohorts):
    """A job whose table is stored in one of the three ways, and what it must hold."""
    a, b = cohorts
    client.submit(a, b).wait()
    sides, expected = {
        "plain": ((a, b), matrices.product(A, B)),
        "symmetric": ((a, a), matrices.product(A, A)),
        "transposed": ((b, a), matrices.product(B, A)),
    }[request.param]
    job = client.submit(*sides)
    manifest = job.result().manifest
    assert (manifest.symmetric, manifest.transposed) == (
        request.param == "symmetric",
        request.param == "transposed",
    )
    assert min(manifest.grid) > 1, "these tests are about tables of several tiles each way"
    return job, expected


def test_every_kind_of_index_reads_what_numpy_would(product):
    job, expected = product
    table, (height, width) = job.result(), job.result().tile_shape
    rows = np.random.default_rng(0).integers(-2000, 2000, 50)
    indexes = [
        np.s_[:], np.s_[...], np.s_[7], np.s_[-1], np.s_[:, -3], np.s_[5, 9], np.s_[-1, -1], np.s_[..., 4],
        np.s_[height - 2 : height + 2, width - 1 : width + 1], np.s_[10:10], np.s_[2400:99999, 2400:],
        np.s_[::-7, 3::11], np.s_[rows], np.s_[rows, 100:2000], np.s_[3:9, rows], np.s_[rows, rows[::-1]],
        np.s_[rows, 5], np.ix_(rows, rows[:9]), np.s_[[], :], np.s_[rows.reshape(5, 10), :3],
        np.s_[np.arange(len(expected)) % 3 == 0, :4],
    ]  # fmt: skip
    for index in indexes:
        read = table[index]
        assert (read.shape, read.dtype) == (expected[index].shape, np.int32), index
        assert np.array_equal(read, expected[index]), index
    assert np.array_equal(np.asarray(table), expected)
    for outside in (np.s_[len(expected)], np.s_[0, -9999], np.s_[0, 0, 0], np.s_[1.5], np.s_[None]):
        with pytest.raises(IndexError):
            table[outside]


def test_entries_above_a_threshold_are_all_found_in_order(product):
    job, expected = product
    found, (rows, columns) = job.result().above(265), np.nonzero(expected > 265)
    assert len(rows) > 100
    assert found.tolist() == list(zip(rows, columns, expected[rows, columns], strict=True))


@pytest.mark.parametrize("name", ["table.npy", "table.zarr"])
def test_a_saved_table_opens_without_kinmul(product, name, tmp_path):
    job, expected = product
    job.result().save(tmp_path / name)
    job.result().save(tmp_path / name)  # replaces the first
    saved = np.load(tmp_path / name) if name == "table.npy" else zarr.open(tmp_path / name)[:]
    assert np.array_equal(saved, expected)
    assert {path.name for path in tmp_path.iterdir()} - {"table.npy.json"} == {name}


@pytest.mark.filterwarnings("error")
def test_xarray_opens_a_saved_table_with_its_ids_and_a_lost_chunk_shows(product, tmp_path):
    job, expected = product
    table, path = job.result(), tmp_path / "table.zarr"
    table.save(path)
    saved = xarray.open_zarr(path, zarr_format=2)
    assert np.array_equal(saved["c"], expected) and np.array_equal(zarr.open(path)[:], expected)
    assert (list(saved["row"].values), list(saved["column"].values)) == (
        table.row_samples,
        table.column_samples,
    )
    assert json.loads(saved.attrs["provenance"]) == table.provenance
    (path / "c/0/0").unlink()
    assert np.isnan(xarray.open_zarr(path, zarr_format=2)["c"][0, 0])


def test_xarray_and_dask_read_it_lazily_by_sample_id(product):
    job, expected = product
    table = job.result()
    row, column = table.row_samples[2345], table.column_samples[17]
    assert table.to_xarray().sel(row=row, column=column) == expected[2345, 17]
    lazy = table.to_xarray(chunks={})
    assert isinstance(lazy.data, dask.array.Array)
    assert np.array_equal(lazy.max("column"), expected.max(axis=1))
    assert np.array_equal(pickle.loads(pickle.dumps(table.to_zarr()))[-5:], expected[-5:])


def test_sample_ids_and_provenance_follow_the_order_of_the_job(client, cohorts):
    for first, second in (cohorts, cohorts[::-1]):
        table = client.submit(first, second).result()
        assert (table.row_samples, table.column_samples) == (first.labels().samples, second.labels().samples)
        assert [side["digest"] for side in table.provenance["inputs"]] == [
            first.info.digest,
            second.info.digest,
        ]
    assert cohorts[0].labels().samples[:2] == ["a0", "a1"]


def test_notebooks_show_things_and_run_none_of_their_names(client, cohorts):
    job = client.submit(*cohorts)
    assert f"<th>a0</th><td>{matrices.product(A[:1], B[:1]).item()}</td>" in job.result()._repr_html_()
    assert "done" in job._repr_html_()
    assert "&lt;script&gt;" in client.upload(A[:3], name="<script>")._repr_html_()


def test_one_client_serves_many_threads(client):
    def multiply(seed):
        a, b = matrices.cohort(20 + seed, 50, seed), matrices.cohort(31, 50, 100 + seed)
        return np.array_equal(kinmul.multiply(a, b, client=client), matrices.product(a, b))

    with ThreadPoolExecutor(12) as pool:
        assert all(pool.map(multiply, range(24)))


def test_forked_processes_do_not_read_each_others_answers(client, cohorts):
    def ask(cohort):
        os._exit(any(client.cohort(cohort.id).id != cohort.id for _ in range(50)))

    client.me()  # leaves a connection open for the children to inherit
    children = [multiprocessing.get_context("fork").Process(target=ask, args=[one]) for one in cohorts * 2]
    for child in children:
        child.start()
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0] * 4


def spoilt_job(cluster, client, cohorts, how):
    """A fresh table whose last tile is gone, or is well formed and wrong."""
    job = client.submit(*cohorts, reuse=False)
    table = job.result(archived=True)
    number = max(table.manifest.chunks)
    if how == "gone":
        erase(cluster, f"tables/{job.id}/")
    else:
        entries = expand_tile(table.tile(number), table.manifest.chunk_shape)
        forge(cluster, job.id, number, table.tile(number), compress_tile(entries + 1))
    return job


@pytest.mark.parametrize("how", ["gone", "wrong"])
def test_a_spoilt_tile_is_an_error_and_is_recomputed(cluster, client, cohorts, how):
    job = spoilt_job(cluster, client, cohorts, how)
    with pytest.raises(kinmul.Corrupt, match=f"tile .* of job {job.id}"):
        job.result()[-1, -1]
    assert job.result(timeout=120)[-1, -1] == matrices.product(A[-1:], B[-1:]).item()


def test_xarray_does_not_fill_in_a_missing_tile(cluster, client, cohorts):
    labelled = spoilt_job(cluster, client, cohorts, "gone").result().to_xarray()  # opening reads no tile
    with pytest.raises(kinmul.Corrupt):
        labelled[-1, -1].load()


@pytest.mark.parametrize("name", ["table.npy", "table.zarr"])
def test_a_download_that_fails_leaves_nothing_behind(cluster, client, cohorts, name, tmp_path):
    with pytest.raises(kinmul.Corrupt):
        spoilt_job(cluster, client, cohorts, "wrong").result().save(tmp_path / name)
    assert not list(tmp_path.iterdir())


def test_a_table_deleted_under_its_reader_is_not_found(client, cohorts):
    job = client.submit(*cohorts, reuse=False)
    table = job.result()
    job.delete()
    with pytest.raises(kinmul.Refused) as refusal:
        table[0]
    assert refusal.value.reason == "not-found"


def test_reports_and_provenance_are_plain_dicts_of_their_declared_types(client, cohorts):
    job = client.submit(*cohorts)
    provenance = job.result().provenance
    for value, kind in ((job.report(), records.JobReport), (provenance, records.Provenance)):
        assert type(value) is dict
        assert msgspec.convert(value, kind) == value  # it refuses an absent key, and drops an undeclared one
