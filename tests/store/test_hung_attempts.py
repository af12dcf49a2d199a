"""While a store node is frozen, attempts hang at the healthy gateways too, until the store has noticed."""

import asyncio
from collections.abc import Sequence

import pytest

from kinmul.net.policy import Attempt
from kinmul.store.client import SLOWEST_BYTES_S, Store
from tests.cluster import local_configuration
from tests.net.clock import in_simulated_time


def client(deadline_s: float, endpoints: Sequence[str]) -> Store:
    return Store(local_configuration({}), deadline_s=deadline_s, endpoints=endpoints)


@pytest.mark.parametrize("requests", [1, 30])
@pytest.mark.parametrize("noticed_after_s", [3, 5, 7])
@in_simulated_time
async def test_requests_succeed_if_the_store_recovers_well_before_their_deadline(
    requests: int, noticed_after_s: float
) -> None:
    store, loop = client(10, [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]), asyncio.get_running_loop()
    noticed_at = loop.time() + noticed_after_s

    async def write(_: object, attempt: Attempt) -> None:
        await asyncio.sleep(3600 if attempt.began < noticed_at else 0.05)

    await asyncio.gather(*(store._call(store._writes, "key", write) for _ in range(requests)))


@in_simulated_time
async def test_reads_reach_the_only_gateway_that_can_answer_though_it_is_cooling_down() -> None:
    frozen, _, holder = endpoints = [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]
    store = client(10, endpoints)

    async def read(_: object, attempt: Attempt) -> None:
        asked.append(attempt.endpoint)
        await asyncio.sleep(0.05 if attempt.endpoint == holder else 3600)

    asked: list[str] = []
    for endpoint in frozen, holder:  # the holder has just hung on another object
        store._reads.cool_down(endpoint)
    await store._call(store._reads, "key", read)
    assert len(asked) == len(set(asked))


@in_simulated_time
async def test_a_store_that_has_answered_slowly_is_not_taken_for_hung() -> None:
    store, attempts = client(60, [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]), []

    async def read(_: object, attempt: Attempt) -> None:
        attempts.append(attempt)
        await asyncio.sleep(20)

    for _ in range(2):  # until the first answer, a slow store and a hung one look alike
        attempts.clear()
        await asyncio.gather(*(store._call(store._reads, "key", read) for _ in range(16)))
    assert not any(attempt.paid_from is store._reads.retries for attempt in attempts)


@in_simulated_time
async def test_a_large_write_is_not_retried_merely_because_it_is_slow() -> None:
    store, attempts = client(60, ["http://127.0.0.1:1"]), []
    store._writes.hedge_delay_s = 3600  # so that no backup is sent

    async def write(_: object, attempt: Attempt) -> None:
        attempts.append(attempt)
        await asyncio.sleep(30)

    await store._call(store._writes, "key", write, 4_000_000 / SLOWEST_BYTES_S)
    assert len(attempts) == 1


@in_simulated_time
async def test_a_pause_of_the_whole_store_does_not_put_off_leaving_a_frozen_gateway() -> None:
    """Ceph answers nothing for some seconds after a fault, and that is all that the client has timed."""
    frozen, *_ = endpoints = [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]
    store, loop = client(60, endpoints), asyncio.get_running_loop()
    store._writes.hedge_delay_s, began = 20, loop.time()

    async def write(_: object, attempt: Attempt) -> None:
        await asyncio.sleep(3600 if attempt.endpoint == frozen else 0.05)

    await asyncio.gather(*(store._call(store._writes, "key", write) for _ in range(16)))
    assert loop.time() - began < 20
