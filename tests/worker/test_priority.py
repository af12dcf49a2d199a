"""A more urgent job does not wait for a less urgent one on the same worker."""

import asyncio
import threading

import numpy as np
import pytest

from kinmul.arithmetic import kernel
from kinmul.arithmetic.coding import encode
from kinmul.arithmetic.kernel.operand import DOSAGE
from kinmul.worker.resources.turns import Cores, Demand, Effort, Gate, Threads

URGENT, OTHER = 100.0, 200.0


async def admitted(gate: Gate, *tasks: tuple[float, float]) -> list[bool]:
    """Which of these tasks, each a rank and a size, get in when they arrive one by one and none leaves."""
    inside = [False] * len(tasks)

    async def enter(number: int) -> None:
        async with gate.turn(*tasks[number]):
            inside[number] = True
            await asyncio.Event().wait()

    entering = []
    for number in range(len(tasks)):
        entering.append(asyncio.create_task(enter(number)))
        await asyncio.sleep(0.01)
    found = list(inside)
    for each in entering:
        each.cancel()
    return found


async def test_a_more_urgent_job_passes_at_a_gate_only_if_both_fit_the_memory():
    assert await admitted(Gate(1), (OTHER, 0.5), (URGENT, 0.5)) == [True, True]
    assert await admitted(Gate(1), (OTHER, 0.6), (URGENT, 0.5)) == [True, False]
    assert await admitted(Gate(1), (URGENT, 0.1), (OTHER, 0.1)) == [True, False]
    assert await admitted(Gate(1), (OTHER + 0.002, 0.1), (OTHER, 0.1)) == [True, False], "one job's own tasks"
    assert await admitted(Gate(1), *((rank, 0.1) for rank in (4, 3, 2, 1))) == [True, True, True, False]


@pytest.mark.parametrize("cancelled", [False, True])
async def test_a_product_is_paused_while_a_more_urgent_job_needs_the_core(cancelled):
    threads, effort = Threads(2, 0, Cores(1)), Effort(OTHER)
    rows = [np.full((64, 250), 0b01010101, np.uint8)]
    begun, passed, released = (threading.Event() for _ in range(3))

    def multiply():
        begun.set()
        passed.wait()
        return encode.raw_product(rows, rows, (DOSAGE, DOSAGE), 1000, effort.stop)

    product = asyncio.create_task(threads.run(effort, multiply))
    await asyncio.to_thread(begun.wait)
    urgent = asyncio.create_task(threads.run(Effort(URGENT), lambda: passed.set() or released.wait()))
    later = asyncio.create_task(threads.run(Effort(OTHER), kernel.name))
    try:
        assert not (await asyncio.wait([product, later], timeout=0.5))[0]
        if cancelled:
            product.cancel()
            await asyncio.wait([product])
    finally:
        released.set()
    await asyncio.gather(urgent, later)
    assert product.cancelled() if cancelled else ((await product) == 1000).all()


async def test_a_job_is_not_paused_while_there_is_a_core_for_it():
    threads, released = Threads(2, 0, Cores(2)), threading.Event()
    urgent = asyncio.create_task(threads.run(Effort(URGENT), released.wait))
    await asyncio.sleep(0)
    await threads.run(Effort(OTHER), released.set)
    await urgent


def test_a_worker_knows_whether_a_task_passes_another_jobs():
    demand = Demand()
    with demand.working(URGENT + 0.002):
        assert not demand.passes_others(URGENT), "one job's own tasks"
        with demand.working(OTHER):
            assert demand.passes_others(URGENT) and not demand.passes_others(OTHER)
        assert not demand.passes_others(URGENT)


async def test_extra_tasks_get_in_only_while_the_queue_is_long_and_memory_is_left():
    async def count(tasks: int, size: float) -> int:
        return sum(await admitted(Gate(4, extra=1), *[(OTHER, size)] * tasks))

    assert [await count(6, 0.5), await count(12, 0.5), await count(12, 0.7)] == [4, 5, 4]
