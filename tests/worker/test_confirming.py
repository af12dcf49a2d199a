"""An upload is confirmed only in a form from which its genotypes can be had again."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kinmul.data import chunks
from kinmul.protocol.tasks import Confirm
from kinmul.store.client import Missing
from kinmul.worker.requests.confirming import Confirmations

PACKED = bytes(4096)


@pytest.mark.parametrize("miscompresses", [False, True])
async def test_a_chunk_that_a_worker_compresses_wrongly_is_not_confirmed(monkeypatch, miscompresses):
    compress, store = chunks.compress, AsyncMock()
    if miscompresses:
        monkeypatch.setattr(chunks, "compress", lambda packed, *_: compress(b"\1" + packed[1:]))
    store.get_chunk.return_value = chunks.Chunk(PACKED, PACKED)  # as it is sent by a user with curl
    worker = Confirmations(SimpleNamespace(store=store, inputs=AsyncMock(), name="worker-0"))
    answer = await worker.answer(Confirm("cohort", len(PACKED), 4, 0, chunks.digest(PACKED)))
    assert (bool(answer.unavailable), store.put.called) == (miscompresses, not miscompresses)


async def test_figures_of_genotypes_that_changed_after_their_check_are_not_confirmed():
    store = AsyncMock()
    store.get_chunk.return_value = chunks.Chunk(b"\3" + PACKED[1:], chunks.compress(PACKED))
    worker = Confirmations(SimpleNamespace(store=store, inputs=AsyncMock(), name="worker-0"))
    answer = await worker.answer(Confirm("cohort", len(PACKED), 4, 0, chunks.digest(PACKED)))
    assert answer.unavailable


@pytest.mark.parametrize(("markers", "most"), [(8 << 20, 4), (64 << 20, 1), (68 << 20, 0)])
async def test_a_worker_expands_only_as_many_chunks_at_once_as_fit_its_memory(markers, most):
    store, reading, peak = AsyncMock(), 0, 0

    async def get_chunk(*_):
        nonlocal reading, peak
        reading += 1
        peak = max(peak, reading)
        for _ in range(100):  # in which every request that may begin does
            await asyncio.sleep(0)
        reading -= 1
        raise Missing("it is not staged")

    store.get_chunk = get_chunk
    worker = Confirmations(SimpleNamespace(store=store), 256 << 20)
    answers = await asyncio.gather(
        *(worker.answer(Confirm("c", 12, markers, n, "digest")) for n in range(12))
    )
    assert peak == most
    assert all(answer.bad if most else "worker.memory_bytes" in answer.no_room for answer in answers)
