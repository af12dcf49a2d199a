"""Whatever is asked of a cohort whose stored bytes have rotted ends with that cause."""

import pytest

import kinmul
from kinmul.data import chunks
from kinmul.store import keys
from tests import matrices
from tests.api.caller import Caller, in_store, packed_chunks
from tests.client.support import overwrite


def rot(cluster, key):
    for place in keys.places_of(key):
        overwrite(cluster, place, b"rotten")


@pytest.fixture(scope="module")
def rotten(cluster):
    cohort = cluster.connect().upload(calls := matrices.cohort(300, 2000, 1))
    rot(cluster, keys.cohort_chunk(cohort.id, chunks.digest(packed_chunks(calls)[0])))
    for worker in cluster.workers:
        worker.wipe()
    cluster.revive()
    return cohort.id


def test_a_pca_fails(cluster, rotten):
    job = Caller(cluster).submit(rotten, reducer="pca")
    with pytest.raises(kinmul.JobFailed, match="lost a part"):
        cluster.connect().job(job["id"]).result(120)


def test_what_needs_its_counts_is_refused(cluster, rotten):
    ann = Caller(cluster)
    assert "lost a part" in ann.refused("bad-input", "POST", "/jobs", a=rotten, reducer="grm")
    for route in "counts", "tallies":
        assert "lost a part" in ann.refused("bad-input", "POST", f"/cohorts/{rotten}/{route}", rows=None)


def test_so_is_a_name_for_a_view_whose_choice_has_rotted(cluster):
    client = cluster.connect()
    calls = matrices.cohort(300, 2000, 2)
    calls[:, :100] = 0
    view = client.upload(calls).filter(maf=0.01)
    for key in in_store(cluster, lambda store: store.keys(f"cohorts/{view.id}/")):
        rot(cluster, key)
    before = client.me().stored_bytes
    with pytest.raises(kinmul.Refused, match="filter again"):
        view.rename("kept")
    assert client.me().stored_bytes == before
