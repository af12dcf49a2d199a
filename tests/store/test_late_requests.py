"""A request that timed out takes effect later: a DELETE must then remove nothing, and a PUT leave nothing."""

import asyncio
import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psycopg
import pytest

import kinmul
from kinmul.client.cohorts.sending import Sender
from kinmul.data import chunks
from kinmul.ledger import connect
from kinmul.protocol import numbers
from kinmul.store import keys
from kinmul.store.client import Store
from tests.api.caller import Caller, genotypes, is_archived, packed_chunks
from tests.backup.test_backup import run
from tests.cluster import Cluster, running, wait_until
from tests.matrices import product
from tests.store.late_proxy import LateProxy, late_proxy
from tests.store.rig import Stores

A, B = genotypes(1), genotypes(2, samples=30)


@pytest.fixture
def s3(tmp_path: Path) -> Iterator[Stores]:
    (tmp_path / "s3").mkdir()
    with Stores.of(tmp_path / "s3", 3) as stores:
        yield stores


@dataclass(frozen=True)
class Site:
    """A cluster that reaches its S3 through the proxy. The test itself goes round that."""

    s3: Stores
    proxy: LateProxy
    cluster: Cluster

    def stored(self, *prefixes: str) -> set[str]:
        found = asyncio.run(Store(self.s3.config).keys(""))
        return {key for key in found if key.startswith(prefixes or keys.DATA)}

    def sql(self, query: str) -> list[tuple]:
        with psycopg.connect(connect.dsn(self.cluster.config)) as ledger:
            cursor = ledger.execute(query)
            return cursor.fetchall() if cursor.description else []

    def delete(self, *things: kinmul.Job | kinmul.Cohort) -> None:
        """Returns when the repeated DELETEs have removed all that the held ones name."""
        doomed = self.stored(*(parent + thing.id for thing in things for parent in keys.DATA))
        for thing in things:
            thing.delete()
        wait_until(lambda: not doomed & self.stored(), f"{doomed} to be deleted")
        assert doomed and doomed <= self.proxy.given_to("DELETE")

    def assert_deleted_keys_hold_nothing(self) -> None:
        """Only a straggler may write to such a key, and then it is garbage, which the collector removes."""
        wait_until(
            lambda: not self.proxy.written_after_deletion() & self.stored(), "deleted keys to be empty"
        )


@contextlib.contextmanager
def site_on(s3: Stores, proxy: LateProxy, **policy: float) -> Iterator[Site]:
    settings = {
        "external.store_endpoints": [proxy.url],
        "bucket": s3.config.bucket,
        "secrets.store_access_key": s3.config.secrets.store_access_key,
        "secrets.store_secret_key": s3.config.secrets.store_secret_key,
        **{f"policy.{name}": value for name, value in policy.items()},
    }
    with running(workers=2, settings=settings) as cluster:
        yield Site(s3, proxy, cluster)


def archived(job: kinmul.Job) -> kinmul.Job:
    job.result(120, archived=True)
    return job


def empty_caches(cluster: Cluster) -> None:
    for node in cluster.workers:
        node.wipe()
    cluster.wait_for_state("down")
    for node in cluster.workers:
        node.restart()
    cluster.wait_for_state("live")


def assert_table(job: kinmul.Job, a: np.ndarray, b: np.ndarray) -> None:
    assert np.array_equal(job.result(120)[:], product(a, b))


def assert_cohort(client: kinmul.Client, cohort: kinmul.Cohort, calls: np.ndarray) -> None:
    probe = genotypes(3, 2 * calls.shape[1], calls.shape[1])
    assert_table(client.submit(cohort, client.upload(probe), reuse=False), calls, probe)


def upload_with_key(api: Caller, calls: np.ndarray, key: str) -> str:
    upload, [data] = api.begin(calls, key)["id"], packed_chunks(calls)
    api.put(upload, 0, data)
    return api.ask("POST", f"/uploads/{upload}/complete", digests=[chunks.digest(data)], name=key)["id"]


def submit_with_spent_key(site: Site, cohort: kinmul.Cohort, key: str) -> kinmul.Job:
    """A deleted job's key is free again after a day."""

    def submit() -> kinmul.Job | None:
        with contextlib.suppress(kinmul.Refused):
            return site.cluster.connect().submit(cohort, key=key)
        return None

    site.sql("UPDATE jobs SET deleted_at = deleted_at - interval '2 days' WHERE deleted")
    return wait_until(submit, "the job's key to be forgotten")


def lose_and_repair(site: Site, job: kinmul.Job) -> None:
    api = Caller(site.cluster)
    asyncio.run(Store(site.s3.config).delete_prefix(f"tables/{job.id}/"))
    assert api.ask("POST", f"/jobs/{job.id}/corrupt", chunk=0)["outcome"] == "repairing"
    api.job_when(job.id, lambda now: not now["repairing"] and is_archived(now))


def test_deletes_that_are_held_until_the_same_data_has_come_back_remove_none_of_it(s3: Stores):
    with late_proxy(s3, "DELETE") as proxy, site_on(s3, proxy) as site:
        client, api = site.cluster.connect(), Caller(site.cluster)
        a, b, copy = client.cohort(upload_with_key(api, A, "a")), client.upload(B), client.upload(B)
        derived, keyed = b.filter(maf=0.3), archived(client.submit(a, key="job"))
        source = archived(client.submit(a, b))
        reused = api.submit(a.id, b.id)
        assert reused["reused"]
        repaired, twin = (archived(client.submit(b, a, reuse=False)) for _ in range(2))
        source.delete()
        asyncio.run(Store(s3.config).put(keys.staged(derived.id, 0), b"as earlier versions left it"))
        site.delete(a, copy, derived, keyed, twin)

        a, copy = client.cohort(upload_with_key(api, A, "a")), client.upload(B)
        derived, keyed = b.filter(maf=0.3), archived(submit_with_spent_key(site, a, "job"))
        recomputed = archived(client.submit(b, a, reuse=False))
        lose_and_repair(site, repaired)
        site.assert_deleted_keys_hold_nothing()

        tables = {keyed: (A, A), client.job(reused["id"]): (A, B), recomputed: (B, A), repaired: (B, A)}
        cohorts = [(a, A), (b, B), (copy, B), (derived, B[:, abs(B.sum(axis=0) - len(B)) <= 0.4 * len(B)])]
        prefixes = [f"tables/{job.id}/" for job in (source, *tables)]
        needed = site.stored(*prefixes, *(f"cohorts/{cohort.id}/" for cohort, _ in cohorts))
        assert {key.partition("/")[0] for key in proxy.held()} == {"staging", "cohorts", "tables"}
        proxy.release()
        assert needed <= site.stored()  # a repair would hide the loss of a tile
        empty_caches(site.cluster)
        for job, sides in tables.items():
            assert_table(job, *sides)
        for cohort, calls in cohorts:
            assert_cohort(client, cohort, calls)


def test_a_backup_is_restored_only_out_of_reach_of_the_deletes_that_came_after_it(s3: Stores, tmp_path: Path):
    folder = tmp_path / "backups"
    with late_proxy(s3, "DELETE") as proxy:
        with site_on(s3, proxy) as lost:
            client = lost.cluster.connect()
            job = archived(client.submit(cohort := client.upload(A)))
            run(lost.cluster, "backup", folder)
            lost.delete(job, cohort)
            wait_until(lambda: not lost.stored(), "the bucket to look unused")
        with site_on(s3, proxy) as rebuilt:
            written = proxy.writes("cohorts/"), proxy.writes("tables/")
            assert "new bucket" in run(rebuilt.cluster, "restore", folder, status=1)["message"]
            # An earlier version would have left data, but no marker.
            asyncio.run(Store(s3.config).delete_prefix(keys.LEDGERS))
            asyncio.run(Store(s3.config).put(keys.table_tile("j-earlier", "tile"), b"?"))
            assert "new bucket" in run(rebuilt.cluster, "restore", folder, status=1)["message"]
            assert (proxy.writes("cohorts/"), proxy.writes("tables/")) == written
        with running(workers=2) as elsewhere:
            run(elsewhere, "restore", folder)
            proxy.release()
            client = elsewhere.connect()
            assert_table(client.job(job.id), A, A)
            assert_cohort(client, client.cohort(cohort.id), A)


@pytest.mark.parametrize("years_late", [False, True])
def test_what_late_puts_bring_back_is_deleted_again(s3: Stores, years_late: bool):
    """The tombstones' own scans must do it in one case, and the listing of the bucket in the other."""
    policy = {"erase_within_s": 20} if years_late else {}
    with late_proxy(s3, "PUT") as proxy, site_on(s3, proxy, **policy) as site:
        client = site.cluster.connect()
        job = archived(client.submit(cohort := client.upload(A)))
        site.delete(job, cohort)
        wait_until(lambda: not site.stored(), "everything to be deleted")
        assert {key.partition("/")[0] for key in proxy.held()} == {"cohorts", "tables"}
        if years_late:
            site.sql("UPDATE tombstones SET scans = 25, due_at = now() + interval '5 years'")
        proxy.release()
        wait_until(lambda: not site.stored(), "the late writes to be deleted")


def test_a_complete_upload_takes_no_more_chunks_and_its_client_still_gets_the_cohort(
    s3: Stores, monkeypatch: pytest.MonkeyPatch
):
    with late_proxy(s3, "DELETE") as proxy, site_on(s3, proxy) as site:
        client, api, put = site.cluster.connect(), Caller(site.cluster), Sender.put
        [data], overtaken, writes = packed_chunks(A), [], []

        def complete_first(transfer: Sender, chunk: int, compressed: bytes, digest: str) -> None:
            """As the request of an interrupted run may, while the next run is sending."""
            monkeypatch.setattr(Sender, "put", put)
            [[upload]] = site.sql("SELECT id FROM cohorts")
            api.put(upload, 0, data)
            overtaken.append(api.ask("POST", f"/uploads/{upload}/complete", digests=[chunks.digest(data)]))
            writes.append(proxy.writes(keys.chunks_of(upload)))
            put(transfer, chunk, compressed, digest)

        monkeypatch.setattr(Sender, "put", complete_first)
        cohort = client.upload(A)
        prefix, chunk_and_index = (
            keys.chunks_of(overtaken[0]["id"]),
            {chunks.digest(data), cohort.info.digest},
        )
        assert proxy.digests_written(prefix) == chunk_and_index and [proxy.writes(prefix)] == writes
        for each in cohort, client.cohort(overtaken[0]["id"]):
            assert_cohort(client, each, A)

        upload = api.ask("POST", "/uploads", key="derived", samples=40, markers=60, parent=cohort.id)["id"]
        rows, columns, swapped = (numbers.to_text(np.arange(count)) for count in (40, 60, 0))
        derivation = {"first_chunk": 0, "rows": rows, "columns": columns, "swapped": swapped}
        derived = api.ask("POST", f"/uploads/{upload}/derive", **derivation)
        api.ask("POST", f"/uploads/{upload}/complete", digests=derived["digests"])
        assert proxy.digests_written(keys.chunks_of(upload)) == chunk_and_index
        written = proxy.writes(keys.chunks_of(upload))
        assert api.ask("POST", f"/uploads/{upload}/derive", **derivation) == derived
        assert proxy.writes(keys.chunks_of(upload)) == written
