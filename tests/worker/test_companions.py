"""Several chunks travel in one request, and whatever fails to come that way comes by itself."""

import asyncio
import contextlib
from collections import Counter

import pytest

from kinmul.data import chunks
from kinmul.pool.spreading import Homes
from kinmul.protocol.tasks import Address
from kinmul.worker import peers
from kinmul.worker.inputs import rows
from kinmul.worker.inputs.cache import DiskCache, stored_name
from kinmul.worker.resources import link
from kinmul.worker.resources.turns import Effort
from tests.net import pool
from tests.worker.test_fetching import SilentStore, Store, connect, joined, never, read_all

CHUNKS, ROOMY = 200, 1 << 30


class Pool:
    """Homes that have all their chunks, and workers that are homes of none."""

    def __init__(self, stack, folder):
        self.stack, self.folder, self.store = stack, folder, Store(CHUNKS)
        self.digests = list(map(chunks.digest, self.store.parts))
        self.requests = []  # the digests that were asked for together
        self.left_out = Counter()  # since the home had no room for them just then
        self.homes = []

    async def start(self, along=lambda home, digests: home.answer_along(digests), answer=rows.Inputs.answer):
        """Only the first home answers by these."""
        addresses = [await self._home("home-0", along, answer)]
        addresses += [
            await self._home(f"home-{n}", rows.Inputs.answer_along, rows.Inputs.answer) for n in (1, 2)
        ]
        self.listed = Homes(addresses)
        self.listed.above = lambda _, digest: self.listed.of(digest, 3)  # the readers rank last
        for digest, data in self.store.objects.items():
            for home in self.listed.of(digest, 2):
                self.homes[addresses.index(home)]._disk.write(stored_name(digest), chunks.compress(data))
        return self

    async def _home(self, name, along, answer):
        self.homes.append(home := self._inputs(name, self.store, ROOMY, name))

        async def one(*request):
            self.requests.append([request[1]])
            return await answer(home, *request)

        async def further(digests):
            self.requests.append(digests)
            sizes, data = await along(home, digests)
            self.left_out.update(() if sizes else digests)
            return sizes, data

        server = pool.server(peers.routes(one, None, None, along=along and further))
        self.stack.push_async_callback(server.close)
        return Address(name, "127.0.0.1", await server.start("127.0.0.1", 0))

    def _inputs(self, name, store, memory, machine):
        others = connect(self.stack)
        others.chunks = peers.Policy("peer", min_delay_s=60, in_flight=512)  # backups would blur the counts
        disk = DiskCache(self.folder / machine / name, ROOMY, lambda: self._beside(name, machine))
        return rows.Inputs(
            name, disk, memory, others, store, joined(self.stack, self.folder / machine / "link")
        )

    def _beside(self, name, machine):
        return [each for each in (self.folder / machine).iterdir() if each.is_dir() and each.name != name]

    def reader(self, name="reader", memory=ROOMY):
        reader = self._inputs(name, SilentStore(()), memory, "readers")
        reader.homes = self.listed
        return reader

    def sent(self):
        asked = Counter(digest for each in self.requests for digest in each if digest in self.digests)
        return asked - self.left_out


@pytest.fixture
async def homes(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        yield Pool(stack, tmp_path)


@pytest.mark.parametrize("by_bands", [False, True])
async def test_each_chunk_comes_once_and_most_come_with_another(homes, by_bands):
    reader = (await homes.start()).reader()
    source = await reader.open(homes.store.cohort, by_bands=by_bands)
    await asyncio.gather(
        *(reader.prefetch(source, range(at, at + 10), Effort(0)) for at in range(0, CHUNKS, 10))
    )
    assert all(map(reader.has, homes.digests)) and homes.sent() == Counter(homes.digests)
    assert sum(len(each) for each in homes.requests if len(each) > 1) > CHUNKS / 2
    assert any(map(reader.memory.get, homes.digests)) != by_bands
    assert await read_all(reader, homes.store) == homes.store.parts


async def rotten(home, digests):
    sizes, data = await home.answer_along(digests)
    return sizes, bytes(data)[::-1]


async def miscounted(home, digests):
    sizes, data = await home.answer_along(digests)
    return [1 << 40, *sizes], data


async def deleted(home, digests):
    for digest in digests:
        (home._disk.directory / stored_name(digest)).unlink(missing_ok=True)
    return await home.answer_along(digests)


@pytest.mark.parametrize(
    "along", [None, rotten, miscounted, deleted], ids=lambda each: getattr(each, "__name__", "0.3.0")
)
async def test_chunks_that_do_not_come_along_come_by_themselves(homes, along):
    reader = (await homes.start(along)).reader()
    await reader.prefetch(await reader.open(homes.store.cohort), range(CHUNKS), Effort(0))
    assert [bytes(reader.memory.get(each).data) for each in homes.digests] == homes.store.parts


async def test_a_frozen_home_holds_up_none_of_the_chunks_that_were_to_come_along(homes):
    reader = (await homes.start(answer=never)).reader()
    reader._peers.chunks = connect(homes.stack).chunks
    assert await read_all(reader, homes.store) == homes.store.parts


async def test_neighbours_leave_each_other_the_chunks_that_come_along(homes, monkeypatch):
    for limit in "STALE_S", "LONGEST_WAIT_S":
        monkeypatch.setattr(link, limit, 1e6)
    await homes.start()
    readers = [homes.reader(f"reader-{n}") for n in range(3)]
    assert await asyncio.gather(*(read_all(each, homes.store) for each in readers)) == 3 * [homes.store.parts]
    assert homes.sent() == Counter(homes.digests)


async def test_an_urgent_job_carries_nothing_for_another(homes):
    reader = (await homes.start()).reader()
    source, urgent = await reader.open(homes.store.cohort), set(homes.digests[:20])
    await asyncio.gather(
        reader.prefetch(source, range(20, CHUNKS), Effort(2)), reader.prefetch(source, range(20), Effort(1))
    )
    assert all(urgent >= set(each) or urgent.isdisjoint(each) for each in homes.requests)


async def test_a_worker_with_little_memory_asks_for_one_chunk_at_a_time(homes):
    reader = (await homes.start()).reader(memory=64 * 4096)
    await reader.prefetch(await reader.open(homes.store.cohort), range(CHUNKS), Effort(0))
    assert max(map(len, homes.requests)) == 1


async def test_a_home_holds_further_chunks_for_only_a_few_readers_at_a_time(homes):
    home, listed = (await homes.start()).homes[0], homes.listed
    own = [each for each in homes.digests if listed.pool[0] in listed.of(each, 2)][:3]
    unsent = await asyncio.gather(*(home.answer_along(own) for _ in range(50)))
    assert sum(any(sizes) for sizes, _ in unsent) == sum(bool(data) for _, data in unsent) == rows.TRANSFERS
    del unsent
    async with asyncio.timeout(60):
        while not any((await home.answer_along(own))[0]):
            await asyncio.sleep(0.01)
