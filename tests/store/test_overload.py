"""Store nodes that are given more than they can take, or whose writers stall or leave."""

import asyncio
import contextlib
import signal
import socket
from collections.abc import Iterator

import httpx
import psutil
import pytest

from kinmul.config import MIB
from kinmul.errors import Unavailable
from kinmul.store import keys
from kinmul.store.client import Store
from kinmul.store.gateway import Gateway
from kinmul.store.node.intake import AT_ONCE, HELD_BYTES
from kinmul.store.placement import ranking
from tests.cluster import signal_all
from tests.store.rig import Stores, chunk, fill, unreadable

NAME = "store-0"


@pytest.fixture(scope="module")
def stores(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stores]:
    with Stores.of(tmp_path_factory.mktemp("overload"), 2, "store.intakes=1") as stores:
        yield stores


def begin(stores: Stores, key: str, size: int, body: bytes) -> socket.socket:
    [url] = map(
        httpx.URL, Gateway(stores.config, stores.node(NAME), "uploader").upload_urls([(key, size)], 600)
    )
    line = socket.create_connection((url.host, url.port))
    head = b"PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n" % (url.raw_path, url.netloc, size)
    line.sendall(head + body)
    return line


async def test_uploaders_that_stall_do_not_hold_up_the_service(stores: Stores) -> None:
    with contextlib.ExitStack() as lines:
        for index in range(HELD_BYTES // MIB + 10):
            lines.enter_context(begin(stores, keys.staged("stalled", index), MIB, b"x"))
        store = Store(stores.config, deadline_s=15)  # sooner than the stalled ones are given up on
        assert await unreadable(store, await fill(store, "beside", 20)) == []


async def test_queued_writes_whose_writers_have_gone_are_dropped(stores: Stores) -> None:
    volume: list[psutil.Process] = [one for one in stores.family(NAME) if "volume" in one.cmdline()]
    signal_all(volume, signal.SIGSTOP)
    try:
        for line in [begin(stores, keys.staged("gone", index), 1, b"x") for index in range(100)]:
            with line:
                line.shutdown(socket.SHUT_WR)
                assert line.recv(1) == b""  # the intake has seen it go
    finally:
        signal_all(volume, signal.SIGCONT)
    await stores.gateway(NAME).put(*chunk("behind"))
    assert len(await Store(stores.config).keys(keys.staging_of("gone"))) <= AT_ONCE


async def test_a_chunk_staged_on_a_busy_node_is_not_missing(
    stores: Stores, monkeypatch: pytest.MonkeyPatch
) -> None:
    key, read = keys.staged("busy", 0), Gateway.get
    holder = ranking(key, stores.names)[0]

    async def slow(gateway: Gateway, wanted: str, *checks: object) -> bytes:
        await asyncio.sleep(3600 if (gateway.name, wanted) == (holder, key) else 0)
        return await read(gateway, wanted, *checks)

    monkeypatch.setattr(Gateway, "get", slow)
    with pytest.raises(Unavailable):
        await Store(stores.config, deadline_s=3).get(key)
