"""A gateway's counts stand only if a worker on another machine has given the same."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kinmul.config import Node
from kinmul.data import chunk_counts, chunks
from kinmul.gateway import handing, receiving, uploading
from kinmul.ledger.records.upload_chunks import CountedChunk, Upload
from kinmul.net import http, tls
from kinmul.protocol.tasks import PROTOCOL, Address
from kinmul.store.input_chunks import AT_ONCE
from kinmul.worker.requests.confirming import Confirmations
from tests.cluster import local_configuration

PACKED = bytes([0b11_10_01_00, 0b01_01_01_01, 0b10_00_00_10] * 1000)
UPLOAD, DIGEST = Upload("ann", "c-1", len(PACKED), 4), chunks.digest(PACKED)
RUN = [uploading.Sent(0, PACKED, DIGEST)]
CONFIG = local_configuration({})
GATEWAY = Node(name="here", role="coordinator", host="127.0.0.1", port=1)


@pytest.fixture
async def stack():
    async with contextlib.AsyncExitStack() as stack:
        yield stack


async def worker(stack, machine, routes=None, config=CONFIG, **fields):
    inputs = AsyncMock()
    routes = routes or Confirmations(SimpleNamespace(inputs=inputs)).routes()
    server = http.HttpServer(CONFIG.secrets.pool_key, tls.pool_context(config, server=True), routes)
    port = await server.start("127.0.0.1", 0)
    stack.push_async_callback(server.close)
    fields = {"protocol": PROTOCOL, "quarantined": None, "draining": False} | fields
    fields["address"] = Address(f"w{port}", "127.0.0.1", port)
    return SimpleNamespace(
        name=f"w{port}", machine=machine, host="127.0.0.1", port=port, inputs=inputs, **fields
    )


async def recorded(stack, *pool, left=(), silent=()):
    """What the ledger is told once the store has the chunk."""
    ledger, members = AsyncMock(), AsyncMock()
    members.all.return_value, members.machines.return_value = pool, {*left, *(each.machine for each in pool)}
    members.silent.return_value = set(silent)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(uploading, "UploadChunks", lambda *_: ledger)
        patch.setattr(uploading, "ChunkWriter", lambda _: AsyncMock())
        patch.setattr(uploading, "Members", lambda _: members)
        intake = uploading.Intake(CONFIG, GATEWAY, None)
    stack.push_async_callback(intake._keepers._http.close)
    await intake.take(UPLOAD, RUN)
    return [each for call in ledger.record.call_args_list for each in call.args[1]]


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr(handing, "GIVE_UP_S", 60)


async def test_a_users_first_chunk_is_stored_before_those_that_another_has_queued(monkeypatch):
    written, stored = asyncio.Queue(), asyncio.Event()

    async def put(upload, *_):
        written.put_nowait(upload)
        await stored.wait()

    for part in "UploadChunks", "Keepers":
        monkeypatch.setattr(uploading, part, lambda *_: AsyncMock())
    monkeypatch.setattr(uploading, "ChunkWriter", lambda _: SimpleNamespace(put=put))
    intake = uploading.Intake(CONFIG, GATEWAY, None)
    async with asyncio.TaskGroup() as tasks:
        for _ in range(2 * AT_ONCE):
            tasks.create_task(intake.take(UPLOAD, RUN))
        while intake._keepers.hand_over.await_count < 2 * AT_ONCE:
            await asyncio.sleep(0.01)
        tasks.create_task(intake.take(UPLOAD._replace(user="bob", id="c-2"), RUN))
        first = [await written.get() for _ in range(AT_ONCE + 1)]
        stored.set()
    assert first == ["c-1"] * AT_ONCE + ["c-2"]


async def test_only_a_trusted_worker_on_another_machine_is_asked(stack):
    unfit = [await worker(stack, "here") for _ in range(5)]
    unfit += [await worker(stack, "there", quarantined="it lied") for _ in range(5)]
    fit = await worker(stack, "there")
    assert await recorded(stack, *unfit, fit) == [CountedChunk(0, DIGEST, 8, 1000)]
    assert fit.inputs.adopt.called and not any(each.inputs.adopt.called for each in unfit)


async def test_no_chunk_is_offered_to_a_worker_that_the_coordinators_do_not_hear(stack):
    *silent, heard = [await worker(stack, "there") for _ in range(12)]
    assert await recorded(stack, *silent, heard, silent=[each.name for each in silent])
    assert not any(each.inputs.adopt.called for each in silent)


async def test_the_gateways_own_machine_counts_again_only_if_the_pool_has_no_other(stack):
    here = await worker(stack, "here")
    assert await recorded(stack, here, left=["there"]) == []
    assert await recorded(stack, here) == [CountedChunk(0, DIGEST, 8, 1000)]


@pytest.mark.parametrize("wrong", [0, 1])
async def test_counts_on_which_the_gateway_and_the_worker_differ_are_not_recorded(stack, monkeypatch, wrong):
    count, answers = chunk_counts.count, iter([wrong == 0, wrong == 1])
    monkeypatch.setattr(
        chunk_counts, "count", lambda *given: count(*given)._replace(missing=int(next(answers)))
    )
    assert await recorded(stack, await worker(stack, "there")) == []


async def test_a_stranger_at_a_dead_workers_port_hears_no_genotypes_and_confirms_none(stack, monkeypatch):
    """N161."""
    monkeypatch.setattr(handing, "GIVE_UP_S", 1)
    listen = AsyncMock(return_value=http.Reply(200))
    stranger = await worker(stack, "there", {("PUT", "/{path:.*}"): listen}, local_configuration({}))
    assert await recorded(stack, stranger) == [] and not listen.called


async def test_bodies_wait_unread_for_a_place_and_one_that_stalls_gives_up_its_own():
    places, hold, taken = asyncio.Semaphore(1), asyncio.Event(), []
    stalled, first, second = (
        SimpleNamespace(content_length=4, content=asyncio.StreamReader()) for _ in "123"
    )

    async def take(request):
        async with receiving._received(request, places) as body:
            taken.append(body)
            await hold.wait()

    first.content.feed_data(b"1111")
    second.content.feed_data(b"2222")
    second.content.feed_eof()
    tasks = [asyncio.create_task(take(each)) for each in (stalled, first, second)]
    async with asyncio.timeout(30):
        while not taken:
            await asyncio.sleep(0.01)
        assert taken == [b"1111"] and not second.content.at_eof()
        stalled.content.feed_data(b"0000")
        hold.set()
        await asyncio.gather(*tasks)
    assert sorted(taken) == [b"0000", b"1111", b"2222"]
