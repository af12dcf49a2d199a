"""An upload is confirmed only in a form from which its genotypes can be had again."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kinmul.genotypes import chunks
from kinmul.protocol.tasks import Confirm
from kinmul.worker.confirming import Confirmations

PACKED = bytes(4096)


@pytest.mark.parametrize("miscompresses", [False, True])
async def test_a_chunk_that_a_worker_compresses_wrongly_is_not_confirmed(monkeypatch, miscompresses):
    compress, store = chunks.compress, AsyncMock()
    if miscompresses:
        monkeypatch.setattr(chunks, "compress", lambda packed, _: compress(b"\1" + packed[1:]))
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
