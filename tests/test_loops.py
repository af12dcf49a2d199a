"""A background loop outlives its errors."""

import asyncio

import pytest

from kinmul import loops
from kinmul.config import Node
from kinmul.ops import configure
from kinmul.worker import service


async def test_an_error_does_not_end_a_workers_erasure_of_its_cache(tmp_path, monkeypatch, caplog):
    node = Node(name="worker", role="worker", host="127.0.0.1", port=1)
    config = configure.fresh([node, Node(name="store", role="store", host="127.0.0.1", port=1)])
    errors, erased, loop = [OSError("a passing fault")], asyncio.Event(), asyncio.get_running_loop()

    def expire(*_):
        if errors:
            raise errors.pop()
        loop.call_soon_threadsafe(erased.set)

    monkeypatch.setattr(service, "Heap", lambda _: None)  # it would retune this process's allocator
    monkeypatch.setattr(service.resource, "setrlimit", lambda *_: None)
    monkeypatch.setattr(service, "ORPHAN_S", 0.03)
    monkeypatch.setattr(service.Inputs, "expire", expire)
    monkeypatch.setattr(loops, "RETRY_S", 0)
    worker = service.Worker(
        config, service.Site("worker", "machine", "start", node.host, 0, tmp_path / "a/b", 1)
    )
    await worker.start()
    try:
        await asyncio.wait_for(erased.wait(), 60)
    finally:
        await worker._server.close()
        worker._loops.cancel()
        with pytest.raises(asyncio.CancelledError):
            await worker._loops
    assert "Worker._expire failed" in caplog.text
