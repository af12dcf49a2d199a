"""What a program hears at a stopped store's port gets it nothing once the store is back (N161)."""

import asyncio
import contextlib
import socket
import ssl

import httpx
import msgspec

from kinmul.net import certificates
from kinmul.store import keys
from kinmul.store.client import Store
from tests.cluster import wait_until
from tests.store.rig import Stores, chunk
from tests.store.signed import download_urls, upload_urls

NAME = "store-0"
KEY, SECRET = chunk("private", 100)
STAGED = keys.staged("private", 0)


def address(stores):
    return stores.node(NAME).host, stores.node(NAME).port


async def overhear(stores, calls):
    heard = asyncio.Queue()

    async def listen(reader, writer):
        with contextlib.closing(writer):
            head = await reader.readuntil(b"\r\n\r\n")
            length = head.lower().partition(b"content-length:")[2].split()[:1] or [0]
            heard.put_nowait(head + await reader.readexactly(int(length[0])))

    async with await asyncio.start_server(listen, *address(stores)), asyncio.timeout(60):
        await asyncio.gather(*(call() for call in calls), return_exceptions=True)
        return [await heard.get() for _ in calls]


def repeat(stores, request):
    with socket.create_connection(address(stores), 60) as again:
        again.sendall(
            request.replace(b"\r\n", b"\r\nConnection: close\r\n", 1).replace(b"keep-alive", b"close")
        )
        return again.makefile("rb").read()


async def test_no_request_that_was_heard_is_obeyed(tmp_path):
    with Stores.of(tmp_path, 1) as stores:
        await (store := Store(stores.config)).put(KEY, SECRET)
        [[get]], [[put]] = await download_urls(store, [KEY], 600), upload_urls(store, [(STAGED, 4)], 600)
        stores.kill(NAME)
        bucket = stores.bucket(NAME)
        async with httpx.AsyncClient(trust_env=False) as http:
            calls = [
                lambda: bucket.get_async(KEY),
                lambda: bucket.put_async(STAGED, b"four"),
                lambda: bucket.delete_async([KEY]),
                lambda: bucket.list_with_delimiter_async("tables/"),
                lambda: http.get(get),
                lambda: http.put(put, content=b"four"),
            ]
            heard = await overhear(stores, calls)
        stores.start(NAME)
        for request in heard:
            assert b"the store has restarted" in repeat(stores, request)
        assert await store.get(KEY) == SECRET and await store.keys(keys.STAGING) == []
        [[get]] = await download_urls(store, [KEY], 600)
        assert httpx.get(get, trust_env=False).content == SECRET


async def test_nor_is_one_that_comes_later_over_a_connection_that_the_impostor_has_kept(tmp_path):
    with Stores.of(tmp_path, 1) as stores:
        await (store := Store(stores.config)).put(KEY, SECRET)
        stores.kill(NAME)
        with socket.create_server(address(stores)) as impostor:
            caller, kept = socket.create_connection(address(stores), 60), impostor.accept()[0]
        with caller, kept:
            stores.spawn(NAME)
            wait_until(
                lambda: "another program holds connections" in stores.output(NAME), "the node to say so"
            )
            [[get]] = await download_urls(store, [KEY], 600)
        stores.await_serving(NAME)
        assert httpx.get(get, trust_env=False).status_code == 403
        assert await store.get(KEY) == SECRET


async def test_with_tls_a_url_outlasts_a_restart(tmp_path):
    stores, tls = Stores.of(tmp_path, 1), certificates.new_authority("test", [])
    stores.config = msgspec.structs.replace(stores.config, tls=tls)
    with stores:
        await (store := Store(stores.config)).put(KEY, SECRET)
        [[get]] = await download_urls(store, [KEY], 600)
        stores.kill(NAME)
        stores.start(NAME)
        assert httpx.get(get, verify=ssl.create_default_context(cadata=tls.authority)).content == SECRET
