"""Several chunks in one PUT, from the client's streams through a gateway's route to a stand-in store."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock
from urllib.parse import urlsplit

import httpx
import numpy as np
import pytest
from aiohttp import test_utils, web

from kinmul.client.cohorts import sending, upload
from kinmul.client.transport.service import ServiceConnection
from kinmul.data import chunk_counts, chunks
from kinmul.data.cohorts.source import Source
from kinmul.gateway import uploading
from kinmul.gateway.receiving import Receiver
from kinmul.gateway.signing import Signer, chunk_path
from kinmul.net.listener import Listener
from kinmul.protocol import models, runs
from tests.gateway.test_intake import CONFIG, GATEWAY

MARKERS, CHUNKS = 128, 150  # more than are signed at once
ROWS = np.random.default_rng(0).integers(256, size=(CHUNKS * 4096 - 5, MARKERS // 4), dtype=np.uint8)
ROWS[100 * 4096 :] &= 1  # which compress
SOURCE = Source(
    name="a", samples=len(ROWS), markers=MARKERS, read=lambda lo, hi: ROWS[lo:hi], missing="pairwise"
)
PACKED = [SOURCE.packed(*span).tobytes() for span in SOURCE.spans()]
DIGESTS = list(map(chunks.digest, PACKED))
SIGNER = Signer(CONFIG, "start")


@pytest.fixture
async def gateway(monkeypatch):
    async def put(_, digest, stored, checksum):
        found.stored[digest] = bytes(chunks.expand(stored, digest).packed)

    async def count(chunk, stored):
        return chunk_counts.count(chunks.expand(stored, chunk.digest).packed, MARKERS, chunk.digest)

    @web.middleware
    async def counting(request, handler):
        found.puts += request.method == "PUT"
        return await handler(request)

    def url(chunk, user="ann", upload_id="c-1"):
        path = SIGNER.sign(chunk_path(upload_id, len(ROWS), MARKERS, chunk), user, 600)
        return f"http://127.0.0.1:{server.port}{path}"

    found = SimpleNamespace(stored={}, puts=0, ledger=AsyncMock(), url=url)
    monkeypatch.setattr(sending, "SLOW_S", 600)
    monkeypatch.setattr(uploading, "UploadChunks", lambda *_: found.ledger)
    monkeypatch.setattr(uploading, "ChunkWriter", lambda _: SimpleNamespace(put=put))
    monkeypatch.setattr(uploading, "Keepers", lambda *_: SimpleNamespace(hand_over=count))
    app = web.Application(middlewares=[counting])
    app.add_routes(Receiver(SIGNER, uploading.Intake(CONFIG, GATEWAY, None), Listener()).routes())
    async with test_utils.TestServer(app) as server:
        yield found


async def send_all(gateway, staged=()):
    service = ServiceConnection("http://127.0.0.1:1", "token", ca=None, timeout_s=60)
    service.call = lambda *given: models.Urls(urls=[[gateway.url(each)] for each in given[3].chunks])
    service.connections.uploads.may_hedge = lambda _: False  # or a busy machine would add requests
    begun, steps = models.Upload(id="c-1", chunks=CHUNKS, staged=list(staged)), []
    with contextlib.closing(service.connections):
        uploader = upload.Uploader(service, SOURCE, None)
        await asyncio.to_thread(uploader._send_all, begun, lambda done, _: steps.append(done))
    assert uploader.digests == DIGESTS and steps[-1] == CHUNKS


@pytest.mark.parametrize("staged", [(), range(1, CHUNKS, 3)])
async def test_a_fast_upload_sends_runs_and_each_chunk_is_stored_and_counted(gateway, staged):
    await send_all(gateway, staged)
    sent = [number for number in range(CHUNKS) if number not in staged]
    assert gateway.stored == {DIGESTS[number]: PACKED[number] for number in sent}
    recorded = sorted(each for call in gateway.ledger.record.call_args_list for each in call.args[1])
    assert recorded == [(n, DIGESTS[n], *chunk_counts.count(PACKED[n], MARKERS, DIGESTS[n])) for n in sent]
    assert gateway.puts <= 32 + 15


async def test_a_gateway_that_knows_no_runs_gets_the_chunks_singly(gateway, monkeypatch):
    monkeypatch.setattr(runs, "read", lambda _: [])
    await send_all(gateway)
    assert gateway.stored == dict(zip(DIGESTS, PACKED, strict=True))


@pytest.mark.parametrize(
    ("fault", "status"),
    [
        ("none", 200),
        ("another chunk's URL", 403),
        ("another upload's URL", 403),
        ("another user's URL", 403),
        ("too long a part", 403),
        ("no bytes left for the first", 403),
        ("too many", 403),
        ("a flipped bit", 400),
        ("no list", 400),
    ],
)
async def test_a_run_can_do_only_what_its_chunks_could_do_singly(gateway, fault, status):
    signed = {
        "another chunk's URL": (2,),
        "another upload's URL": (1, "ann", "c-2"),
        "another user's URL": (1, "bob"),
    }.get(fault, (1,))
    second = {"too long a part": PACKED[1] + b"0", "a flipped bit": PACKED[1][:-1] + b"\0"}.get(
        fault, PACKED[1]
    )
    count, first = runs.MOST_CHUNKS if fault == "too many" else 1, PACKED[0] * ("no bytes" not in fault)
    further = [runs.Further(1, len(second), DIGESTS[1], urlsplit(gateway.url(*signed)).query)] * count
    headers = {
        models.DIGEST_HEADER: DIGESTS[0],
        runs.HEADER: "1 2" if fault == "no list" else runs.write(further),
    }
    async with httpx.AsyncClient(trust_env=False, timeout=60) as http:
        reply = await http.put(gateway.url(0), content=first + second * count, headers=headers)
    assert (reply.status_code, len(gateway.stored)) == (status, 2 * (status == 200))
