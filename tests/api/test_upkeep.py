import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import httpx
import numpy as np
import psycopg
import pytest

from kinmul.coordinator.maintenance import COLLECT_EVERY_S
from kinmul.data.chunks import digest
from kinmul.ledger import connect
from kinmul.ops import doctor
from kinmul.store import keys
from kinmul.store.client import connect as connect_store
from tests.api.caller import Caller, genotypes, in_store, is_archived, packed_chunks
from tests.client.support import object_of
from tests.cluster import Cluster, running, wait_until
from tests.matrices import product

A, B = genotypes(1), genotypes(2)
QUOTA = 400_000_000
QUEUE = 30


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    policy = {"quota_bytes": QUOTA, "queued_jobs_per_user": QUEUE, "keep_tables_s": 3600}
    settings = {f"policy.{name}": value for name, value in policy.items()}
    with running(workers=3, settings=settings) as started:
        yield started


def age(cluster: Cluster, table: str, column: str, where: str) -> None:
    """Makes it two days older, which spares waiting for the periods."""
    with psycopg.connect(connect.dsn(cluster.config)) as ledger:
        ledger.execute(f"UPDATE {table} SET {column} = {column} - interval '2 days' WHERE {where}")


def held(cluster: Cluster, prefix: str) -> list[str]:
    return in_store(cluster, lambda store: store.keys(f"{prefix}/"))


def wait_until_collected(cluster: Cluster, *prefixes: str) -> None:
    wait_until(lambda: not any(held(cluster, prefix) for prefix in prefixes), f"{prefixes} to be collected")


def spoil(cluster: Cluster, user: Caller, job_id: str, how: str) -> int:
    """Damages the table's last tile, and returns its number."""
    tile = list(user.ask("GET", f"/jobs/{job_id}/manifest")["chunks"])[-1]
    key = object_of(cluster, job_id, int(tile))
    bucket = connect_store(cluster.config, cluster.config.store_urls[0])
    if how == "rots":
        bucket.put(key, b"rot")
    else:
        bucket.delete(key)
    return int(tile)


def test_what_is_deleted_leaves_the_store_and_so_does_a_stragglers_late_write(cluster: Cluster, ann: Caller):
    a, b = ann.upload(A), ann.upload(B)
    gone, kept = ann.finish(a)["id"], ann.finish(b)["id"]
    twin = ann.submit(b)["id"]
    in_store(cluster, lambda store: store.put("tables/unknown-to-the-ledger/x", b"x"))
    assert held(cluster, f"tables/{gone}") and held(cluster, f"cohorts/{a}")
    for path in (f"/jobs/{kept}", f"/jobs/{gone}", f"/cohorts/{a}"):
        ann.ask("DELETE", path)
    wait_until_collected(cluster, f"tables/{gone}", f"cohorts/{a}", f"staging/{a}", f"staging/{b}")

    in_store(cluster, lambda store: store.put(keys.table_tile(gone, "late"), b"x"))
    wait_until_collected(cluster, f"tables/{gone}")
    assert held(cluster, "tables/unknown-to-the-ledger") and held(cluster, f"cohorts/{b}")
    assert np.array_equal(ann.table(twin), product(B, B))


def test_a_stall_of_the_store_does_not_put_off_collecting(cluster: Cluster, ann: Caller):
    a, store = ann.upload(A), cluster.role("store")[0]
    store.freeze()
    time.sleep(COLLECT_EVERY_S + 3)  # the length of the fault: it catches the collector in a listing
    store.thaw()
    for cohort in (a, ann.upload(B)):  # the listing that was caught may yet find the first
        ann.ask("DELETE", f"/cohorts/{cohort}")
        wait_until_collected(cluster, f"cohorts/{cohort}")


def test_a_job_finishes_though_its_cohort_was_deleted_while_it_waited(cluster: Cluster, ann: Caller):
    a, unused, away = ann.upload(genotypes(3)), ann.upload(B), cluster.workers[0]
    away.freeze()
    cluster.wait_for_state("down", away)
    job = ann.submit(a, p=3, q=1, workers=3)["id"]
    for cohort in (a, unused):
        ann.ask("DELETE", f"/cohorts/{cohort}")
    wait_until_collected(cluster, f"cohorts/{unused}")
    assert held(cluster, f"cohorts/{a}")
    away.thaw()
    assert np.array_equal(ann.table(job), product(genotypes(3), genotypes(3)))
    wait_until_collected(cluster, f"cohorts/{a}")


def test_abandoned_uploads_and_expired_tables_are_collected(cluster: Cluster, ann: Caller):
    upload, digests = ann.stage(A)
    job = ann.finish(ann.upload(B))
    period = datetime.fromisoformat(job["expires_at"]) - datetime.fromisoformat(job["ended_at"])
    assert round(period.total_seconds()) == 3600
    age(cluster, "cohorts", "touched_at", f"id = '{upload}'")
    age(cluster, "jobs", "expires_at", f"id = '{job['id']}'")
    wait_until_collected(cluster, f"cohorts/{upload}", f"tables/{job['id']}")
    ann.refused("not-found", "GET", f"/jobs/{job['id']}")
    ann.refused("not-found", "POST", f"/uploads/{upload}/complete", digests=digests)


def test_the_quota_refuses_with_its_numbers_and_deleting_makes_room(ann: Caller):
    tall = ann.upload(genotypes(4, 40_000, 4))
    assert f"{QUOTA:,}" in ann.refused("no-room", "POST", "/jobs", a=tall)
    large = {"samples": 20_000, "markers": 60_000}
    upload = ann.ask("POST", "/uploads", key="first", **large)["id"]
    assert "300,000,000" in ann.refused("no-room", "POST", "/uploads", key="second", **large)
    ann.ask("DELETE", f"/cohorts/{upload}")
    ann.ask("POST", "/uploads", key="second", **large)


@pytest.mark.parametrize("route", ["arrived", "complete"])
def test_new_contents_under_one_chunks_number_count_against_the_quota(
    cluster: Cluster, ann: Caller, route: str
):
    """The completions fail, since the second chunk is never sent, but each stores the first."""
    room, shape = 1_000_000, (4097, 200)
    ann.ask("POST", "/uploads", key="most of the quota", samples=(QUOTA - room) // 10_000, markers=40_000)
    upload, answers = ann.begin(genotypes(0, *shape))["id"], []
    for seed in range(8):
        data, _ = packed_chunks(genotypes(seed, *shape))
        [[url, *_]] = ann.ask("POST", f"/uploads/{upload}/urls", chunks=[0])["urls"]
        assert (f"{QUOTA:,}" in httpx.put(url, content=data, trust_env=False).text) == (seed >= 4)
        named = {
            "arrived": {"chunks": [{"chunk": 0, "digest": digest(data)}]},
            "complete": {"digests": [digest(data), digest(b"")]},
        }
        answers += [ann.send("POST", f"/uploads/{upload}/{route}", **named[route]) for _ in "12"]
    stored = in_store(cluster, lambda store: store.keys(f"cohorts/{upload}/"))
    sent = {digest(packed_chunks(genotypes(seed, *shape))[0]) for seed in range(8)}
    assert len(sent & set(map(keys.digest_of, stored))) == room // len(data) == 4
    assert [f"{QUOTA:,}" in answer.text for answer in answers] == 8 * [False] + 8 * [True]


@pytest.mark.parametrize("how", ["rots", "vanishes"])
def test_a_reported_tile_is_recomputed_while_the_job_stays_done(cluster: Cluster, ann: Caller, how: str):
    a, b = genotypes(5, 5000, 8), genotypes(6, 4200, 8)
    job = ann.finish(ann.upload(a), ann.upload(b))
    assert len(ann.ask("GET", f"/jobs/{job['id']}/manifest")["chunks"]) > 1
    report = ("POST", f"/jobs/{job['id']}/corrupt")
    tile = spoil(cluster, ann, job["id"], how)
    assert ann.ask(*report, chunk=0)["outcome"] == "intact"
    assert ann.ask(*report, chunk=tile)["outcome"] == "repairing"
    ann.ask("POST", f"/jobs/{job['id']}/urls", chunks=[0])
    mended = ann.job_when(job["id"], lambda now: not now["repairing"] or now["state"] != "done")
    assert (mended["state"], mended["error"], mended["ended_at"]) == ("done", None, job["ended_at"])
    ann.job_when(job["id"], is_archived)
    assert ann.ask(*report, chunk=tile)["outcome"] == "intact"
    assert np.array_equal(ann.table(job["id"]), product(a, b))


def test_a_tile_whose_cohort_is_gone_is_said_to_be_lost_and_is_not_reused(cluster: Cluster, ann: Caller):
    a = ann.upload(A)
    job = ann.finish(a)["id"]
    ann.ask("DELETE", f"/cohorts/{a}")
    verdict = ann.ask("POST", f"/jobs/{job}/corrupt", chunk=spoil(cluster, ann, job, "vanishes"))
    assert verdict["outcome"] == "lost" and "was deleted" in verdict["message"]
    assert ann.ask("GET", f"/jobs/{job}")["error"] == verdict["message"]
    assert not ann.submit(ann.upload(A))["reused"]


def test_a_reused_table_is_repaired_from_its_own_cohorts(cluster: Cluster, ann: Caller):
    a, b = genotypes(7, 500, 8), genotypes(8, 300, 8)
    originals = ann.upload(a), ann.upload(b)
    first = ann.finish(*originals)["id"]
    job = ann.submit(ann.upload(b), ann.upload(a))
    assert job["reused"]
    provenance = ann.ask("GET", f"/jobs/{job['id']}/manifest")["provenance"]
    for path in (f"/jobs/{first}", *(f"/cohorts/{cohort}" for cohort in originals)):
        ann.ask("DELETE", path)
    wait_until_collected(cluster, *(f"cohorts/{cohort}" for cohort in originals))
    in_store(cluster, lambda store: store.delete_prefix(f"tables/{first}/"))
    for tile in ann.ask("GET", f"/jobs/{job['id']}/manifest")["chunks"]:
        assert ann.ask("POST", f"/jobs/{job['id']}/corrupt", chunk=int(tile))["outcome"] == "repairing"
    assert ann.job_when(job["id"], lambda now: not now["repairing"])["error"] is None
    assert ann.ask("GET", f"/jobs/{job['id']}/manifest")["provenance"] == provenance
    assert np.array_equal(ann.table(job["id"]), product(b, a))


def test_the_scrub_finds_rot_that_nobody_reported(cluster: Cluster, ann: Caller):
    job = ann.finish(ann.upload(A))
    tile = spoil(cluster, ann, job["id"], "rots")
    age(cluster, "segments", "checked_at", f"job_id = '{job['id']}'")
    ann.job_when(
        job["id"], lambda now: now["epoch"] > job["epoch"] and not now["repairing"] and is_archived(now)
    )
    assert ann.ask("POST", f"/jobs/{job['id']}/corrupt", chunk=tile)["outcome"] == "intact"


def test_the_scrub_finds_a_damaged_cohort_and_the_doctor_names_it(cluster: Cluster, ann: Caller):
    sound, rotten = ann.upload(A), ann.upload(B)
    key = keys.cohort_chunk(rotten, digest(packed_chunks(B)[0]))
    connect_store(cluster.config, cluster.config.store_urls[0]).put(key, b"rot")
    for cohort in sound, rotten:
        age(cluster, "cohorts", "checked_at", f"id = '{cohort}'")
    [finding] = wait_until(lambda: doctor._cohorts(cluster.config), "the damage to be found")
    assert rotten in finding and ann.name in finding
    ann.ask("DELETE", f"/cohorts/{rotten}")
    assert not doctor._cohorts(cluster.config)


def test_a_flood_is_refused_at_the_limit_and_what_was_accepted_finishes(
    cluster: Cluster, ann: Caller, bob: Caller
):
    a, away = ann.upload(A), cluster.workers[0]
    away.freeze()
    cluster.wait_for_state("down", away)
    with ThreadPoolExecutor(16) as threads:
        flood = threads.map(lambda _: ann.send("POST", "/jobs", a=a, p=3, q=1, reuse=False), range(3 * QUEUE))
        bob.finish(bob.upload(B))
        answers = [answer.json() for answer in flood]
    away.thaw()
    assert Counter(told.get("reason") or told["state"] for told in answers) == {
        "queued": QUEUE,
        "no-room": 2 * QUEUE,
    }
    wait_until(lambda: len(ann.ask("GET", "/jobs?state=done")) == QUEUE, "the accepted jobs")
