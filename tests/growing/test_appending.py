"""Appending batches to a stored cohort, by Python, the command line and HTTP."""

import base64
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest

import kinmul
from kinmul.client.cohorts.upload import Uploader
from kinmul.data import chunks
from kinmul.ledger.connect import short_connection
from tests.api.caller import Caller, in_store, packed_chunks
from tests.backup.test_backup import objects
from tests.backup.test_backup import run as operate
from tests.client.support import run
from tests.cluster import running, wait_until
from tests.genotypes.writers import study, write
from tests.growing.model import Users
from tests.matrices import cohort, product

WIDE = 70_001  # markers, of which a chunk has 64 samples


def held(cluster, version):
    return in_store(cluster, lambda store: store.keys(f"cohorts/{version.id}/"))


def await_inherited(cluster, version):
    def is_inherited():
        with short_connection(cluster.config) as connection:
            sql = "SELECT FROM cohorts WHERE id = %s AND state = 'inherited'"
            return connection.execute(sql, [version.id]).rowcount

    wait_until(is_inherited, "the collector to pass")


@pytest.mark.parametrize("ends", [(10, 11, 64, 128, 200), (150, 330)])
def test_a_grown_cohort_is_a_fresh_upload_and_stores_only_its_batch(cluster, client, ends):
    calls = cohort(ends[-1], WIDE, ends[0]).astype(np.int8)
    calls[::7, ::1000] = -1
    grown = client.upload(calls[: ends[0]], "york", missing="pairwise")
    for start, end in zip(ends, ends[1:], strict=False):  # noqa: RUF007
        before = client.me().stored_bytes
        grown = client.append("york", calls[start:end], missing="pairwise")
        rows = end - start // 64 * 64
        assert 0 < client.me().stored_bytes - before - rows * chunks.row_bytes(WIDE) < 1000
        assert len(held(cluster, grown)) <= chunks.chunk_count(rows, WIDE) + 2
    assert (client.cohort("york").id, grown.info.version) == (grown.id, len(ends))
    fresh, same = client.upload(calls, missing="pairwise"), {"digest", "samples", "missing", "label_digests"}
    assert grown.info.model_dump(include=same) == fresh.info.model_dump(include=same)
    assert np.array_equal(grown.counts(), fresh.counts())


def test_appends_at_once_lose_no_batch(client):
    calls = cohort(300, WIDE, 1)
    first, batches = client.upload(calls[:100], "york"), np.split(calls[100:], 4)
    with ThreadPoolExecutor(4) as threads:
        made = list(threads.map(lambda batch: client.append(first, batch).info, batches))
    order = np.argsort([each.version for each in made])
    assert sorted(each.version for each in made) == [2, 3, 4, 5]
    whole = np.concatenate([calls[:100], *(batches[at] for at in order)])
    assert client.cohort("york").info.digest == client.upload(whole).info.digest


@pytest.mark.parametrize("completed", [False, True])
def test_a_run_that_died_is_repeated_without_adding_its_batch_twice(client, monkeypatch, completed):
    calls, complete = cohort(200, WIDE, 2), Uploader._complete
    client.upload(calls[:70], "york")

    def die(*arguments):
        if completed:
            complete(*arguments)
        raise KeyboardInterrupt

    with monkeypatch.context() as patched, pytest.raises(KeyboardInterrupt):
        patched.setattr(Uploader, "_complete", die)
        client.append("york", calls[70:190])
    assert client.cohort("york").shape[0] == (190 if completed else 70)
    client.append("york", calls[190:])
    client.append("york", calls[70:190])
    whole = calls if completed else calls[np.r_[:70, 190:200, 70:190]]
    assert client.cohort("york").info.digest == client.upload(whole).info.digest


def test_a_key_appends_one_batch_once(client):
    calls = cohort(30, 50, 3)
    first = client.upload(calls[:10])
    assert client.append(first, calls[10:20], key="k").id == client.append(first, calls[10:20], key="k").id
    with pytest.raises(kinmul.Refused, match="another batch"):
        client.append(first, calls[20:], key="k")
    with pytest.raises(kinmul.Refused, match="another cohort"):
        client.append(client.upload(calls), calls[10:20], key="k")
    assert client.append(first, calls[10:20], key="once more").shape == (30, 50)


def test_a_repeated_append_adds_nothing_until_its_batch_is_deleted_or_it_has_a_new_key(client, env, tmp_path):
    calls = cohort(30, 50, 9)
    client.upload(calls[:10], "york")
    np.save(batch := tmp_path / "march.npy", calls[10:20])
    second, third = client.append("york", batch), client.append("york", calls[20:])
    again = run(env, "cohorts", "append", "york", batch)
    assert again.stdout.strip() == second.id and client.cohort("york").id == third.id
    assert "since version 2" in again.stderr and "Appended" not in again.stderr
    third.delete()
    assert client.append(second, calls[20:]).shape == (30, 50)
    assert client.append(second, calls[20:], key="once more").shape == (40, 50)


def test_the_commands_for_sharing_and_the_log_mean_all_versions(cluster, client, env):
    bob, calls = Caller.new_user(cluster), cohort(20, 50, 10)
    first = client.upload(calls[:10], "york")
    client.append(first, calls[10:])
    for who in ([bob.name], []):
        first.share_with(bob.name)
        run(env, "share", "york", bob.name, "misspelt", status=1)
        assert f"Other versions are shared with {bob.name}" in " ".join(
            run(env, "share", "york").stderr.split()
        )
        assert [each.info.other_versions_shared_with for each in client.cohorts()] == [[bob.name], []]
        job = bob.submit(first.id)["id"]
        assert "is private" in run(env, "unshare", "york", *who).stderr
        bob.refused("not-found", "GET", f"/cohorts/{first.id}")
    assert job in run(env, "audit", "york").stdout


@pytest.mark.parametrize(
    ("path", "command", "status"),
    [
        ("/shares/{id}/{bob}", "unshare york", 0),
        ("/shares/{id}/{bob}", "unshare york {bob}", 1),
        ("/groups/{ann}:old/members/{bob}", "groups remove old {bob}", 1),
        ("/groups/{ann}:new/members/{bob}", "groups remove new {bob}", 1),
        ("/groups/{ann}:new/members/{bob}", "groups delete new", 1),
    ],
)
def test_a_command_takes_back_what_a_waiting_request_would_give(cluster, path, command, status):
    ann, bob = Caller.new_user(cluster), Caller.new_user(cluster)
    names = {"id": ann.upload(cohort(5, 50, 11), name="york"), "ann": ann.name, "bob": bob.name}
    ann.ask("PUT", f"/groups/{ann.name}:old/members/{ann.name}")
    key = ann.ask("POST", "/keys")["key"]
    run(cluster.env | {"KINMUL_TOKEN": ann.token}, *command.format(**names).split(), status=status)
    assert "a later change" in ann.refused("bad-input", "PUT", f"{path.format(**names)}?key={key}")


def test_a_deletion_spares_a_batch_that_its_sender_cannot_have_meant(cluster):
    ann, calls = Caller.new_user(cluster), cohort(20, 50, 12)
    ann.upload(calls[:10], name="york")
    client, key = cluster.connect(ann.token), ann.ask("POST", "/keys")["key"]
    first = client.cohort("york")
    (second := client.append("york", calls[10:])).rename("release")
    for query in ("", f"&key={key}"):
        ann.refused("bad-input", "DELETE", f"/cohorts/{first.id}?all_versions=true{query}")
    first.delete()
    assert [each.id for each in client.cohorts() if each.info.user == ann.name] == [second.id]


def test_a_batch_that_was_appended_under_another_key_is_not_added_again(client):
    """As by an earlier client, which drew its keys at random."""
    first, *batches = np.split(cohort(280, WIDE, 13), 4)
    client.upload(first, "york")
    versions = [client.append("york", batch, key=f"key-{n}") for n, batch in enumerate(batches[:2])]
    before = client.me().stored_bytes
    for batch, version in zip(batches, versions, strict=False):
        with pytest.warns(UserWarning, match="nothing was added"):
            assert client.append("york", batch).id == version.id
    assert (client.cohort("york").id, client.me().stored_bytes) == (versions[1].id, before)
    assert client.append("york", np.vstack([batches[0][:-1], batches[2][-1:]])).shape[0] == 280


def test_a_refused_append_leaves_a_view_a_view(client, tmp_path):
    data = study(30, 101)
    view = client.upload(path := write(data, tmp_path / "old.bed")).filter(keep=data.samples[5:])
    before = client.me().stored_bytes
    with pytest.raises(kinmul.Refused, match="duplicate sample IDs"):
        client.append(view, path)
    assert (client.cohort(view.id).info, client.me().stored_bytes) == (view.info, before)


def test_an_append_to_a_cohort_that_is_deleted_meanwhile_leaves_nothing(cluster, client):
    first = client.upload(cohort(100, WIDE, 4), "york")
    with pytest.raises(kinmul.Refused) as refusal:
        client.append("york", cohort(5, WIDE, 5), progress=lambda *_: client.cohort("york").delete())
    assert refusal.value.reason == "not-found"
    assert (client.cohorts(), client.me().stored_bytes) == ([], 0)
    wait_until(lambda: not held(cluster, first), "the chunks to go")


def test_the_command_treats_a_batch_as_an_upload(client, env, tmp_path):
    data = study(60, 400)
    old, new = write(data.take(slice(40)), tmp_path / "old.bed"), data.take(slice(40, 60))
    run(env, "upload", old, "--name", "york")

    def refusal(batch, *options):
        return run(
            env, "cohorts", "append", "york", write(batch, tmp_path / "bad.bed"), *options, status=1
        ).stderr

    before = client.me().stored_bytes
    assert "duplicate sample IDs" in refusal(data.take(slice(39, 60)))
    assert "--align" in refusal(new.take(columns=slice(399)))
    assert "--absent missing,missing" in refusal(new.take(columns=slice(399)), "--align")
    assert "--missing pairwise" in refusal(new.take(columns=slice(399)), "--align", "--absent", "missing")
    assert "missing calls" in refusal(study(60, 400, missing=0.1).take(slice(40, 60)))
    swapped = new.relabel(3, counted=new.markers[3].other, other=new.markers[3].counted)
    swapped = replace(swapped, calls=np.where(np.arange(400) == 3, 2 - new.calls, new.calls))
    assert "differ at 1 of their markers" in refusal(swapped)
    assert (len(client.cohorts()), client.me().stored_bytes) == (1, before)

    told = run(env, "cohorts", "append", "york", write(swapped, tmp_path / "new.bed"), "--align", "--json")
    grown, fresh = client.cohort("york"), client.upload(write(data, tmp_path / "all.bed"))
    assert json.loads(told.stdout)["id"] == grown.id
    assert (grown.info.digest, grown.info.label_digests) == (fresh.info.digest, fresh.info.label_digests)
    assert grown.labels().steps[-1].counts["swapped"] == 1
    run(env, "cohorts", "append", "york", old, "--allow-duplicate-ids")
    run(env, "cohorts", "delete", "york")
    assert [each.id for each in client.cohorts()] == [fresh.id]


def test_an_aligned_batch_has_missing_calls_at_the_markers_that_it_lacks(client, tmp_path):
    data = study(30, 101)
    client.upload(write(data.take(slice(20)), tmp_path / "old.bed"), "york")
    batch = write(data.take(slice(20, 30), slice(2, 100)), tmp_path / "new.vcf")
    with pytest.warns(match="missing calls at 3 of the cohort's 101 markers"):
        grown = client.append("york", batch, align=True, missing="pairwise", absent="missing")
    with pytest.warns(match="--mind left out ALL 10 samples that were appended from new.vcf"):
        grown.filter(mind=0.01)
    expected = data.calls.astype(np.int8)
    expected[20:, [0, 1, 100]] = -1
    assert grown.info.digest == client.upload(expected, missing="pairwise").info.digest
    assert (grown.info.missing, grown.labels().samples) == (30, list(data.samples))
    with pytest.raises(kinmul.Refused, match="the batch has none"), pytest.warns(match="by position"):
        client.append("york", data.calls)


def test_appending_by_http(cluster):
    ann, bob, calls = Caller.new_user(cluster), Caller.new_user(cluster), cohort(90, WIDE, 6)
    ann.upload(calls[:70], name="by-http", shared=True)
    asked = {"key": "k", "samples": 20, "markers": WIDE, "append_to": "by-http"}
    with pytest.raises(kinmul.Refused, match="another user's"):
        cluster.connect(bob.token).append("by-http", calls[70:])
    bob.refused("not-found", "POST", "/uploads", **asked)
    ann.refused("bad-input", "POST", "/uploads", **asked | {"markers": 5})
    upload = ann.ask("POST", "/uploads", **asked)["id"]
    bob.refused("not-found", "GET", f"/uploads/{upload}/seam")
    seam, [batch] = (
        base64.b64decode(ann.ask("GET", f"/uploads/{upload}/seam")["packed"]),
        packed_chunks(calls[70:]),
    )
    ann.put(upload, 0, batch + seam)
    path = f"/uploads/{upload}/complete"
    assert "seam" in ann.refused("bad-input", "POST", path, digests=[chunks.digest(batch + seam)])
    ann.put(upload, 0, seam + batch)
    cluster["coordinator-0"].kill()
    cluster.revive()
    cluster.await_healthy()
    for _ in range(2):
        grown = ann.ask("POST", path, digests=[chunks.digest(seam + batch)])
        assert (grown["samples"], grown["version"], grown["new_from"]) == (90, 2, 70)
    assert np.array_equal(bob.table(bob.submit("by-http")["id"]), product(calls, calls))


def test_shared_chunks_outlast_their_version_and_a_restore(cluster, client, token, tmp_path):
    calls = cohort(260, WIDE, 7)
    first = client.upload(calls[:150], "york")
    second, third = client.append("york", calls[150:200]), client.append("york", calls[200:250])
    undone = client.append("york", cohort(70, WIDE, 8))
    for version in (first, undone):
        version.delete()
    await_inherited(cluster, first)
    wait_until(lambda: not held(cluster, undone), "the deleted batch to go")
    assert not operate(cluster, "backup", tmp_path)["lost"]
    assert [len(objects(tmp_path, f"cohorts/{each.id}/*")) for each in (first, second, third)] == [4, 3, 2]
    with running(workers=2) as restored:  # whose workers have no chunk yet
        operate(restored, "restore", tmp_path, "--keep-access")
        again = restored.connect(token)
        assert again.me().stored_bytes == client.me().stored_bytes
        fourth = again.append(second.id, calls[250:])
        assert np.array_equal(again.submit(fourth).result()[:], product(calls, calls))
        fourth.delete(all_versions=True)
        every = first, second, third, fourth
        wait_until(lambda: not any(held(restored, each) for each in every), "all versions to go")
    shutil.rmtree(tmp_path)


def test_a_run_that_is_overtaken_by_its_twin_gets_the_same_version(client, monkeypatch):
    send_all, twins, batch = Uploader._send_all, [], np.ones((3, 40), np.int8)

    def after_the_twin(self, upload, progress):
        monkeypatch.setattr(Uploader, "_send_all", send_all)
        twins.append(client.append(base, batch, key="twice"))
        raise kinmul.Refused("bad-input", "it is complete, and takes no more chunks")

    base = client.upload(np.zeros((5, 40), np.int8))
    monkeypatch.setattr(Uploader, "_send_all", after_the_twin)
    assert client.append(base, batch, key="twice").id == twins[0].id


@pytest.mark.filterwarnings("ignore:.*batch")
@pytest.mark.parametrize("seed", range(2))
def test_readers_quota_and_store_follow_the_model_whatever_arrives_late(cluster, seed):
    Users(cluster, seed).play(100)


def test_a_frame_that_counts_the_other_allele_is_not_appended_to_a_frame(client):
    data = study(100, 2000)
    frame = pd.DataFrame(data.calls, data.samples, [marker.name for marker in data.markers])
    first = client.upload(frame[:60])
    with pytest.raises(kinmul.Refused, match="count opposite alleles"):
        client.append(first, 2 - frame[60:])
    assert client.append(first, frame[60:]).shape == (100, 2000)
