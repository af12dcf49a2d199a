"""An object that a replicated store can never read is given up, but not one that an outage keeps from us."""

import asyncio
import contextlib

import pytest
from aiohttp import web

from kinmul.data.chunks import digest
from kinmul.errors import Corrupt, Unavailable
from kinmul.ops import configure
from kinmul.store import keys
from kinmul.store.client import Store
from tests.cluster import local_configuration
from tests.store.rig import Stores, chunk, fill, unreadable, until

DATA = b"genotypes"
TILE, CHUNK = keys.table_tile("job", digest(DATA)), keys.cohort_chunk("cohort", digest(DATA))
HEADERS = {"ETag": '"0"', "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}


@contextlib.asynccontextmanager
async def store_that_fails(how, where):
    """An S3 that answers 500, or nothing, to reads of the keys that `where` picks, until they are written."""
    objects = {}

    async def answer(request):
        key = request.match_info["key"]
        if request.method == "PUT":
            objects[key] = await request.read()
            return web.Response(headers=HEADERS)
        if key in objects:
            return web.Response(body=objects[key], headers=HEADERS)
        if where(key) and how == "silence":
            await asyncio.Event().wait()
        if where(key) and how == "no route":
            return web.Response(status=404, text="404 page not found")
        if where(key) and how in ("SlowDown", "SlowDownRead"):
            return web.Response(status=503, text=f"<Error><Code>{how}</Code></Error>")
        if where(key):
            return web.Response(status=500 if how == "error" else how)
        if "list-type" in request.query:
            entry = f"<Key>{TILE}</Key><Size>1</Size><LastModified>2024-01-01T00:00:00Z</LastModified>"
            return web.Response(text=f"<ListBucketResult><Contents>{entry}</Contents></ListBucketResult>")
        return web.Response(status=404, text="<Error><Code>NoSuchKey</Code></Error>")

    app = web.Application()
    app.router.add_route("*", "/kinmul{_:/?}{key:.*}", answer)
    runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=0.1)
    await runner.setup()
    try:
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        setting = f"external.store_endpoint=http://127.0.0.1:{runner.addresses[0][1]}"
        yield configure.with_settings(local_configuration({}), [setting])
    finally:
        await runner.cleanup()


@pytest.mark.parametrize(
    ("key", "how"),
    [(TILE, "error"), (CHUNK, "error"), (CHUNK, "silence"), (CHUNK, "SlowDownRead")],
    ids=lambda each: each[:7],
)
async def test_an_object_that_alone_cannot_be_read_is_corrupt(key, how):
    async def is_given_up():
        with contextlib.suppress(Unavailable):  # a starved machine can make the other objects look late too
            with pytest.raises(Corrupt, match="though it serves other objects"):
                await Store(config, deadline_s=1.5).get_checked(key, digest(DATA))
            return True

    async with store_that_fails(how, key.__eq__) as config:
        await until(is_given_up)


async def test_a_proxys_404_says_nothing_about_an_object():
    async with store_that_fails("no route", lambda _: True) as config:
        store = Store(config, deadline_s=0.5)
        for ask in store.get, store.has, store.keys, lambda key: store.get_checked(key, digest(DATA)):
            with pytest.raises(Unavailable):
                await ask(CHUNK)


@pytest.mark.parametrize("how", [503, "SlowDown", 429, 403, "no route"])
async def test_an_input_that_the_store_only_declines_to_send_is_not_given_up(how):
    async with store_that_fails(how, lambda key: key.startswith("cohorts/")) as config:
        with pytest.raises(Unavailable):
            await Store(config, deadline_s=1.5).get_checked(CHUNK, digest(DATA))


async def test_a_tile_that_answers_500_can_be_replaced():
    async with store_that_fails("error", TILE.__eq__) as config:
        await Store(config).put(TILE, DATA)
        assert await Store(config).get_checked(TILE, digest(DATA)) == DATA


@pytest.mark.parametrize("how", ["error", "silence"])
async def test_nothing_is_given_up_while_a_part_of_the_store_is_away(how):
    async with store_that_fails(how, lambda key: key == CHUNK or key.endswith(tuple("0123"))) as config:
        with pytest.raises(Unavailable):
            await Store(config, deadline_s=1.5).get_chunk(CHUNK, digest(DATA))


@pytest.mark.parametrize("key", [TILE, CHUNK], ids=["tile", "input"])
async def test_nothing_is_given_up_while_minio_lacks_the_drives_of_one_erasure_set(key):
    async with store_that_fails("SlowDownRead", lambda each: each == key or each[-1] in "0123") as config:
        with pytest.raises(Unavailable):
            await Store(config, deadline_s=1.5).get_checked(key, digest(DATA))


async def test_a_tile_is_not_given_up_on_the_word_of_one_endpoint_of_two():
    async with (
        store_that_fails("error", TILE.__eq__) as failing,
        store_that_fails("SlowDown", TILE.__eq__) as throttling,
    ):
        store = Store(failing, deadline_s=1.5, endpoints=[*failing.store_urls, *throttling.store_urls])
        with pytest.raises(Unavailable):
            await store.get_checked(TILE, digest(DATA))


async def test_a_tile_that_could_not_be_replaced_is_not_given_up():
    async with store_that_fails("silence", TILE.__eq__) as config:
        with pytest.raises(Unavailable):
            await Store(config, deadline_s=1.5).get_checked(TILE, digest(DATA))


async def test_an_input_whose_three_copies_on_ceph_are_rotten_is_corrupt(tmp_path):
    async def is_given_up():
        with contextlib.suppress(Unavailable):
            with pytest.raises(Corrupt, match="though it serves other objects"):
                await Store(stores.config, deadline_s=3).get_chunk(key, digest(data))
            return True

    with Stores.of(tmp_path, 3) as stores:
        store, data = Store(stores.config), chunk("")[1]
        await store.put(key := keys.cohort_chunk("cohort", digest(data)), data)
        kept = await fill(store, "kept", 10)
        assert all(stores.rot(name, data) for name in stores.names)
        await until(is_given_up)
        assert await unreadable(store, kept) == []
