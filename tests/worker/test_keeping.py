"""What a worker holds stays within its bounds, and is never trusted."""

import asyncio

from kinmul.data.chunks import digest
from kinmul.protocol.replies import Tag, seal
from kinmul.worker.inputs import cache as caches
from kinmul.worker.inputs.cache import DiskCache
from kinmul.worker.resources.turns import Gate
from kinmul.worker.segments.held import Held


def test_the_disk_cache_keeps_the_latest_within_its_bound_also_after_a_restart(tmp_path):
    chunks = [bytes([n]) * 100 for n in range(10)]
    cache = DiskCache(tmp_path, 350)
    for chunk in chunks:
        cache.write(digest(chunk), chunk)
    assert [cache.read(digest(chunk)) for chunk in chunks] == [None] * 7 + chunks[7:]
    assert len(list(tmp_path.iterdir())) == 3
    DiskCache(tmp_path, 100)
    assert len(list(tmp_path.iterdir())) == 1


def test_a_damaged_cache_file_is_a_miss(tmp_path):
    cache = DiskCache(tmp_path, 1000)
    cache.write(digest(b"chunk"), b"chunk")
    (tmp_path / digest(b"chunk")).write_bytes(b"chink")
    assert cache.read(digest(b"chunk")) is None


async def kept(held, stripes):
    """Adds a reply of 100 bytes for each (job, rank, stripe), and says which of them can then be had."""
    tags = [Tag(job, "", 1, stripe, 0, 0, task) for task, (job, _, stripe) in enumerate(stripes)]
    for tag, (_, rank, _) in zip(tags, stripes, strict=True):
        held.add([seal(tag, bytes(100))], rank, batch=tag.stripe, expected=1)
    answers = [await held.wait_for(tag) for tag in tags]
    assert None not in answers, "who asks for a dropped reply must be told that it is gone"
    return list(map(bool, answers))


async def test_the_least_urgent_replies_make_way():
    assert await kept(Held(250), [("a", 1, 0), ("b", 9, 0), ("c", 5, 0)]) == [True, False, True]


async def test_the_lowest_rank_goes_first_and_the_cancelled_leave_no_gap():
    gate, order = Gate(1), []

    async def take(rank):
        async with gate.turn(rank):
            order.append(rank)
            await asyncio.sleep(0)

    tasks = [asyncio.create_task(take(rank)) for rank in (5, 9, 1, 3)]
    await asyncio.sleep(0)
    tasks[2].cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    await take(0)
    assert order == [5, 3, 9, 0]


async def test_a_stripe_never_makes_way_for_its_own_replies_nor_the_most_urgent_for_any():
    assert await kept(Held(150), [("a", 1, stripe) for stripe in (0, 0, 1, 2)]) == [True, True, False, True]


async def test_a_large_task_waits_for_its_places_and_holds_up_nobody_once_cancelled():
    gate, entered = Gate(3), []

    async def take(rank, places):
        async with gate.turn(rank, places):
            entered.append(rank)
            await asyncio.Event().wait()

    tasks = [asyncio.create_task(take(*each)) for each in ((1, 2), (2, 9), (3, 1))]
    await asyncio.sleep(0)
    assert entered == [1]
    tasks[1].cancel()
    async with asyncio.timeout(10):
        while entered != [1, 3]:
            await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    async with asyncio.timeout(10), gate.turn(0, 3):
        pass


def test_neighbours_hold_a_chunk_once_and_each_keeps_it_by_its_own_bound(tmp_path):
    folders = [tmp_path / name for name in "ab"]
    first, second = (DiskCache(folder, 150, lambda: folders) for folder in folders)
    chunk, other = b"a" * 100, b"b" * 100
    first.write(digest(chunk), chunk)
    assert second.read(digest(chunk)) == chunk
    assert (folders[0] / digest(chunk)).samefile(folders[1] / digest(chunk))
    first.write(digest(other), other)
    assert [[file.name for file in folder.iterdir()] for folder in folders] == [
        [digest(other)],
        [digest(chunk)],
    ]
    assert second.read(digest(chunk)) == chunk


def test_neighbours_share_the_room_of_a_file_for_as_long_as_both_have_it(tmp_path):
    folders, chunks = [tmp_path / name for name in "ab"], {digest(c): c for c in (b"a" * 100, b"b" * 100)}
    first, second = (DiskCache(folder, 150, lambda: folders) for folder in folders)
    for name, chunk in chunks.items():
        first.write(name, chunk)
        assert second.has(name)
        first.expire(60)
    assert all(cache.holds(name) for cache in (first, second) for name in chunks)
    first.expire(-1)
    second.expire(60)
    assert len(list(folders[1].iterdir())) == 1


def test_a_neighbour_that_starts_later_is_found(tmp_path, monkeypatch):
    monkeypatch.setattr(caches, "LISTED_FOR_S", 0)
    early = DiskCache(tmp_path / "early", 150, lambda: tmp_path.glob("late"))
    assert not early.is_shared
    DiskCache(tmp_path / "late", 150).write(digest(b"chunk"), b"chunk")
    assert early.read(digest(b"chunk")) == b"chunk"


def test_a_neighbours_damaged_file_is_a_miss_and_does_not_spoil_a_fresh_copy(tmp_path):
    folders = [tmp_path / name for name in "ab"]
    first, second = (DiskCache(folder, 150, lambda: folders) for folder in folders)
    first.write(digest(b"chunk"), b"chink")
    assert second.read(digest(b"chunk")) is None
    assert second.has(digest(b"chunk"))  # the damaged one again
    second.write(digest(b"chunk"), b"chunk")
    first.write(digest(b"chunk"), b"chonk")
    assert second.read(digest(b"chunk")) == b"chunk"
