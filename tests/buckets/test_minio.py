"""kinmul on a real MinIO, and what `kinmul doctor` says of one that is set up wrongly."""

import asyncio
import random
import re
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

import kinmul
from kinmul.data.chunks import digest
from kinmul.errors import Refused
from kinmul.store import durability, keys
from kinmul.store.client import GivenUp, Store
from tests import matrices
from tests.api.caller import Caller, in_store
from tests.buckets import minio as rig
from tests.buckets.mock import config_for
from tests.client.support import run
from tests.cluster import running
from tests.store import permitted
from tests.store.signed import download_urls, upload_urls
from tests.waiting import wait_until


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with rig.running(tmp_path_factory.mktemp("minio")) as started:
        yield started


def config_of(settings):
    return config_for(
        settings["external.store_endpoint"], *(f"{name}={value}" for name, value in settings.items())
    )


def said(settings):
    return " ".join(durability.problems(config_of(settings)))


def test_a_cluster_works_on_it_and_moves_to_another_bucket_once_this_one_has_versions(minio):
    settings, a = minio.bucket(lambda text: text.replace("BUCKET", "BUCKET*")), matrices.cohort(200, 3000, 1)
    old, new = settings["bucket"], f"{settings['bucket']}-new"
    with running(workers=2, settings=settings) as cluster:
        client, path = cluster.connect(), cluster.dir / "cluster.toml"
        job = client.submit(client.upload(a, "a"))
        assert (job.result(timeout=100)[:] == matrices.product(a, a)).all()
        assert said(settings) == ""

        minio.mc("version", "enable", f"own/{old}")
        client.add_user("ada")
        client.revoke_user("ada")
        with pytest.raises(kinmul.Refused, match=r"cannot erase ada.*versioning"):
            client.erase_user("ada")
        assert "versioning" in run({}, "doctor", "--config", path, status=1).stdout

        cluster.stop()
        minio.mc("mb", f"own/{new}")
        minio.mc("mirror", f"own/{old}", f"own/{new}")
        minio.mc("rb", "--force", f"own/{old}")
        cluster.start("--workers", "2", "--set", f"bucket={new}")
        client = cluster.connect()
        client.erase_user("ada")
        for each in client.job(job.id), client.submit("a", reuse=False):
            assert (each.result(timeout=100)[:] == matrices.product(a, a)).all()


@pytest.mark.parametrize(
    ("name", "value", "cause"),
    [
        ("secrets.store_access_key", "nobody", "correct secrets.store_access_key"),
        ("secrets.store_secret_key", "mistyped", "correct secrets.store_secret_key"),
        ("external.store_region", "eu-west-1", "correct external.store_region"),
    ],
)
def test_a_wrong_setting_is_named(minio, name, value, cause):
    assert re.search(cause, said(minio.bucket() | {name: value}))


@pytest.mark.parametrize("right", ["s3:ListBucket", "s3:GetObject", "s3:PutObject", "s3:DeleteObject"])
def test_a_lacking_right_is_named(minio, right):
    assert f"denies {right}" in said(minio.bucket(lambda text: text.replace(right, "s3:GetBucketTagging", 1)))


@pytest.mark.parametrize(
    ("commands", "cause"),
    [
        (["rb"], "does not exist"),
        (["version enable"], "versioning"),
        (["version enable", "version suspend"], "versioning"),
        (["anonymous set download"], "anyone can read"),
        (["anonymous set download", "version enable"], "with all its versions. Also, anyone can read"),
    ],
)
def test_a_fault_of_the_bucket_is_named(minio, commands, cause):
    settings = minio.bucket()
    for command in commands:
        minio.mc(*command.split(), f"own/{settings['bucket']}")
    assert cause in said(settings)


def rot(file):
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 1
    file.write_bytes(content)


@pytest.mark.parametrize(
    ("size", "file"),
    [(5000, "xl.meta"), (500_000, "part.1"), (6_000_000, "part.1"), (500_000, "xl.meta")],
    ids=["inline", "503", "cut short", "500"],
)
async def test_a_rotten_tile_is_given_up_without_a_deadline_and_can_be_replaced(minio, size, file):
    """N1960. MinIO answers differently, depending on where the bit has flipped."""
    settings, data = minio.bucket(), random.Random(size).randbytes(size)
    store, key = Store(config_of(settings), deadline_s=3600), keys.table_tile("job", digest(data))
    await store.put(key, data)
    rot(next((minio.folder / "data" / settings["bucket"] / key).rglob(file)))
    async with asyncio.timeout(600):
        with pytest.raises(GivenUp):
            await store.get_checked(key, digest(data))
        with pytest.raises(GivenUp):
            await store.get_range(key, 0, size)
    await store.put(key, data, check=True)
    assert await store.get_checked(key, digest(data)) == data


def test_a_table_with_a_rotten_tile_is_computed_again(minio):
    settings, a = minio.bucket(), matrices.cohort(600, 3000, 1)
    with running(workers=2, settings=settings) as cluster:
        client = cluster.connect()
        job = client.submit(client.upload(a))
        job.result(timeout=100)
        run({}, "archive", "--config", cluster.dir / "cluster.toml")
        tables = minio.folder / "data" / settings["bucket"] / "tables"
        rot(max(tables.rglob("part.1"), key=lambda file: file.stat().st_size))
        with pytest.raises(kinmul.Corrupt, match="is being recomputed"):
            client.job(job.id).result()[:]
        wait_until(lambda: not client.job(job.id).info.repairing, "the repair")
        run({}, "archive", "--config", cluster.dir / "cluster.toml")
        assert (client.job(job.id).result()[:] == matrices.product(a, a)).all()


def test_a_cohort_can_be_deleted_from_a_full_bucket_though_no_change_can_be_witnessed(minio):
    """N2020. Unlike the bundled store, a bucket at its quota takes no mark."""
    settings, a = minio.bucket(), matrices.cohort(30, 20, 1)
    bucket = f"own/{settings['bucket']}"
    with running(workers=2, settings=settings) as cluster, ThreadPoolExecutor(1) as thread:
        client = kinmul.connect(cluster.url, token=cluster.token, timeout=120)
        unwanted, job = client.upload(matrices.cohort(30, 20, 2)), client.submit(client.upload(a))
        job.wait(100, archived=True)
        minio.mc("quota", "set", bucket, "--size", "1B")
        cluster.workers[0].kill()
        answer = Caller(cluster).send("POST", "/users", name="unconfirmed")
        assert answer.status_code == 503 and "neither the store nor enough workers" in answer.text
        assert (job.result()[:] == matrices.product(a, a)).all()
        deleting = thread.submit(unwanted.delete)
        wait_until(lambda: not in_store(cluster, lambda store: store.keys(f"cohorts/{unwanted.id}/")), "room")
        assert not deleting.done(), "nothing has witnessed it yet"
        minio.mc("quota", "clear", bucket)
        deleting.result()


def test_its_quota_is_no_room(minio):
    """N371."""
    settings = minio.bucket()
    minio.mc("quota", "set", f"own/{settings['bucket']}", "--size", "1KB")
    with pytest.raises(Refused, match="the store is full") as refusal:
        asyncio.run(Store(config_of(settings)).put("probes/large", bytes(2000)))
    assert refusal.value.reason == "no-room"


async def test_virtual_hosted_requests_and_urls_are_signed_rightly(minio):
    """MinIO serves as its own proxy, so that no name need be resolved."""
    hosted = {"external.store_endpoint": f"http://{rig.DOMAIN}", "external.store_virtual_hosted": "true"}
    settings = minio.bucket() | hosted | {"external.store_proxy": minio.url}
    assert await asyncio.to_thread(said, settings) == ""
    store, key = Store(config_of(settings)), keys.staged("hosted", 0)
    [[put]], [[get]] = upload_urls(store, [(key, 4)], 600), await download_urls(store, [key], 600)
    assert {put.partition("?")[0], get.partition("?")[0]} == {
        f"http://{settings['bucket']}.{rig.DOMAIN}/{key}"
    }
    with httpx.Client(proxy=minio.url, trust_env=False, timeout=60) as http:
        http.put(put, content=b"four").raise_for_status()
        assert http.get(get).content == await store.get(key) == b"four"


async def test_a_worker_archives_with_permits_that_change_no_object(minio):
    config = config_of(minio.bucket())
    await permitted.check_a_worker_can_archive_and_mend(config)
    await permitted.check_a_permit_changes_no_object(config)
