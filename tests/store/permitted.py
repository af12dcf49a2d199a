"""A gateway that only serves workers, and what a worker must be able and unable to do through it."""

import contextlib
import os
import ssl
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import httpx
import pytest
from aiohttp import web
from msgspec.structs import replace

from kinmul.config import Config, Node
from kinmul.data.chunks import digest
from kinmul.gateway import granting
from kinmul.net import http, tls
from kinmul.net.listener import Listener
from kinmul.store import connection, keys
from kinmul.store.client import Missing, Store
from kinmul.store.permits import FOLDER, ONLY_CREATE, Permits
from kinmul.store.signed import SignedStore

LEDGER = "one"


@dataclass
class Gateway:
    pool: Config  # what a worker knows
    live: set[str]  # the prefixes that its ledger has
    ending: contextlib.AsyncExitStack

    def worker(self, folder=Path("/nonexistent"), deadline_s=60):
        permits = Permits(self.pool, [folder / FOLDER])
        self.ending.push_async_callback(permits.aclose)
        return SignedStore(self.pool, permits, deadline_s=deadline_s)


@contextlib.asynccontextmanager
async def gateway(config, *live, database=None):
    """Without a database, its ledger has the prefixes in `live`."""

    async def live_prefixes(_, asked):
        return served.live.intersection(asked)

    async def identity(_):
        return SimpleNamespace(name=LEDGER)

    listener, app = Listener(tls.pool_context(config, server=True)), web.Application()
    app.add_routes(granting.Grantor(config, database, Store(config)).routes(listener))
    await (runner := http.app_runner(app)).setup()
    port = listener.start("127.0.0.1", 0, runner.server, tls.api_context(config, "127.0.0.1"))
    node = Node(name="gateway", role="gateway", host="127.0.0.1", port=port)
    async with contextlib.AsyncExitStack() as ending:
        served = Gateway(replace(config, nodes=(*config.nodes, node)).for_pool(), set(live), ending)
        ending.push_async_callback(runner.cleanup)
        ending.push_async_callback(listener.close)
        if database is None:
            ending.enter_context(patch.object(granting, "live_prefixes", live_prefixes))
            ending.enter_context(patch.object(granting, "schema", SimpleNamespace(identity=identity)))
        yield served


def tile(job="job", size=1000):
    data = os.urandom(size)
    return keys.table_tile(job, digest(data)), data


async def check_a_worker_can_archive_and_mend(config):
    store, (key, data), (rotten, sound) = Store(config), tile(size=3_000_000), tile()
    await store.put(rotten, bytes(len(sound)))
    async with gateway(config, "tables/job") as served:
        worker = served.worker()
        with pytest.raises(Missing):
            await worker.get(key)
        await worker.put(key, data, check=True)
        sent = worker.bytes_sent  # a write that is slow may have been raced
        await worker.put(key, data, check=True)
        assert worker.bytes_sent == sent and worker.bytes_confirmed == len(data)
        assert (await worker.permits.get(key, len(data), config.store_urls[0])).create
        assert await store.get(key) == data == await worker.get_checked(key, digest(data))
        assert await worker.get_range(key, 5, 50) == data[5:50] and await worker.has(key)
        assert await worker.get_range(key, len(data) + 1, len(data) + 9) == b""
        assert await worker.serves_others()
        await worker.put(rotten, sound, check=True)
        assert await store.get(rotten) == sound


async def check_a_permit_changes_no_object(config):
    """It is for an object that exists, and its holder tries whatever might replace or delete that."""
    store, (key, data), (other, others) = Store(config), tile(), tile()
    await store.put(key, data)
    await store.put(other, others)
    endpoint, forged = config.store_urls[0], bytes(len(data))
    async with gateway(config, "tables/job") as served:
        permit = await served.worker().permits.get(key, len(data), endpoint)
    read, create = permit.read[endpoint], permit.create[endpoint]
    copy = {"x-amz-copy-source": f"/{config.bucket}/{other}"}
    tries = [("PUT", create, each) for each in ({}, {"if-none-match": "*"}, ONLY_CREATE)]
    tries += [
        ("PUT", create, ONLY_CREATE | more)
        for more in (
            {"if-none-match": '"other"'},
            {"if-match": "*"},
            copy,
            copy | {"x-amz-metadata-directive": "COPY"},
            copy | {"x-amz-copy-source-range": "bytes=0-9"},
            {"x-amz-meta-snowball-auto-extract": "true"},
        )
    ]
    twice = [("if-none-match", '"other"'), ("x-amz-metadata-directive", "COPY"), *copy.items()]
    tries += [
        ("PUT", create, [*twice, *ONLY_CREATE.items()]),
        ("PUT", create, [*ONLY_CREATE.items(), *twice]),
    ]
    tries += [("PUT", create.replace(key, other), ONLY_CREATE), ("PUT", f"{create}&acl", ONLY_CREATE)]
    tries += [(method, url, ONLY_CREATE) for method in ("DELETE", "POST") for url in (read, create)]
    tries += [("PUT", read, {}), ("GET", read.replace(key, other), {}), ("GET", read.replace(key, ""), {})]
    trust = ssl.create_default_context(cadata=connection.authority_of(config) or None)
    for method, url, headers in tries:
        async with httpx.AsyncClient(verify=trust, trust_env=False, timeout=60) as client:
            answer = await client.request(method, url, headers=headers, content=forged * (method == "PUT"))
        assert answer.is_client_error or answer.status_code == 501, (method, headers, answer.text)
    assert (await store.get(key), await store.get(other)) == (data, others)
