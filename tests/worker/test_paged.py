"""What running jobs keep is charged to a worker's memory, and beyond that to its disk cache."""

import errno
import os

import msgspec
import numpy as np
import pytest

from kinmul.worker import service
from kinmul.worker.inputs.cache import DiskCache
from kinmul.worker.inputs.paged import NoRoom, PagedMemory
from kinmul.worker.tasks.context import JobContext
from kinmul.worker.tasks.jobs import JobTasks
from tests.check.jobs import JOBS, Rig


def filled(folder, limit=1000) -> DiskCache:
    cache = DiskCache(folder, limit)
    for nth in range(limit // 100):
        cache.write(f"chunk{nth}", bytes(100))
    return cache


def is_on_disk(array) -> bool:
    while isinstance(array, np.ndarray | memoryview):
        array = array.obj if isinstance(array, memoryview) else array.base
    return type(array).__name__ == "mmap"


def test_an_array_beyond_the_memory_lies_in_a_file_without_a_name(tmp_path):
    memory = PagedMemory(1000, DiskCache(tmp_path, 1000))
    first, second = memory.allocate(800), memory.allocate(800)
    assert not is_on_disk(first) and is_on_disk(second)
    second[:] += 1
    assert second.sum() == 800 and not first.any() and not list(tmp_path.iterdir())
    del first
    assert not is_on_disk(memory.allocate(800))


def test_the_cache_makes_way_for_as_long_as_the_array_lives(tmp_path):
    memory = PagedMemory(0, cache := filled(tmp_path))
    part = memory.allocate(700)[:10]
    cache.write("new", bytes(100))
    assert {each.name for each in tmp_path.iterdir()} == {"chunk8", "chunk9", "new"}
    more = memory.allocate(5000)  # N3070: the disk has room, so the cache's bound refuses nothing
    cache.write("newer", bytes(100))
    assert is_on_disk(more) and not list(tmp_path.iterdir())
    del part, more
    for nth in range(11):
        cache.write(f"later{nth}", bytes(100))
    assert len(list(tmp_path.iterdir())) == 10


def test_a_full_disk_costs_the_cache_more_and_none_of_its_budget(tmp_path, monkeypatch):
    memory, room = PagedMemory(0, filled(tmp_path)), 500

    def allocate(descriptor, _, size):
        if 100 * len(list(tmp_path.iterdir())) + size > room:
            raise OSError(errno.ENOSPC, "No space left on device")
        os.ftruncate(descriptor, size)

    monkeypatch.setattr(os, "posix_fallocate", allocate)
    assert is_on_disk(memory.allocate(300))
    with pytest.raises(NoRoom, match="No space left"):
        memory.allocate(600)
    assert np.array_equal(memory.keep(np.arange(1000)), np.arange(1000))
    room = 1000
    assert is_on_disk(memory.allocate(1000))


@pytest.mark.parametrize("job", [name for name in JOBS if JOBS[name].reducer == "grm" or "sampled" in name])
async def test_a_job_keeps_nothing_of_each_marker_in_memory_that_is_not_granted(job, tmp_path, monkeypatch):
    monkeypatch.setattr(service, "Heap", lambda _: None)  # it would retune this process's allocator
    monkeypatch.setattr(service.MemoryBudget, "of_markers", 0)
    await (rig := Rig(JOBS[job], tmp_path)).start()
    for tile, digest in (await rig.make_tiles()).items():
        assert rig.is_right(tile, digest) and await rig.check(tile) == "done"
    context = rig.context
    owners = filter(None, [context, context.centring, context.drawn, context.checks_draw])
    kept = [*context.marker_lists, *(value for owner in owners for value in vars(owner).values())]
    arrays = [each for each in kept if isinstance(each, np.ndarray | memoryview | bytes)]
    large = [each for each in arrays if memoryview(each).nbytes >= rig.plan.markers]
    assert all(map(is_on_disk, large)) and (large or not (rig.plan.marker_counts or rig.plan.sampling))


async def test_all_jobs_share_one_bound_on_what_they_keep_of_each_sample(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "Heap", lambda _: None)
    monkeypatch.setattr(service.MemoryBudget, "band_totals", 2000)
    await (rig := Rig(JOBS["grm"], tmp_path)).start()
    jobs = [JobContext(f"job{n}", 1, msgspec.json.encode(rig.plan), rig.equipment) for n in range(5)]

    async def make():
        return np.zeros(100, np.int64)

    for job in jobs:
        await job.of_band("counts", 0, range(100), make)
    assert [key.job for key in rig.equipment.totals.keys()] == ["job3", "job4"]  # noqa: SIM118
    JobTasks(jobs[4], "coordinator", lambda: None).drop()
    assert [key.job for key in rig.equipment.totals.keys()] == ["job3"]  # noqa: SIM118
