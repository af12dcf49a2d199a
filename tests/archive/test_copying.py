"""A worker's tile files, and copying them to the store."""

import asyncio
from pathlib import Path

import pytest

from kinmul.data.chunks import digest
from kinmul.errors import Unavailable
from kinmul.protocol.tiles import Copied, Copy, Release
from kinmul.store import client, keys
from kinmul.worker.segments import tile_files
from kinmul.worker.segments.archiving import Copier
from kinmul.worker.segments.tile_files import TileFiles
from tests.cluster import wait_until
from tests.store.rig import Stores

ONE, TWO = b"one" * 100, b"two" * 100


@pytest.fixture(scope="module")
def stores(tmp_path_factory: pytest.TempPathFactory):
    with Stores.of(tmp_path_factory.mktemp("stores"), 1) as started:
        yield started


async def test_a_release_spares_what_was_written_after_the_worker_reported(tmp_path: Path):
    files = TileFiles(tmp_path, 1000)
    await files.put("job", digest(ONE), ONE)
    [holding] = files.holdings()
    await files.put("job", digest(TWO), TWO)
    files.release(Release("job", up_to=holding.newest))
    assert [await TileFiles(tmp_path, 1000).get("job", digest(data)) for data in (ONE, TWO)] == [None, TWO]


async def test_a_write_that_was_called_off_is_still_cleared_away(tmp_path: Path):
    files = TileFiles(tmp_path, 1000)
    writing = asyncio.create_task(files.put("job", digest(ONE), ONE))
    await asyncio.sleep(0)
    writing.cancel()
    async with asyncio.timeout(60):
        while not files.holdings():
            await asyncio.sleep(0.01)
    files.release(Release("job", up_to=files.holdings()[0].newest))
    assert (files.size, files.holdings(), list(tmp_path.iterdir())) == (0, (), [])


async def test_a_tile_goes_when_every_task_that_wrote_it_is_abandoned(tmp_path: Path):
    files = TileFiles(tmp_path, 1000)
    for writer in (1, 7), (1, 8), (2, 7):
        await files.put("job", digest(ONE), ONE, writer)
    for job, epoch, tasks in ("job", 1, (7, 8)), ("other", 2, (7,)):
        files.release(Release(job, epoch=epoch, tasks=tasks))
        assert await files.get("job", digest(ONE)) == ONE
    restarted = TileFiles(tmp_path, 1000)  # which no longer knows who else wrote it
    await restarted.put("job", digest(ONE), ONE, (2, 9))
    restarted.release(Release("job", epoch=2, tasks=(7, 9)))
    assert await restarted.get("job", digest(ONE)) == ONE
    files.release(Release("job", epoch=2, tasks=(7,)))
    assert (files.size, files.holdings(), list(tmp_path.iterdir())) == (0, (), [])


@pytest.mark.parametrize("restarted", [False, True])
async def test_a_new_owner_clears_away_earlier_tiles_but_neither_committed_ones_nor_its_own(
    tmp_path: Path, restarted: bool
):
    files, tiles = TileFiles(tmp_path, 10_000), [b"left over", b"committed", b"made again"]
    for data in tiles:
        await files.put("job", digest(data), data, (1, 7))
    files = TileFiles(tmp_path, 10_000) if restarted else files
    await files.put("job", digest(tiles[2]), tiles[2], (2, 7))
    assert files.holdings()[0].epoch < 2
    for keep in (digest(tiles[1]),), ():
        files.release(Release("job", epoch=2, keep=keep))
        assert [await files.get("job", digest(data)) for data in tiles] == [None, *tiles[1:]]
    assert files.holdings()[0].epoch == 2
    await files.put("job", digest(ONE), ONE, (1, 8))  # for a former owner that is cut off from the ledger
    assert files.holdings()[0].epoch == 1


@pytest.mark.parametrize("abandoned", [(7,), (7, 8)])
async def test_a_write_that_is_under_way_stays_unless_its_own_task_is_abandoned(tmp_path: Path, abandoned):
    files = TileFiles(tmp_path, 1000)
    await files.put("job", digest(ONE), ONE, (1, 7))
    [path] = tmp_path.iterdir()
    first, writing = path.stat().st_ino, asyncio.create_task(files.put("job", digest(ONE), ONE, (1, 8)))
    await asyncio.sleep(0)
    wait_until(
        lambda: path.stat().st_ino != first, "the new copy"
    )  # blocking, so `files` does not hear of it
    files.release(Release("job", epoch=1, tasks=abandoned))
    await writing
    assert path.exists() == (8 not in abandoned)


async def test_a_tile_beyond_the_bound_waits_for_room(tmp_path: Path, monkeypatch: pytest.MonkeyPatch):
    files = TileFiles(tmp_path, 500)
    await files.put("job", digest(ONE), ONE)
    with monkeypatch.context() as patch, pytest.raises(Unavailable, match="allows 500"):
        patch.setattr(tile_files, "ROOM_S", 0.1)
        await files.put("job", digest(TWO), TWO)
    asyncio.get_running_loop().call_later(0.1, files.release, Release("job", (digest(ONE),)))
    await files.put("job", digest(TWO), TWO)


async def test_a_tile_is_sent_once_however_many_coordinators_ask(tmp_path: Path, stores: Stores):
    files, store = TileFiles(tmp_path, 1000), client.Store(stores.config)
    await files.put("once", digest(ONE), ONE)
    copier, request = Copier(files, store), Copy((("once", digest(ONE), 1), ("once", digest(TWO), 1)))
    answers = await asyncio.gather(*(copier.answer(request) for _ in range(3)))
    assert answers == [Copied(stored=(0,), lacking=(1,))] * 3
    assert store.bytes_sent == len(ONE)


async def test_a_tile_that_is_damaged_on_its_way_is_sent_again(
    tmp_path: Path, stores: Stores, monkeypatch: pytest.MonkeyPatch
):
    files, store, write, damaged = (
        TileFiles(tmp_path, 1000),
        client.Store(stores.config),
        client.Bucket.write,
        [TWO],
    )

    async def faulty(bucket, key, data, mode):
        return await write(bucket, key, damaged.pop() if damaged else data, mode)

    monkeypatch.setattr(client.Bucket, "write", faulty)
    await files.put("damaged", digest(ONE), ONE)
    assert await Copier(files, store).answer(Copy((("damaged", digest(ONE), 1),))) == Copied(stored=(0,))
    assert await store.get(keys.table_tile("damaged", digest(ONE))) == ONE


async def test_unchecked_tiles_leave_room_for_one_that_is_checked(tmp_path, monkeypatch):
    """Workers full of their own unchecked tiles could check none, and so nothing would ever be archived."""
    monkeypatch.setattr(tile_files, "ROOM_S", 0)
    files = TileFiles(tmp_path / "node" / "worker" / "tiles", len(ONE) + len(TWO))
    await files.put("job", digest(ONE), ONE, checked=False)
    with pytest.raises(Unavailable):
        await files.put("job", digest(TWO), TWO, checked=False)
    await files.put("job", digest(TWO), TWO)


async def test_an_unchecked_tile_that_fills_the_room_lets_one_checked_tile_in(tmp_path, monkeypatch):
    monkeypatch.setattr(tile_files, "ROOM_S", 0)
    files = TileFiles(tmp_path / "node" / "worker" / "tiles", len(ONE))
    await files.put("job", digest(ONE), ONE, checked=False)
    await files.put("job", digest(TWO), TWO)
    with pytest.raises(Unavailable):
        await files.put("job", digest(b"three"), b"three")


async def test_an_answer_that_is_committed_as_a_whole_may_exceed_the_room(tmp_path, monkeypatch):
    monkeypatch.setattr(tile_files, "ROOM_S", 0)
    files = TileFiles(tmp_path / "node" / "worker" / "tiles", len(ONE))
    for data in (ONE, TWO):
        await files.put("pca", digest(data), data, together=True)
    with pytest.raises(Unavailable):
        await files.put("next", digest(ONE), ONE, together=True)
