"""An unnamed filter stores no genotypes, and is as good as a copy for as long as its parent lasts."""

import contextlib
from functools import partial

import numpy as np
import pytest

import kinmul
from kinmul.data import chunks, packing
from kinmul.ledger.connect import short_connection
from kinmul.protocol import choices, numbers
from kinmul.store import keys
from tests.api.caller import Caller, in_store
from tests.client.support import overwrite
from tests.cluster import running, wait_until
from tests.genotypes.writers import study, write
from tests.matrices import product

PARENT = study(9000, 401, seed=4)  # three input chunks
ROWS, COLUMNS = np.arange(1, 9000, 2), np.arange(0, 401, 3)
CHOSEN = {"keep": PARENT.samples[1::2], "extract": [marker.name for marker in PARENT.markers[::3]]}
CALLS = PARENT.calls[ROWS][:, COLUMNS]
QUOTA = 8_000_000


@pytest.fixture(scope="module")
def cluster():
    with running(workers=4, settings={"policy.quota_bytes": QUOTA, "policy.scrub_every_s": 1}) as started:
        yield started


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    return write(PARENT, tmp_path_factory.mktemp("files") / "parent.bed")


@pytest.fixture
def client(cluster, request):
    return cluster.connect(cluster.connect().add_user(f"ann-{abs(hash(request.node.name))}"))


def objects(cluster, cohort):
    return in_store(cluster, lambda store: store.keys(keys.chunks_of(cohort.id)))


def test_a_job_on_a_view_outlives_its_parent_which_is_then_erased(cluster, client, path):
    view, few = (parent := client.upload(path)).filter(**CHOSEN), client.upload(CALLS[:9])
    assert view.info.view and len(objects(cluster, view)) == 2, "its index and its choice"
    with cluster.holding():
        job = client.submit(view, few)
        parent.delete()
        (other := client.upload(CALLS[:3])).delete()
        wait_until(lambda: not objects(cluster, other), "the collector to pass")
        assert len(objects(cluster, parent)) == 4
    assert np.array_equal(job.result(archived=True), product(CALLS, CALLS[:9]))
    wait_until(lambda: not objects(cluster, parent) + objects(cluster, view), "both to be collected")


@pytest.mark.parametrize("how", ["rename", "share", "share_with", "append"])
def test_a_view_that_is_to_last_gets_chunks_of_its_own(cluster, client, path, how, tmp_path):
    first = len(how)  # so that no worker has these chunks yet
    view = (parent := client.upload(path)).filter(keep=PARENT.samples[first:])
    before, calls = view.info, PARENT.calls[first:]
    if how == "append":
        client.append(view, write(PARENT.take([0, 1]), tmp_path / "batch.bed"))
    else:
        getattr(view, how)(*{"rename": ["kept"], "share": [], "share_with": ["admin"]}[how])
    after = client.cohort(view.id).info
    assert (after.view, after.digest, len(objects(cluster, view))) == (False, before.digest, 5)
    assert after.size_bytes - before.size_bytes == packing.pack(calls).size
    view.rename("kept")
    parent.delete()
    wait_until(lambda: not objects(cluster, parent), "the parent to be collected")
    assert np.array_equal(client.submit(view, client.upload(calls[:2])).result(), product(calls, calls[:2]))


def test_a_view_of_a_view_stores_no_genotypes_and_its_job_outlives_both_parents(cluster, client, path):
    middle = (parent := client.upload(path)).filter(keep=PARENT.samples[1:], extract=CHOSEN["extract"])
    view = middle.filter(keep=PARENT.samples[3::4], extract=CHOSEN["extract"][1:])
    calls = CALLS[1::2, 1:]
    assert view.info.view and len(objects(cluster, view)) == 2
    few = client.upload(calls[:9])
    with cluster.holding():
        job = client.submit(view, few)
        parent.delete()
        wait_until(lambda: not objects(cluster, middle), "the collector to pass")
        assert len(objects(cluster, parent)) == 4
    assert np.array_equal(job.result(archived=True), product(calls, calls[:9]))
    wait_until(lambda: not objects(cluster, parent) + objects(cluster, view), "all to be collected")


def test_a_view_of_a_view_can_be_named(client, path):
    view = (parent := client.upload(path)).filter(keep=PARENT.samples[1:]).filter(**CHOSEN)
    view.rename("kept")
    parent.delete()
    assert np.array_equal(client.submit(view, client.upload(CALLS[:2])).result(), product(CALLS, CALLS[:2]))


def test_the_views_of_a_view_that_is_named_outlive_its_parent_too(cluster, client, path):
    middle = (parent := client.upload(path)).filter(keep=PARENT.samples[1:])
    view = (between := middle.filter(keep=CHOSEN["keep"])).filter(extract=CHOSEN["extract"][2:])
    middle.rename("kept")
    parent.delete()
    wait_until(lambda: not objects(cluster, parent), "the parent to be collected")
    calls = CALLS[:, 2:]
    assert np.array_equal(client.submit(view, client.upload(calls[:2])).result(), product(calls, calls[:2]))
    middle.delete()
    assert not {parent.id, middle.id, between.id, view.id} & {each.id for each in client.cohorts()}


def test_the_same_filter_makes_a_new_view_once_the_former_is_known_to_be_damaged(cluster, client, path):
    def is_known():
        with short_connection(cluster.config) as ledger:
            return ledger.execute("SELECT damage FROM cohorts WHERE id = %s", [rotten.id]).fetchone()[0]

    rotten = (parent := client.upload(path)).filter(**CHOSEN)
    assert parent.filter(**CHOSEN).id == rotten.id
    for key in objects(cluster, rotten):
        overwrite(cluster, key, b"rotten")
    wait_until(is_known, "the scrub to find it")
    view = parent.filter(**CHOSEN)
    assert rotten.id != view.id == parent.filter(**CHOSEN).id
    assert np.array_equal(client.submit(view, client.upload(CALLS[:2])).result(), product(CALLS, CALLS[:2]))
    parent.delete()


def test_views_fit_where_a_copy_is_refused(client):
    parent = client.upload(np.ones((2000, 10_000), np.int8))
    views = [parent.filter(maf=share) for share in (0.1, 0.2)]
    with pytest.raises(kinmul.Refused, match="quota"):
        views[0].rename("kept")
    with pytest.raises(kinmul.Refused, match="neither a user"):
        views[0].share_with("nobody")
    assert client.cohort(views[0].id).info == views[0].info and (views[0].counts()[:, 1] == 2000).all()


@pytest.mark.parametrize("deed", ["rename", "publish", "share", "upload", "submit"])
def test_a_copy_of_a_refused_request_changes_nothing_once_there_is_room(client, monkeypatch, deed):
    parent, junk = (client.upload(np.full((1400, 10_000), call, np.int8)) for call in (1, 2))
    view, call, refused = parent.filter(maf=0.1), client._service.call, []
    act = {
        "rename": lambda: view.rename("kept"),
        "publish": view.share,
        "share": lambda: view.share_with("admin"),
        "upload": lambda: client.upload(np.zeros((1400, 10_000), np.int8)),
        "submit": lambda: client.submit(parent, client.upload(np.zeros((800, 10_000), np.int8))),
    }[deed]

    def overheard(*arguments, **options):
        try:
            return call(*arguments, **options)
        except kinmul.Refused:
            refused.append(partial(call, *arguments, **options))
            raise

    def state():
        own = (each.info for each in client.cohorts() if each.info.user == parent.info.user)
        return (
            [each.model_dump(exclude={"revision"}) for each in own],
            client.jobs(),
            client.me().stored_bytes,
        )

    monkeypatch.setattr(client._service, "call", overheard)
    with pytest.raises(kinmul.Refused, match="quota"):
        act()
    junk.delete()
    before = state()
    with contextlib.suppress(kinmul.Refused):
        refused[0]()
    assert state() == before
    if deed != "submit":
        act()
        assert state() != before
    parent.delete()


def test_a_lost_table_is_repaired_from_a_view_with_the_same_genotypes(cluster, path):
    client, api = cluster.connect(), Caller(cluster)
    calls = PARENT.calls[:, COLUMNS]
    copy, few = client.upload(calls), client.upload(calls[:5])
    (job := client.submit(copy, few)).result(archived=True)
    assert client.upload(path).filter(extract=CHOSEN["extract"]).info.digest == copy.info.digest
    copy.delete()
    wait_until(lambda: not objects(cluster, copy), "the copy to be collected")
    in_store(cluster, lambda store: store.delete_prefix(f"tables/{job.id}/"))
    assert api.ask("POST", f"/jobs/{job.id}/corrupt", chunk=0)["outcome"] == "repairing"
    api.job_when(job.id, lambda now: not now["repairing"])
    assert np.array_equal(client.job(job.id).result(), product(calls, calls[:5]))


def test_a_view_takes_only_digests_that_were_derived_and_a_false_choice_gives_no_table(cluster, path):
    client, api = cluster.connect(), Caller(cluster)
    lists = {"rows": [0, 1], "columns": range(40), "swapped": []}
    false = choices.encode(choices.Choice(*map(numbers.compress, (lists | {"rows": [0, 2]}).values())))
    new = {
        "key": "k",
        "samples": 2,
        "markers": 40,
        "view": {"digest": chunks.digest(false), "size": len(false)},
    }
    upload = f"/uploads/{api.ask('POST', '/uploads', **new, parent=client.upload(path).id)['id']}"

    def refusal(path, **body):
        return api.refused("bad-input", "POST", path, **body)

    assert "needs a parent" in refusal("/uploads", **new)
    assert "can only be derived" in refusal(f"{upload}/urls", chunks=[0])
    assert "not been derived" in refusal(f"{upload}/complete", digests=["0" * 64], choice=false.decode())
    texts = {name: numbers.to_text(each) for name, each in lists.items()}
    digests = api.ask("POST", f"{upload}/derive", first_chunk=0, **texts)["digests"]
    assert "that began it" in refusal(f"{upload}/complete", digests=digests, choice="{}")
    assert "cannot be named" in refusal(
        f"{upload}/complete", digests=digests, choice=false.decode(), name="n"
    )
    view = api.ask("POST", f"{upload}/complete", digests=digests, choice=false.decode())
    with pytest.raises(kinmul.JobFailed, match="does not follow from its parent"):
        client.submit(view["id"]).result()
    assert not any(worker.quarantined for worker in client.workers())
