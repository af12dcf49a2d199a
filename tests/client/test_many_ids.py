"""Sample IDs that lie in blocks give the same files and lists as any others, and few are fetched."""

import base64
import json
import pickle
import zlib
from dataclasses import replace

import numpy as np
import pytest

import kinmul
from benchmarks.biobank import Biobank, planted
from benchmarks.related_pairs import judge
from kinmul.client.transport.service import ServiceConnection
from kinmul.data import id_blocks
from kinmul.data.id_blocks import BlockedIds, IdList
from kinmul.ledger.connect import short_connection
from kinmul.protocol import label_digests
from tests.api.caller import Caller, genotypes
from tests.cluster import wait_until

SAMPLES, BANK = id_blocks.MOST_IN_ONE_PIECE + 4464, Biobank(1024, seed=5)


def labelled(source, **labels):
    return replace(source, labels=replace(source.labels, **labels))


@pytest.fixture(scope="module")
def register():
    source = BANK.source(0, SAMPLES)
    return labelled(source, families=[f'fam "é" {row // 3}' for row in range(SAMPLES)])


@pytest.fixture(scope="module")
def api(cluster):
    return Caller.new_user(cluster)


@pytest.fixture(scope="module")
def client(cluster, api):
    return cluster.connect(api.token)


@pytest.fixture(scope="module")
def stored(client, register):
    return client.upload(register)


@pytest.fixture
def fetched(monkeypatch):
    """The numbers of the blocks that the client asks for."""
    numbers, call = [], ServiceConnection.call

    def counting(self, answer, method, path, body=None, **options):
        numbers.extend(body.blocks if path.endswith("/ids") and "/uploads/" not in path else ())
        return call(self, answer, method, path, body, **options)

    monkeypatch.setattr(ServiceConnection, "call", counting)
    return numbers


def blocks_of(cluster, cohort_id):
    with short_connection(cluster.config) as ledger:
        return ledger.execute("SELECT count(*) FROM id_blocks WHERE cohort = %s", [cohort_id]).fetchone()[0]


def sent(iids, blocks=None):
    digest = label_digests.of_ids(iids, None)
    blocks = blocks or id_blocks.pack(iids, None, digest)
    return {"digest": digest, "first": 0, "blocks": [base64.b64encode(block).decode() for block in blocks]}


@pytest.mark.parametrize("count", [1, 511, 512, 513, 70_000])
def test_blocks_hold_the_lists_and_their_index_finds_every_id(count):
    iids, fids = [f"é{row * 7 % 50_000}" for row in range(count)], [str(row % 5) for row in range(count)]
    digest = label_digests.of_ids(iids, fids)
    assert digest == kinmul.data.chunks.digest(
        json.dumps([iids, fids], separators=(",", ":"), ensure_ascii=False).encode()
    )
    sealed = id_blocks.pack(iids, fids, digest)
    blocks = BlockedIds(count, digest, lambda numbers: [sealed[number] for number in numbers])
    assert (list(IdList(blocks)), IdList(blocks, families=True)[::-3]) == (iids, fids[::-3])
    assert json.loads(b"".join(blocks.as_json(families=True))) == fids
    wanted = {*iids[:: max(1, count // 40)], "nobody"}
    assert id_blocks.find(IdList(blocks), wanted) == [row for row, iid in enumerate(iids) if iid in wanted]
    assert id_blocks.repeated(IdList(blocks)) == set(iids[50_000:])


def test_too_many_or_too_long_ids_are_refused_before_anything_is_sent(register, monkeypatch):
    nowhere = kinmul.Client(None)
    with pytest.raises(kinmul.Refused, match=r"IDs of 512 samples take 5\d\d,\d+ bytes .* most is 524,288"):
        nowhere.upload(labelled(register, families=["f" * 1100] * SAMPLES))
    monkeypatch.setattr(id_blocks, "MOST_SAMPLES", 69_999)
    with pytest.raises(kinmul.Refused, match="70,000 samples have IDs, and a cohort may have 69,999"):
        nowhere.upload(register)


def test_a_lookup_fetches_only_the_blocks_that_it_names(client, api, stored, register, fetched, tmp_path):
    later = range(SAMPLES, SAMPLES + 400)
    newcomers = BANK.source(later.start, later.stop)
    newcomers = labelled(newcomers, samples=[register.labels.samples[40_000], *newcomers.labels.samples[1:]])
    pairs = kinmul.kinship(newcomers, stored, min=0.2, client=client)
    path = tmp_path / "found.kin0"
    assert pairs.save(path) >= 6
    assert judge(BANK, path, 0.2, range(SAMPLES), later)["right"]
    assert [(one.row, other.row) for one, other in pairs.review().one_id_two_people] == [(0, 40_000)]
    assert list(pairs.to_pandas()["FID2"]) == [register.labels.families[at] for at in pairs.read()["column"]]
    assert api.http.get(f"/jobs/{pairs.outline.job}/text").text == path.read_text()

    fetched.clear()
    [(parent, child)] = planted(SAMPLES + 120, SAMPLES + 140).tolist()
    one = labelled(BANK.source(child, child + 1), samples=[register.labels.samples[40_000]])
    pairs = kinmul.kinship(stored, one, min=0.2, client=client)
    pairs.save(path)
    assert [(one.row, other.row) for one, other in pairs.review().one_id_two_people] == [(40_000, 0)]
    assert len(fetched) <= 6
    iid = register.labels.samples[parent]
    [listed] = api.http.get(f"/jobs/{pairs.outline.job}/pairs", params={"sample": iid}).json()["pairs"]
    assert path.read_text().splitlines()[1].split("\t")[:2] == [listed["fid1"], iid]


def test_a_panels_markers_are_fetched_only_if_the_files_differ(client, stored, monkeypatch):
    person, call, names = BANK.source(0, 1), ServiceConnection.call, []

    def noting(self, answer, method, path, *rest, **options):
        found = call(self, answer, method, path, *rest, **options)
        names.extend(found.markers.names or () if path.endswith("/labels") else ())
        return found

    monkeypatch.setattr(ServiceConnection, "call", noting)
    assert len(kinmul.kinship(stored, person, min=0.45, client=client).read()) == 2 and not names
    *most, last = person.labels.markers
    with pytest.raises(kinmul.Refused, match="differ at 1 of their markers"):
        kinmul.kinship(
            stored, labelled(person, markers=[*most, last._replace(counted="G", other="A")]), client=client
        )
    assert len(names) == BANK.markers


def test_whole_lists_are_still_given_and_outlast_their_cohort(cluster, client, api, stored, register):
    iids, fids = register.labels.samples[1:], register.labels.families[1:]
    before = client.me().stored_bytes
    cohort = stored.filter("all but one", remove=register.labels.samples[:1])
    assert (cohort.labels().samples, api.ask("GET", f"/cohorts/{cohort.id}/labels")["families"]) == (
        iids,
        fids,
    )
    few = client.upload(BANK.source(0, 3))
    table = (job := client.submit(few, cohort)).result(120, archived=True)
    copy = pickle.loads(pickle.dumps(table))
    cohort.delete(), few.delete()
    manifest = api.ask("GET", f"/jobs/{job.id}/manifest?compact=true")
    assert (manifest["column_samples"], manifest["column_families"], copy.column_samples) == (
        iids,
        fids,
        iids,
    )
    assert client.me().stored_bytes > before + job.info.table_bytes + 4 * SAMPLES
    for path in f"/jobs/{job.id}/ids?side=column", f"/cohorts/{stored.id}/ids":
        Caller.new_user(cluster).refused("not-found", "POST", path, blocks=[0])
    job.delete()
    assert table.column_samples == iids
    wait_until(lambda: not blocks_of(cluster, cohort.id), "the blocks have gone with the last job")
    wait_until(lambda: client.me().stored_bytes == before, "all is given back")


def test_a_cohort_that_grows_into_blocks_has_the_labels_of_one_upload(cluster):
    client, whole = cluster.connect(Caller.new_user(cluster).token), BANK.source(0, SAMPLES).labels
    cohort = client.upload(labelled(BANK.source(0, 65_000), families=None), "herd")
    client.append(cohort, labelled(BANK.source(65_000, 66_000), families=None))
    with pytest.raises(kinmul.Refused, match="duplicate sample IDs"):
        client.append("herd", BANK.source(65_999, 66_002))
    grown = client.append("herd", BANK.source(66_000, SAMPLES))
    labels, families = grown.labels(), ["0"] * 66_000 + whole.families[66_000:]
    assert (labels.samples, labels.families) == (whole.samples, families)
    assert grown.info.label_digests["samples"] == label_digests.of_ids(whole.samples, families)
    assert blocks_of(cluster, grown.id) == 2 * 137


def test_blocks_that_change_places_on_their_way_are_noticed(stored, monkeypatch):
    call = ServiceConnection.call

    def reversing(self, answer, method, path, *rest, **options):
        found = call(self, answer, method, path, *rest, **options)
        return answer(blocks=found.blocks[::-1]) if path.endswith("/ids") else found

    monkeypatch.setattr(ServiceConnection, "call", reversing)
    with pytest.raises(kinmul.Corrupt, match="other sample IDs than were uploaded"):
        stored.labels()


def test_the_service_takes_only_sound_blocks_and_all_of_them(cluster):
    api, iids = Caller.new_user(cluster), [f"s{row}" for row in range(600)]
    upload, digests = api.stage(genotypes(1, 600))
    path, good = f"/uploads/{upload}/ids", sent(iids)
    assert "control character" in api.refused("bad-input", "POST", path, **sent(["a\tb", *iids[1:]]))
    assert "88 samples" in api.refused("bad-input", "POST", path, **sent(iids[1:]))
    assert "seal" in api.refused("bad-input", "POST", path, **good | {"first": 1})
    bomb = zlib.compress(np.zeros(50_000_000, np.uint8))
    bomb = id_blocks._seal(good["digest"], 0, bomb) + bomb
    assert "expands" in api.refused("bad-input", "POST", path, **sent(iids, [bomb]))
    api.ask("POST", path, **good | {"blocks": good["blocks"][:3]})
    completion = "POST", f"/uploads/{upload}/complete"
    assert "3 of the 4" in api.refused("bad-input", *completion, digests=digests, ids=good["digest"])
    api.ask("POST", path, **good)
    charged = api.ask("GET", "/me")["stored_bytes"]
    api.ask("POST", path, **good)
    assert api.ask("GET", "/me")["stored_bytes"] == charged > 600 * (15 + 4)
    api.ask("DELETE", f"/uploads/{upload}")
    assert (blocks_of(cluster, upload), api.ask("GET", "/me")["stored_bytes"]) == (0, 0)
