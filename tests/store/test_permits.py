"""A worker holds no key to the store (N1202). `permitted.py` has what is also tried on the other stores."""

import asyncio
import contextlib
import json
import socket
import time
from datetime import UTC, datetime
from types import SimpleNamespace

import httpx
import msgspec
import pytest
from msgspec.structs import replace

from kinmul.config import Node
from kinmul.data.chunks import digest
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.gateway import granting
from kinmul.net import certificates, http, tls
from kinmul.ops import configure
from kinmul.ops.nodes import last_tiles
from kinmul.protocol.tiles import Copied, Copy
from kinmul.store import keys, permits, signatures
from kinmul.store.client import PROBE, Changed, Store
from kinmul.store.permits import FOLDER, NotPermitted, Permit
from kinmul.worker.segments import archiving
from kinmul.worker.segments.archiving import Copier
from kinmul.worker.segments.tile_files import TileFiles
from tests.buckets.mock import config_for, serving
from tests.store import permitted
from tests.store.permitted import gateway, tile
from tests.store.rig import Stores, fill

NO_SUCH_KEY = 404, {}, "<Error><Code>NoSuchKey</Code></Error>"


@pytest.fixture(scope="module")
def stores(tmp_path_factory):
    with Stores.of(tmp_path_factory.mktemp("store"), 1) as started:
        yield started


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.01)


async def test_a_workers_key_deletes_nobodys_objects(stores):
    [key] = await fill(Store(stores.config), "anns", 1)
    with pytest.raises(Refused, match="store_secret_key"):
        await Store(stores.config.for_pool()).delete([key])
    assert await Store(stores.config).keys("tables/anns") == [key]


def test_the_pools_configuration_has_only_the_keys_to_ray_and_the_pool():
    settings = 'external.store_credentials_command=["vault", "PHRASE"]', "external.ledger_dsn=password=PHRASE"
    config = replace(config_for("http://127.0.0.1:1", *settings), tls=certificates.new_authority("c", []))
    known = msgspec.json.encode(config.for_pool()).decode()
    held = {name for name, value in msgspec.to_builtins(config.secrets).items() if value in known}
    assert held == {"ray_token", "pool_key"} and "PHRASE" not in known and "PRIVATE KEY" not in known


async def test_a_worker_creates_only_under_what_the_ledger_has_and_reaches_no_other_kind_of_object(stores):
    (key, data), url = tile("unknown"), stores.config.store_urls[0]
    async with gateway(stores.config, "tables/job", "marks/job") as served:
        worker = served.worker(deadline_s=1)
        with pytest.raises(NotPermitted):
            await worker.put(key, data)
        for name in "", "tables/", "tables/job/a", "marks/job/" + 64 * "a", "tables/job/../" + 64 * "a":
            assert await worker.permits.get(name, 1, url) == Permit(granting.LIFE_S)
        assert not (await worker.permits.get(keys.OWN_MARKER, 1, url)).may_write
        assert not (await worker.permits.get(tile()[0], 1, "https://elsewhere.invalid")).create
    assert not await Store(stores.config).keys("tables/unknown")


async def test_a_gateway_writes_nothing_for_a_worker_but_bytes_with_the_keys_digest(stores, monkeypatch):
    monkeypatch.setattr(permits, "DEADLINE_S", 0.5)
    store, (key, data), (absent, _), (unknown, unknowns) = (
        Store(stores.config),
        tile(),
        tile(),
        tile("unknown"),
    )
    await store.put(key, data)
    async with gateway(stores.config, "tables/job") as served:
        writer = served.worker().permits
        for name in key, absent:
            reply = await writer._call(
                writer._writing, writer._gateways, "PUT", permits.WRITE + name, b"x", 60
            )
            assert reply.status == 409
        for name, body in (unknown, unknowns), ("marks/1", b"?"):
            with pytest.raises(Unavailable):
                await writer.write(name, body)
    assert await store.get(key) == data and not await store.has(absent)
    assert not await store.keys("tables/unknown") + await store.keys("marks/")


@pytest.mark.parametrize("with_tls", [False, True])
async def test_a_gateway_signs_only_over_tls_and_for_the_pools_key(with_tls):
    config = config_for("http://127.0.0.1:1")
    config = replace(config, tls=certificates.new_authority("c", []) if with_tls else None)
    body = msgspec.msgpack.encode(permits.Wanted({tile()[0]: 0}, config.store_urls))
    async with (
        gateway(config) as served,
        httpx.AsyncClient(verify=tls.gateway_trust(config.for_pool()), trust_env=False, timeout=60) as client,
    ):

        async def status(scheme, key):
            url = f"{scheme}://127.0.0.1:{served.pool.gateways[0].port}{permits.ASK}"
            headers = {"Authorization": http.signature(key, "POST", permits.ASK)}
            return (await client.post(url, content=body, headers=headers)).status_code

        assert await status("https", config.secrets.pool_key) == 200
        assert await status("https", "another key") == 403
        assert with_tls or await status("http", config.secrets.pool_key) == 403


@pytest.mark.parametrize("fault", ["ignores conditions", "copies", "is SeaweedFS"])
async def test_no_url_to_create_is_signed_for_a_store_that_would_let_it_do_more(fault):
    (key, data), objects = tile(), {}

    def answer(request):
        path, kind = request.path.partition("?")[0], {"Server": "SeaweedFS"} if "Sea" in fault else {}
        if "list-type" in request.path:
            entry = f"<Key>{key}</Key><Size>4</Size><LastModified>2020-01-01T00:00:00Z</LastModified>"
            return 200, {}, f"<ListBucketResult><Contents>{entry}</Contents></ListBucketResult>"
        if request.command == "GET":
            return (200, {}, objects[path]) if path in objects else NO_SUCH_KEY
        is_copy = "x-amz-copy-source" in request.headers
        if path in objects and fault != "ignores conditions" and not (is_copy and fault == "copies"):
            return 412, kind, ""
        objects[path] = text
        return None

    text = data.hex()
    key = keys.table_tile("job", digest(text.encode()))
    with serving(answer) as s3:
        async with gateway(config_for(s3.url), "tables/job") as served:
            worker = served.worker()
            assert not (await worker.permits.get(key, len(text), s3.url)).create
            await worker.put(key, text.encode(), check=True)
            with pytest.raises(Changed):
                await worker.put(tile()[0], data, check=True)
    [write] = (each for each in s3.heard if each.command == "PUT" and "/tables/" in each.path)
    assert key in write.path and "Authorization" in write.headers  # the gateway's own


async def test_a_url_that_has_run_out_is_replaced_and_no_error_shows_one(stores, monkeypatch):
    monkeypatch.setattr(granting, "LIFE_S", -60)
    key, data = tile()
    async with gateway(stores.config, "tables/job") as served:
        with pytest.raises(Unavailable, match="ExpiredToken") as error:
            await served.worker(deadline_s=3).put(key, data)
        assert "X-Amz" not in str(error.value)
        waiting = asyncio.create_task(served.worker().put(key, data, check=True))
        await asyncio.sleep(0.3)
        monkeypatch.undo()
        await waiting
    assert await Store(stores.config).get(key) == data


async def test_a_permit_is_signed_with_temporary_keys_and_ends_with_them(tmp_path):
    ending = datetime.fromtimestamp(time.time() + 3600, UTC).isoformat()
    issued = {"AccessKeyId": "a", "SecretAccessKey": "secret", "SessionToken": "t+/=", "Expiration": ending}
    (file := tmp_path / "keys.json").write_text(json.dumps(issued))
    with serving() as s3:
        config = config_for(s3.url, f'external.store_credentials_command=["cat", "{file}"]')
        async with gateway(config) as served:
            worker, (key, _) = served.worker(), tile()
            await worker.get(key)
            assert 3000 < (await worker.permits.get(key, 0, s3.url)).good_s < 3600
    for request in s3.heard:
        assert signatures.signed_until("secret", "GET", request.path, {"host": request.headers["Host"]})
    assert s3.heard


async def test_a_rotten_object_is_told_from_an_outage_of_the_gateways(stores, monkeypatch):
    key, data = tile(size=3_000_000)
    await Store(stores.config).put(key, data)
    [file] = stores.root.rglob(f"*{digest(data)}*")
    async with gateway(stores.config, "tables/job") as served:
        worker = served.worker()
        for at in 100, 2_900_000:  # before the answer has begun, and after
            with file.open("r+b") as opened:
                opened.seek(at)
                opened.write(b"rotten")
            with pytest.raises(Corrupt):
                await worker.get_checked(key, digest(data))
            await worker.put(key, data, check=True)
            assert await worker.get_checked(key, digest(data)) == data
    monkeypatch.setattr(permits, "ASK_S", 0.2)
    async with contextlib.aclosing((worker := served.worker(deadline_s=3)).permits):
        with pytest.raises(Unavailable, match="no URL was signed"):
            await worker.get_checked(key, digest(data))


async def test_a_node_archives_its_last_tiles_with_saved_permits_which_are_renewed_and_removed(
    stores, tmp_path, monkeypatch
):
    monkeypatch.setattr(archiving, "SAVE_EVERY_S", 0.05)
    clock = SimpleNamespace(ahead_s=0)
    monkeypatch.setattr(permits, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + clock.ahead_s))
    store, files, tiles = Store(stores.config), TileFiles(tmp_path / "tiles", 1 << 20), [tile(), tile()]
    await store.put(keys.LEDGERS + permitted.LEDGER, b"?")
    archived, left = (tmp_path / FOLDER / key.replace("/", ".") for key, _ in tiles)
    async with gateway(stores.config, "tables/job") as served:
        saving = asyncio.create_task(archiving.save_permits(files, served.worker(tmp_path).permits))
        for _, data in tiles:
            await files.put("job", digest(data), data)
        await until(lambda: archived.exists() and left.exists())
        files.mark_archived("job", digest(tiles[0][1]))
        await until(lambda: not archived.exists())
        left.write_bytes(b"")
        clock.ahead_s = granting.LIFE_S * 0.6
        await until(left.read_bytes)
        saving.cancel()
    (tmp_path / "tiles" / f"job.{digest(tiles[0][1])}").unlink()
    assert await last_tiles.archive(
        served.pool, [tmp_path / "tiles"], until=time.monotonic() + 60, stalled_s=60
    )
    assert await store.get(tiles[1][0]) == tiles[1][1]


@pytest.mark.parametrize("by", ["the worker", "its node"])
async def test_tiles_that_were_made_after_the_last_gateway_had_gone_hold_up_no_others(stores, tmp_path, by):
    store, files = Store(stores.config), TileFiles(tmp_path / "tiles", 1 << 20)
    permitted_tiles, later = (
        dict(tile() for _ in range(4)),
        dict(tile() for _ in range(5 * archiving.AT_ONCE)),
    )
    await store.put(keys.LEDGERS + permitted.LEDGER, b"?")
    async with gateway(stores.config, "tables/job") as served:
        await served.worker(tmp_path).permits.save({key: len(data) for key, data in permitted_tiles.items()})
    for data in (later | permitted_tiles).values():
        await files.put("job", digest(data), data)
    async with contextlib.aclosing((worker := served.worker(tmp_path)).permits):
        leaving = asyncio.create_task(
            Copier(files, worker).copy_all(600)
            if by == "the worker"
            else last_tiles.archive(
                served.pool, [tmp_path / "tiles"], until=time.monotonic() + 600, stalled_s=600
            )
        )
        async with asyncio.timeout(60):
            while permitted_tiles.keys() - set(await store.keys("tables/job/")):
                await asyncio.sleep(0.05)
        leaving.cancel()
        await asyncio.wait([leaving])


async def test_the_tile_of_a_deleted_table_is_not_written_late(stores, tmp_path):
    files, (key, data) = TileFiles(tmp_path / "tiles", 1 << 20), tile("deleted")
    await files.put("deleted", digest(data), data)
    async with gateway(stores.config) as served:
        answer = await Copier(files, served.worker()).answer(Copy((("deleted", digest(data), 1),)))
    assert answer == Copied(lacking=(0,)) and not await Store(stores.config).has(key)


def test_the_pools_file_of_an_earlier_version_still_opens_and_its_key_is_not_passed_on():
    config = configure.fresh([])
    earlier = replace(
        config, secrets=replace(config.secrets, admin_token="", ledger_password="", ceph_key="")
    )
    assert earlier.for_pool() == config.for_pool()


async def test_a_write_goes_to_the_gateway_that_answers_and_not_first_to_a_frozen_one(monkeypatch):
    """A write is not raced for many seconds, so it has to learn from the request for its permit."""
    monkeypatch.setattr(permits.random, "sample", lambda gateways, _: gateways)
    monkeypatch.setattr(permits, "ASK_S", 3600)
    with (
        serving(lambda request: (200, {}, "?") if request.command == "GET" else None) as s3,
        socket.create_server(("127.0.0.1", 0)) as silent,
    ):
        async with gateway(config_for(s3.url)) as served:
            frozen = Node(name="frozen", role="gateway", host="127.0.0.1", port=silent.getsockname()[1])
            served.pool = replace(served.pool, nodes=(frozen, *served.pool.nodes))
            async with asyncio.timeout(30):
                await served.worker().put(PROBE, b"?")
    assert any("Authorization" in each.headers for each in s3.heard if each.command == "PUT")
