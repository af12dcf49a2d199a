"""Ceph RGW as an operator's S3, with two endpoints and an authority of its own."""

import asyncio
import json
import os
from collections.abc import Iterator, Mapping
from pathlib import Path

import httpx
import numpy as np
import pytest
from blake3 import blake3

from kinmul.config import Config
from kinmul.errors import Refused, Unavailable
from kinmul.net import certificates
from kinmul.ops import configure
from kinmul.store import durability, keys
from kinmul.store.client import Missing, Store
from tests.ceph import rig
from tests.ceph.rig import Ceph
from tests.client.support import run
from tests.cluster import Cluster, running, wait_until
from tests.matrices import cohort, product
from tests.store import permitted
from tests.store.signed import download_urls, upload_urls

STAGED = keys.staged("mine", 0)
EVERYONE = "uri=http://acs.amazonaws.com/groups/global/AllUsers"


@pytest.fixture(scope="module")
def ceph() -> Iterator[Ceph]:
    with rig.running() as started:
        yield started


@pytest.fixture(scope="module")
def cluster(ceph: Ceph) -> Iterator[Cluster]:
    with running(workers=3, settings=ceph.new_bucket()) as started:
        yield started


@pytest.fixture
def config(ceph: Ceph) -> Config:
    return configured(ceph.new_bucket())


@pytest.fixture
def http(ceph: Ceph) -> Iterator[httpx.Client]:
    with httpx.Client(verify=ceph.trust, trust_env=False, timeout=60) as client:
        yield client


def configured(settings: Mapping[str, object]) -> Config:
    assignments = (f"{key}={json.dumps(value)}" for key, value in settings.items())
    return configure.with_settings(configure.fresh([]), assignments)


def tile(size: int = 2000) -> tuple[str, bytes]:
    data = os.urandom(size)
    return f"tables/job/{blake3(data).hexdigest()}", data


def assert_multiplies(cluster: Cluster, seed: int) -> None:
    """With a new client, which has learnt nothing about the endpoints, and several chunks each way."""
    a, b = cohort(2500, 20_000, seed), cohort(200, 20_000, seed + 1)
    with cluster.connect() as client:
        table = client.submit(client.upload(a), client.upload(b)).result(timeout=120)
        assert np.array_equal(table[:], product(a, b))


async def test_each_endpoint_shows_at_once_what_the_other_wrote_or_deleted(config: Config) -> None:
    one, other = (Store(config, endpoints=[url]) for url in config.store_urls)
    key, data = tile(9_000_000)  # RGW stores this in several pieces
    with pytest.raises(Missing):
        await other.get(key)
    await one.put(key, data)
    assert (await other.get(key), await other.keys("tables/")) == (data, [key])
    await one.delete_prefix("tables/job/")
    with pytest.raises(Missing):
        await other.get(key)


async def test_a_prefix_of_more_than_a_page_is_listed_and_deleted_whole_and_alone(config: Config) -> None:
    store, names = Store(config), sorted(keys.staged("mine", index) for index in range(1010))
    neighbour = keys.staged("mine2", 0)
    await asyncio.gather(*(store.put(name, b"x") for name in [*names, neighbour]))
    assert await store.keys(keys.staging_of("mine")) == names
    await store.delete_prefix(keys.staging_of("mine"))
    assert await store.keys(keys.STAGING) == [neighbour]


async def test_a_faulty_writer_cannot_replace_a_sound_object_but_a_sound_one_mends_it(config: Config) -> None:
    store, tiles = Store(config), dict(tile() for _ in range(20))
    writes = [store.put(key, each) for key, data in tiles.items() for each in (b"wrong", data, b"wrong too")]
    await asyncio.gather(*writes)
    assert {key: await store.get(key) for key in tiles} == tiles
    key, data = tile()
    for written, stored in [(b"wrong", b"wrong"), (data, data), (b"wrong", data)]:
        await store.put(key, written)
        assert await store.get(key) == stored


async def test_a_signed_put_writes_its_size_to_its_key_and_nothing_else(
    config: Config, http: httpx.Client
) -> None:
    store, (key, secret) = Store(config), tile(4)
    await store.put(key, secret)
    copy = {"x-amz-copy-source": f"/{config.bucket}/{key}"}
    headers = [
        copy,
        copy | {"x-amz-copy-source-range": "bytes=0-3"},
        {"x-amz-acl": "public-read"},
        *({f"x-amz-grant-{right}": EVERYONE} for right in ("read", "write-acp", "full-control")),
    ]
    [urls] = upload_urls(store, [(STAGED, 4)], 60)
    for url in urls:
        tricks = [
            http.put(url, content=b"x"),
            http.put(url, content=bytes(50_000)),
            http.put(url, content=iter([b"of no stated length"])),
            http.put(url.replace(STAGED, key), content=b"four"),
            http.put(f"{url}&x-amz-copy-source=/{config.bucket}/{key}", content=b"four"),
            http.put(f"{url}&acl", content=b"four"),
            *(http.put(url, headers=each, content=b"four") for each in headers),
            http.get(url),
            http.delete(url),
        ]
        assert [trick.request.headers for trick in tricks if not trick.is_error] == []
    assert await store.keys(keys.STAGING) == []
    http.put(urls[0], content=b"mine").raise_for_status()
    assert [await store.get(STAGED), await store.get(key)] == [b"mine", secret]


async def test_a_signed_get_reads_its_key_until_it_expires(config: Config, http: httpx.Client) -> None:
    store, (key, data), (other, other_data) = Store(config), tile(), tile()
    await asyncio.gather(store.put(key, data), store.put(other, other_data))
    [urls], [[brief, _]] = await download_urls(store, [key], 60), await download_urls(store, [key], 1)
    for url in urls:
        assert http.get(url).content == data
        tricks = [http.get(url.replace(key, other)), http.get(url.partition("?")[0]), http.delete(url)]
        assert [trick.status_code for trick in tricks] == [403] * 3
    wait_until(lambda: http.get(brief).status_code == 403, "the URL to expire")


async def test_only_the_operators_authority_is_trusted(ceph: Ceph) -> None:
    for authority in ("", certificates.new_authority("other", []).authority):
        misled = configured(ceph.new_bucket() | {"external.store_authority": authority})
        with pytest.raises(Unavailable, match="certificate is not trusted"):
            await Store(misled, deadline_s=2).put(*tile())


@pytest.mark.parametrize("fault", ["freeze", "kill"])
@pytest.mark.parametrize("role", ["rgw", "osd"])
def test_a_job_needs_no_one_endpoint_or_disk(ceph: Ceph, cluster: Cluster, role: str, fault: str) -> None:
    daemon = ceph.role(role)[0]
    getattr(daemon, fault)()
    try:
        assert_multiplies(cluster, seed=len(fault) + 10 * (role == "osd"))
    finally:
        daemon.thaw() if fault == "freeze" else ceph.start(daemon)
        ceph.wait_for(daemon)


def test_doctor_passes_and_names_an_endpoint_that_is_dead(ceph: Ceph, cluster: Cluster) -> None:
    doctor, dead = ("doctor", "--config", cluster.dir / "cluster.toml"), ceph.role("rgw")[1]
    run({}, *doctor)
    dead.kill()
    try:
        said = run({}, *doctor, status=1).stdout
    finally:
        ceph.start(dead)
        ceph.wait_for(dead)
    assert [url in said for url in ceph.endpoints] == [False, True]


def test_a_backup_is_restored_into_another_bucket_which_needs_no_policy(
    ceph: Ceph, cluster: Cluster, tmp_path: Path
) -> None:
    a, b = cohort(300, 700, 1), cohort(200, 700, 2)
    client = cluster.connect()
    job = client.submit(stored := client.upload(a), client.upload(b))
    job.result(timeout=120)
    run({}, "backup", tmp_path, "--config", cluster.dir / "cluster.toml")
    with running(workers=2, settings=ceph.new_bucket(guarded=False)) as fresh:
        run({}, "restore", tmp_path, "--config", fresh.dir / "cluster.toml")
        client = fresh.connect()
        assert np.array_equal(client.job(job.id).result(timeout=120)[:], product(a, b))

        assert durability.problems(fresh.config) == []
        c = cohort(100, 700, 3)
        job = client.submit(client.cohort(stored.id), client.upload(c))
        assert np.array_equal(job.result(timeout=120)[:], product(a, c))
        job.delete()
        wait_until(lambda: not asyncio.run(Store(fresh.config).keys(f"tables/{job.id}/")), "the table to go")


def test_a_bucket_at_its_quota_refuses_writes_and_still_serves_tables(ceph: Ceph, cluster: Cluster) -> None:
    client, small, bucket = cluster.connect(), cohort(30, 20, 1), f"--bucket={cluster.config.bucket}"
    table = client.submit(*[client.upload(small)] * 2).result(timeout=120)
    ceph.admin("quota", "set", bucket, "--max-size=1")
    ceph.admin("quota", "enable", bucket)
    try:
        with pytest.raises(Refused, match="the store is full") as from_worker:
            asyncio.run(Store(cluster.config).put(*tile()))
        with pytest.raises(Refused, match="the store is full") as from_client:
            client.upload(cohort(30, 20, 2))
        assert from_worker.value.reason == from_client.value.reason == "no-room"
        assert np.array_equal(table[:], product(small, small))
    finally:
        ceph.admin("quota", "disable", bucket)
    client.upload(cohort(30, 20, 2))


async def test_a_worker_archives_with_permits_that_change_no_object(ceph: Ceph):
    config = configured(ceph.new_bucket(guarded=False))
    await permitted.check_a_worker_can_archive_and_mend(config)
    await permitted.check_a_permit_changes_no_object(config)
