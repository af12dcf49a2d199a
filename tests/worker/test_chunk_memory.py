"""When a worker's chunks go from its memory to its disk."""

import time

import pytest

from kinmul.data.chunks import digest
from kinmul.worker.inputs.cache import DiskCache
from kinmul.worker.inputs.chunk_memory import ChunkMemory

CHUNKS = {digest(data): data for data in (bytes([n]) * 1000 for n in range(4))}


async def filled(folder, own_bytes, borrowed_bytes=0, neighbours=tuple):
    disk = DiskCache(folder, 1 << 20, neighbours)
    memory = ChunkMemory(disk, own_bytes, borrowed_bytes)
    for name, data in CHUNKS.items():
        await memory.keep(name, data)
    return memory, disk


def places(memory, disk):
    return ["disk" * disk.has(name) + "memory" * bool(memory.get(name)) for name in CHUNKS]


async def test_a_worker_writes_only_the_chunks_that_leave_its_memory(tmp_path):
    memory, disk = await filled(tmp_path, own_bytes=1000, borrowed_bytes=2000)
    assert places(memory, disk) == ["disk", "memory", "memory", "memory"]
    async with memory.making_room(5000):
        assert places(memory, disk) == ["disk", "disk", "disk", "memory"]
    for name, data in CHUNKS.items():
        memory.remember(name, data)
    assert [bool(memory.get(name)) for name in CHUNKS] == [False, True, True, True]


async def test_workers_that_share_a_disk_write_at_once(tmp_path):
    memory, disk = await filled(tmp_path / "own", 4000, neighbours=lambda: [tmp_path / "other"])
    assert places(memory, disk) == 4 * ["diskmemory"]


async def test_an_expired_chunk_is_never_written(tmp_path):
    memory, disk = await filled(tmp_path, own_bytes=4000)
    memory.expire(-1)
    async with memory.making_room(0):
        assert places(memory, disk) == 4 * [""]


@pytest.mark.parametrize("restarted", [False, True])
async def test_a_chunk_that_is_pushed_to_the_disk_still_expires_by_its_last_use(
    restarted, tmp_path, monkeypatch
):
    """Or else another job could make a deleted cohort stay twice as long as the operator allows."""
    memory, disk = await filled(tmp_path, own_bytes=0, borrowed_bytes=4000)
    now = time.time
    monkeypatch.setattr(time, "time", lambda: now() + 900)
    disk.write("another cohort's", b"genotypes")
    memory.get(list(CHUNKS)[-1])
    async with memory.making_room(4000):
        assert all((tmp_path / name).exists() for name in CHUNKS)
    monkeypatch.setattr(time, "time", lambda: now() + 1100)
    disk = DiskCache(tmp_path, 10_000) if restarted else disk
    disk.expire(1000)
    assert places(memory, disk) == ["", "", "", "disk"]
