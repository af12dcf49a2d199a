"""A worker fetches an upload's chunks for a job that is to come, and only as long as that harms nobody."""

import asyncio
import os
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from kinmul import disks
from kinmul.data import chunks
from kinmul.errors import Corrupt
from kinmul.pool.spreading import Homes
from kinmul.protocol.tasks import Address, Expect
from kinmul.worker import service
from kinmul.worker.inputs.cache import DiskCache
from kinmul.worker.inputs.rows import TRANSFERS, Inputs
from kinmul.worker.requests import expecting
from tests.worker.test_fetching import Store, connect, joined, stack  # noqa: F401

COUNT, CHUNK_BYTES = 100, 4096


@pytest.fixture
def start(stack, tmp_path):  # noqa: F811
    """Starts a worker that is no chunk's home, and that gets every chunk from the store."""

    def start(cache_chunks=2 * COUNT):
        store, others, neighbour = Store(COUNT), connect(stack), DiskCache(tmp_path / "neighbour", 1 << 20)
        disk = DiskCache(tmp_path / "cache", cache_chunks * CHUNK_BYTES, lambda: [neighbour.directory])
        inputs = Inputs("own", disk, CHUNK_BYTES, others, store, joined(stack, tmp_path / "link"))
        inputs.homes = Homes([Address(f"peer-{n}", "127.0.0.1", 0) for n in range(20)])
        others.down = frozenset(each.name for each in inputs.homes.pool)
        worker = SimpleNamespace(store=store, disk=disk, neighbour=neighbour, runs_long_job=False)
        worker.digests = list(map(chunks.digest, store.parts))
        worker.expected = expecting.Expectations("own", inputs, disk, lambda: worker.runs_long_job)
        stack.callback(asyncio.create_task(worker.expected.run()).cancel)
        return worker

    return start


def tell(worker, numbers, upload="cohort"):
    numbered = tuple((number, worker.digests[number]) for number in numbers)
    worker.expected.hear(Expect(upload, worker.store.cohort.samples, 4, numbered))


def cached(worker):
    names = set(os.listdir(worker.disk.directory))
    return [number for number, digest in enumerate(worker.digests) if digest in names]


async def until(holds):
    async with asyncio.timeout(60):
        while not holds():
            await asyncio.sleep(0.01)


async def has_looked_again(worker):
    """Returns once the worker has had the chance to fetch more, several times over."""
    looks, room_for = [], worker.expected._room_for
    worker.expected._room_for = lambda upload: looks.append(upload) or room_for(upload)
    await until(lambda: len(looks) > 8)


async def test_it_fetches_what_it_is_told_once_and_keeps_that_for_the_job(start, monkeypatch):
    worker = start()
    tell(worker, range(0, 60, 2))
    tell(worker, range(0, COUNT, 2))
    await until(lambda: cached(worker) == list(range(0, COUNT, 2)))
    worker.expected.job_came(worker.store.cohort, worker.store.cohort)
    tell(worker, [1])  # late
    monkeypatch.setattr(expecting, "KEPT_S", 0)
    await until(lambda: not worker.expected._uploads)
    assert cached(worker) == list(range(0, COUNT, 2)) and len(worker.store.reads) == COUNT // 2


async def test_the_disk_is_written_steadily_only_until_the_job_comes(start, monkeypatch):
    worker, begun, begin_writing = start(), [], disks.begin_writing
    monkeypatch.setattr(disks, "begin_writing", lambda path: begun.append(begin_writing(path)))
    tell(worker, range(10))
    await until(lambda: len(cached(worker)) == 10)
    assert len(begun) == 10
    worker.expected.job_came(worker.store.cohort)
    await until(lambda: not worker.disk.writes_steadily)


async def test_an_upload_that_gets_no_job_leaves_only_what_was_there_before(start, monkeypatch):
    worker = start()
    worker.disk.write(worker.digests[3], worker.store.parts[3])
    worker.neighbour.write(worker.digests[4], worker.store.parts[4])
    tell(worker, range(COUNT))
    await until(lambda: len(cached(worker)) == COUNT)
    worker.expected.job_came(*[replace(worker.store.cohort, id="another")] * 2)
    monkeypatch.setattr(expecting, "KEPT_S", 0)
    await until(lambda: os.listdir(worker.disk.directory) == [worker.digests[3]])


async def test_it_fetches_nothing_while_it_runs_a_long_job(start):
    worker = start()
    worker.runs_long_job = True
    tell(worker, range(COUNT))
    await has_looked_again(worker)
    assert not worker.store.reads
    worker.runs_long_job = False
    await until(lambda: len(cached(worker)) == COUNT)


async def test_a_long_job_that_comes_meanwhile_stops_it_and_it_goes_on_afterwards(start):
    worker, may_send = start(), asyncio.Event()
    get_chunk = worker.store.get_chunk

    async def held_back(*request):
        worker.runs_long_job |= not may_send.is_set()
        await may_send.wait()
        return await get_chunk(*request)

    worker.store.get_chunk = held_back
    tell(worker, range(COUNT))
    await until(lambda: worker.runs_long_job)
    await has_looked_again(worker)
    may_send.set()
    await has_looked_again(worker)
    assert len(worker.store.reads) <= 2 * TRANSFERS
    worker.runs_long_job = False
    await until(lambda: len(cached(worker)) == COUNT)


async def test_all_uploads_together_stop_before_they_would_evict_their_own_chunks(start):
    """Of the cache's 60 chunks, 6 stay free and 20 are left for those whose home it will be."""
    worker = start(cache_chunks=60)
    tell(worker, range(50))
    tell(worker, range(50, COUNT), upload="another")
    await until(lambda: len(cached(worker)) >= 34)
    await has_looked_again(worker)
    assert len(cached(worker)) == len(worker.store.reads) == 34


async def test_a_chunk_that_cannot_be_had_does_not_keep_it_from_later_ones(start):
    worker, failed = start(), []
    get_chunk = worker.store.get_chunk

    async def unless_first(key, digest):
        if digest == worker.digests[0]:
            failed.append(digest)
            raise Corrupt("the store lacks it")
        return await get_chunk(key, digest)

    worker.store.get_chunk = unless_first
    tell(worker, [0])
    await until(lambda: failed)
    tell(worker, [1, 2])
    await until(lambda: cached(worker) == [1, 2])


def test_neither_a_short_job_nor_one_without_tasks_counts_as_long():
    worker = service.Worker(Mock(), Mock(former=()))
    worker._steps = Mock(has_jobs=False)
    worker._jobs = {"short": Mock(busy=True, remaining_s=0.5), "idle": Mock(busy=False, remaining_s=60)}
    assert not worker._runs_long_job()
    worker._jobs["idle"].busy = True
    assert worker._runs_long_job()
