"""The workers of a machine share one ranked queue for its link, and none of them can hold the others up."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys

import pytest

from kinmul.data import chunks
from kinmul.net.policy import Attempt
from kinmul.protocol.tasks import Address
from kinmul.worker import peers
from kinmul.worker.resources import link
from tests.net import pool

URGENT, OTHER, NEVER = 100.0, 200.0, 1e6
LIMITS = "BEAT_S", "STALE_S", "QUIET_S", "TRICKLE_S", "LONGEST_WAIT_S", "CONTESTED_S"
CHUNK = "ab" * 32


@pytest.fixture(autouse=True)
def without_clocks(monkeypatch):
    """No limit of time is reached, however busy the machine is, unless a test sets it again."""
    for name in LIMITS:
        monkeypatch.setattr(link, name, NEVER)
    monkeypatch.setattr(link, "PLACES", 3)


@pytest.fixture
async def machine(tmp_path):
    """Three workers, whose link has lately carried a job that was more urgent than any of the tests'."""
    workers = [link.Link(tmp_path / "link") for _ in range(3)]
    async with workers[2].turn(0):
        pass
    await settle()
    yield workers
    await Held.end_all()
    for each in workers:
        each.close()


class Held:
    """A transfer that goes on until it is ended."""

    tasks = []  # noqa: RUF012

    def __init__(self, worker, *arguments, **named):
        self.began = asyncio.Event()
        self.tasks.append(task := asyncio.create_task(self._run(worker.turn(*arguments, **named))))
        self.end = task.cancel

    async def _run(self, turn):
        async with turn as self.transfer:
            self.began.set()
            await asyncio.Event().wait()

    async def begins(self):
        await asyncio.wait_for(self.began.wait(), 60)
        await settle()
        return self

    @classmethod
    async def end_all(cls):
        while cls.tasks:
            cls.tasks.pop().cancel()
        await settle()


async def settle():
    """For many turns of the event loop, which is all that the workers of these tests need."""
    for _ in range(30):
        await asyncio.sleep(0)


async def fill(worker, rank=OTHER):
    return [await Held(worker, rank).begins() for _ in range(link.PLACES)]


async def test_a_place_that_comes_free_goes_to_the_lowest_rank_of_the_whole_machine(machine):
    running = await fill(machine[0], URGENT)
    waiting = [Held(machine[0], OTHER + 2), Held(machine[1], OTHER), Held(machine[2], OTHER + 1)]
    await settle()
    assert not any(each.began.is_set() for each in waiting)
    for count, (ended, following) in enumerate(zip(running, (1, 2, 0), strict=True), 1):
        ended.end()
        await waiting[following].begins()
        assert sum(each.began.is_set() for each in waiting) == count


async def test_an_urgent_job_waits_only_for_its_own_transfers_and_then_the_other_waits_for_it(machine):
    large, small = await fill(machine[0]), await fill(machine[1], URGENT)
    more_large, more_small = Held(machine[0], OTHER), Held(machine[2], URGENT + 0.002)
    for each in large:
        each.end()
    await settle()
    assert not (more_large.began.is_set() or more_small.began.is_set())
    small[0].end()
    await more_small.begins()
    assert not more_large.began.is_set()
    small[1].end()
    await more_large.begins()


async def test_a_job_is_held_to_its_places_only_for_a_while_after_a_more_urgent_one(machine, monkeypatch):
    monkeypatch.setattr(link, "BEAT_S", 0.01)
    await fill(machine[0])
    more = Held(machine[1], OTHER)
    await settle()
    assert not more.began.is_set()
    monkeypatch.setattr(link, "CONTESTED_S", 0.1)
    await more.begins()


async def test_workers_of_one_job_take_turns(machine):
    order = []

    async def carry(number):
        async with machine[number].turn(OTHER):
            order.append(number)
            await settle()

    *_, last = await fill(machine[2], URGENT)
    carried = asyncio.gather(*(carry(number) for number in [0] * 4 + [1] * 4))
    await settle()
    last.end()
    await asyncio.wait_for(carried, 60)
    assert order[::2] == [order[0]] * 4


@pytest.mark.parametrize("it_came", [True, False])
async def test_a_chunk_is_left_to_the_neighbour_that_fetches_it_and_is_fetched_only_if_that_fails(
    machine, it_came
):
    first, cache = await Held(machine[0], OTHER, CHUNK).begins(), []
    second = Held(machine[1], OTHER, CHUNK, lambda: not cache)
    await Held(machine[1], OTHER + 1, "cd" * 32).begins()
    assert not second.began.is_set()
    cache += [CHUNK] * it_came
    first.end()
    assert bool((await second.begins()).transfer.began) != it_came


@pytest.mark.parametrize("limit", ["QUIET_S", "TRICKLE_S"])
async def test_transfers_from_a_frozen_or_slow_peer_give_their_places_up(machine, monkeypatch, limit):
    monkeypatch.setattr(link, "BEAT_S", 0.01)
    monkeypatch.setattr(link, limit, 0.1)
    await fill(machine[0], URGENT)
    await Held(machine[1], OTHER).begins()


async def test_a_worker_has_a_bound_of_its_own_even_on_an_idle_link(machine, tmp_path):
    machine.append(worker := link.Link(tmp_path / "link", own_places=1))
    transfers = []
    for rank in OTHER, OTHER, URGENT, URGENT - 1:
        transfers.append(Held(worker, rank))
        await settle()
    assert [each.began.is_set() for each in transfers] == [True, False, True, False]


async def test_a_transfer_that_waits_for_a_place_does_not_keep_looking_for_its_chunk(machine):
    (*_, last), looks = await fill(machine[0]), []
    waiting = Held(machine[1], OTHER, CHUNK, lambda: looks.append(1) or len(looks) == 1)
    for _ in range(10):
        machine[1]._look_soon()
        await settle()
    assert len(looks) == 1
    last.end()
    assert not (await waiting.begins()).transfer.began


HOG = """
import asyncio, pathlib, sys
from kinmul.worker.resources import link
link.QUIET_S = link.TRICKLE_S = link.LONGEST_WAIT_S = 1e6

async def hold(worker):
    async with worker.turn(0, sys.argv[2]), worker.turn(0), worker.turn(0), worker.turn(0):
        await asyncio.sleep(0.1)
        print(flush=True)
        await asyncio.Event().wait()

asyncio.run(hold(link.Link(pathlib.Path(sys.argv[1]))))
"""


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["frozen", "killed"])
async def test_a_neighbour_that_has_every_place_and_the_chunk_is_passed_once_it_stops(
    machine, tmp_path, monkeypatch, fault
):
    monkeypatch.setattr(link, "BEAT_S", 0.01)
    with subprocess.Popen(
        [sys.executable, "-c", HOG, tmp_path / "link", CHUNK], stdout=subprocess.PIPE
    ) as hog:
        try:
            assert await asyncio.to_thread(hog.stdout.readline)
            waiting = [Held(machine[0], OTHER, CHUNK), Held(machine[1], OTHER)]
            await settle()
            assert not any(each.began.is_set() for each in waiting)
            hog.send_signal(fault)
            monkeypatch.setattr(link, "STALE_S", 0.1)
            for each in waiting:
                assert (await each.begins()).transfer.began
        finally:
            hog.kill()


@pytest.mark.parametrize("damage", ["noise", "cut short", "a folder"])
async def test_a_damaged_or_unusable_file_holds_nobody_up(machine, tmp_path, monkeypatch, damage):
    monkeypatch.setattr(link, "STALE_S", 0.1)
    if damage == "a folder":
        machine.append(link.Link(tmp_path))
    else:
        (tmp_path / "link").write_bytes(os.urandom(100_000 if damage == "noise" else 300))
    assert (await Held(machine[-1], OTHER, CHUNK).begins()).transfer.began


async def test_a_home_sends_an_urgent_chunk_at_once_and_another_in_its_turn_or_after_a_while(
    machine, monkeypatch
):
    async def holder(*_):
        return body

    async def ask(rank):
        attempt = Attempt(peers.endpoint(home))
        return (await others.chunk(attempt, "cohort", chunks.digest(body), 600, False, rank)).packed

    monkeypatch.setattr(peers, "LONGEST_TURN_WAIT_S", NEVER)
    body, others = os.urandom(1 << 20), peers.Peers(pool.client())
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(others.close)
        stack.push_async_callback(
            (server := pool.server(peers.routes(holder, None, None, link=machine[0]))).close
        )
        home = Address("home", "127.0.0.1", await server.start("127.0.0.1", 0))
        *_, last = await fill(machine[1], URGENT + 1)
        later = asyncio.create_task(ask(OTHER))
        assert await ask(URGENT) == await ask(None) == body
        assert not later.done()
        last.end()
        assert await later == body
        await Held(machine[1], URGENT).begins()
        monkeypatch.setattr(peers, "LONGEST_TURN_WAIT_S", 0.01)
        assert await ask(OTHER) == body
