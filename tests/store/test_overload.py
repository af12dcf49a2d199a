"""One user's stalled uploads hold up neither the service nor other users."""

import contextlib
import socket
from pathlib import Path

import httpx
import pytest

from kinmul.config import MIB
from kinmul.store import keys
from kinmul.store.client import Store
from tests.store.rig import Stores, fill, unreadable
from tests.store.signed import upload_urls

PROMPT_S = 15  # sooner than stalled connections are given up on


def stall(stores: Stores, key: str, size: int) -> socket.socket:
    [[signed]] = upload_urls(Store(stores.config), [(key, size)], 600)
    url = httpx.URL(signed)
    connection = stores.connection()
    head = b"PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n" % (url.raw_path, url.netloc, size)
    connection.sendall(head + b"x")
    return connection


@pytest.mark.parametrize(("count", "size"), [(8, 128 * MIB), (300, MIB)])
async def test_uploaders_that_stall_hold_up_nobody(tmp_path: Path, count: int, size: int) -> None:
    with Stores.of(tmp_path, 1) as stores, contextlib.ExitStack() as connections:
        store, key = Store(stores.config, deadline_s=PROMPT_S), keys.staged("bystander", 0)
        for index in range(count):
            connections.enter_context(stall(stores, keys.staged("stalled", index), size))
        assert await unreadable(store, await fill(store, "beside", 20)) == []
        [[url]] = upload_urls(store, [(key, 9)], 60)
        httpx.put(url, verify=stores.trust, content=b"genotypes", timeout=PROMPT_S).raise_for_status()
        assert await store.get(key) == b"genotypes"
