"""The part of S3 that the folder's servers speak, as another S3 client sees it, and on a disk that fails."""

import contextlib
import os
from pathlib import Path

import botocore.session
import httpx
import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError

from kinmul.bundled.folder.files import BLOCK, PIECE
from kinmul.config import MIB
from kinmul.errors import Refused, Unavailable
from kinmul.store import keys
from kinmul.store.client import Store
from tests.store.rig import Stores, chunk, fill, on_disks, unreadable
from tests.store.signed import download_urls, upload_urls

NAME = "store-0"


@pytest.fixture(scope="module")
def stores(tmp_path_factory):
    with Stores.of(tmp_path_factory.mktemp("gateway"), 1) as stores:
        yield stores


@pytest.fixture(scope="module")
def s3(stores):
    (authority := stores.root / "authority.pem").write_text(stores.authority)
    return botocore.session.get_session().create_client(
        "s3",
        "us-east-1",
        verify=str(authority),
        endpoint_url=stores.url(NAME),
        aws_access_key_id=stores.config.secrets.store_access_key,
        aws_secret_access_key=stores.config.secrets.store_secret_key,
        config=Config(
            retries={"total_max_attempts": 1},
            proxies={},
            defaults_mode="legacy",
            request_checksum_calculation="when_required",
        ),
    )


async def test_any_range_is_read_and_only_those_with_a_rotted_block_fail(stores):
    store, (key, data) = Store(stores.config), chunk("ranges", 3 * PIECE + 5)
    await store.put(key, data)
    [[url]] = await download_urls(store, [key], 600)
    edges = 0, 1, BLOCK - 1, BLOCK, PIECE + 1, 3 * PIECE, len(data) - 1
    with httpx.Client(verify=stores.trust, trust_env=False, timeout=60) as http:

        def get(part):
            return http.get(url, headers={"Range": f"bytes={part}"})

        for first, last in ((a, b) for a in edges for b in edges if a <= b):
            answer = get(f"{first}-{last}")
            assert (answer.status_code, answer.content) == (206, data[first : last + 1])
            assert answer.headers["Content-Range"] == f"bytes {first}-{last}/{len(data)}"
        assert [get(part).content for part in ("-7", "9-", "9-999999999")] == [data[-7:], data[9:], data[9:]]
        assert get(f"{len(data)}-").status_code == 416
        assert stores.rot(NAME, data[BLOCK : BLOCK + 100])
        assert get(f"{BLOCK + 200}-{BLOCK + 300}").status_code == 500
        assert (
            get(f"0-{BLOCK - 1}").content + get(f"{2 * BLOCK}-").content == data[:BLOCK] + data[2 * BLOCK :]
        )


def test_objects_are_copied_listed_by_pages_and_deleted(s3):
    data, names = os.urandom(2 * PIECE + 1), ["s3/a/1", "s3/a/2", "s3/b&c", "s3/d/1", "s3/first"]
    s3.put_object(Bucket="kinmul", Key=names[-1], Body=data)
    for name in names[:-1]:
        s3.copy_object(Bucket="kinmul", Key=name, CopySource=f"kinmul/{names[-1]}")
    assert s3.get_object(Bucket="kinmul", Key="s3/b&c")["Body"].read() == data
    assert s3.head_object(Bucket="kinmul", Key="s3/a/1")["ContentLength"] == len(data)

    def pages(**options):
        pager = s3.get_paginator("list_objects_v2")
        return pager.paginate(Bucket="kinmul", Prefix="s3/", MaxKeys=1, **options).build_full_result()

    assert [(each["Key"], each["Size"]) for each in pages()["Contents"]] == [(n, len(data)) for n in names]
    assert pages(Delimiter="/")["CommonPrefixes"] == [{"Prefix": "s3/a/"}, {"Prefix": "s3/d/"}]
    with pytest.raises(ClientError, match="PreconditionFailed"):
        s3.put_object(Bucket="kinmul", Key="s3/a/1", Body=b"other", IfNoneMatch="*")
    s3.delete_objects(Bucket="kinmul", Delete={"Objects": [{"Key": name} for name in names]})
    assert "Contents" not in pages()
    with pytest.raises(ClientError, match="NoSuchKey"):
        s3.copy_object(Bucket="kinmul", Key="s3/copy", CopySource="kinmul/s3/first")


async def test_a_body_that_lacks_its_signed_hash_is_not_stored(stores):
    request, secrets = (
        AWSRequest("PUT", f"{stores.url(NAME)}/kinmul/hashed/a", data=b"calls"),
        stores.config.secrets,
    )
    S3SigV4Auth(Credentials(secrets.store_access_key, secrets.store_secret_key), "s3", "x").add_auth(request)
    assert (
        "BadDigest"
        in httpx.put(request.url, verify=stores.trust, content=b"cells", headers=dict(request.headers)).text
    )
    assert await Store(stores.config).keys("hashed/") == []


async def test_a_large_object_passes_through_in_little_memory(stores):
    def peak():
        status = (f"/proc/{each.pid}/status" for each in stores.part(NAME, "kinmul.bundled.folder.server"))
        return sum(1024 * int(Path(path).read_text().partition("VmHWM:")[2].split()[0]) for path in status)

    store, key, piece, before = Store(stores.config), keys.staged("large", 0), os.urandom(MIB), peak()
    [[put]], [[get]] = upload_urls(store, [(key, 300 * MIB)], 600), await download_urls(store, [key], 600)
    with httpx.Client(verify=stores.trust, trust_env=False, timeout=120) as http:
        http.put(put, content=[piece] * 300, headers={"Content-Length": str(300 * MIB)}).raise_for_status()
        with http.stream("GET", get) as answer:
            assert [each == piece for each in answer.iter_bytes(MIB)] == [True] * 300
    assert before > 0 and peak() - before < 60 * MIB
    await store.delete([key])


async def test_a_filesystem_that_is_away_makes_the_store_unavailable_and_nothing_missing(stores):
    objects, hasty = await fill(Store(stores.config), "away", 1), Store(stores.config, deadline_s=0.5)
    (data := stores.root / NAME / "data").rename(aside := stores.root / "aside")
    try:
        for call in (
            hasty.get(*objects),
            hasty.put(*chunk("away")),
            hasty.keys("tables/"),
            hasty.delete([*objects]),
        ):
            with pytest.raises(Unavailable):
                await call
    finally:
        aside.rename(data)
    assert await unreadable(Store(stores.config), objects) == []


def fill_up(folder):
    with (taken := folder / "taken").open("ab", buffering=0) as file:
        for size in (64 * MIB, MIB, 4096):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
    return taken


async def test_a_node_that_starts_on_a_full_disk_is_read_at_once_and_written_when_there_is_room(tmp_path):
    with on_disks(Stores.of(tmp_path, 1), [1024 * MIB]) as stores:
        objects = await fill(store := Store(stores.config), "kept", 30, 1000)
        stores.kill(NAME)
        taken = fill_up(stores.root / NAME)
        stores.start(NAME)
        assert await unreadable(store, objects) == []
        with pytest.raises(Refused, match="is full"):
            await fill(store, "refused", 1, 20 * MIB)
        taken.unlink()
        assert await unreadable(store, objects | await fill(store, "later", 30, 1000)) == []
