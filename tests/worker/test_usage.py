"""A worker blames a wait only for the cores that it leaves unused."""

import asyncio
import contextlib
import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import asdict

from kinmul.protocol.tasks import Usage
from kinmul.worker.resources import usage
from tests.net.clock import in_simulated_time


@pytest.mark.parametrize(
    ("tasks", "used", "queued", "expected"),
    [
        ({"computing": 4, "inputs": 9, "disk": 9}, 4, 3, Usage(working=1)),  # its own threads queue
        ({"computing": 4, "inputs": 9, "disk": 9}, 2, 0, Usage(working=0.5)),  # they wait for the interpreter
        ({"computing": 4}, 1, 3, Usage(working=0.25, starved=0.75)),
        ({"computing": 1, "inputs": 9}, 1, 0, Usage(working=0.25, inputs=0.75)),
        ({"inputs": 1, "disk": 2, "tiles": 5}, 0, 0, Usage(inputs=0.25, disk=0.5, tiles=0.25)),
    ],
)
@in_simulated_time
async def test_unused_cores_are_laid_to_what_was_measured(tasks, used, queued, expected, monkeypatch):
    async def at_once(work):
        return work()

    now = asyncio.get_running_loop().time
    monkeypatch.setattr(usage, "time", SimpleNamespace(monotonic=now, process_time=lambda: used * now()))
    monkeypatch.setattr(usage, "_queued_s", lambda: {1: queued * now()})
    monkeypatch.setattr(asyncio, "to_thread", at_once)
    running = asyncio.create_task((meter := usage.UsageMeter(cores=4)).run())
    with contextlib.ExitStack() as stack:
        stack.enter_context(meter.during("tiles", lambda: False))  # it has yet to be made
        for activity, count in tasks.items():
            for _ in range(count):
                stack.enter_context(meter.during(activity))
        await asyncio.sleep(3.5 * usage.WINDOW_S)
        assert asdict(meter.usage) == pytest.approx(asdict(expected), abs=1e-3)
    await asyncio.sleep(2 * usage.WINDOW_S)
    assert meter.usage == Usage()
    running.cancel()


def test_the_system_counts_how_long_each_thread_has_queued():
    assert usage._queued_s()[threading.get_native_id()] >= 0
