"""Chunks travel compressed from their homes, and no home can hold up its readers."""

import asyncio
import contextlib
import dataclasses
import os
import time
from collections import Counter

import pytest
from msgspec.structs import replace

from kinmul.data import chunks
from kinmul.errors import Corrupt, Unavailable
from kinmul.net import http
from kinmul.net.policy import Attempt
from kinmul.planning.plan import CohortFacts
from kinmul.pool.spreading import Homes
from kinmul.protocol.tasks import Address
from kinmul.worker import peers
from kinmul.worker.inputs import fetching
from kinmul.worker.inputs import rows as inputs
from kinmul.worker.inputs.cache import DiskCache
from kinmul.worker.inputs.fetching import Fetcher
from kinmul.worker.resources import link
from kinmul.worker.resources.turns import Effort, Threads
from tests import matrices
from tests.cluster import running, wait_until
from tests.net import pool

CHUNK = b"genotypes" * 1000


async def sound(*_):
    return chunks.compress(CHUNK)


async def never(*_):
    await asyncio.Event().wait()


async def always_coming(*_):
    await asyncio.sleep(0.1)


async def failing(*_):
    raise Unavailable("it has no source")


async def wrong(*_):
    return chunks.compress(CHUNK[::-1])


@pytest.fixture
async def stack():
    async with contextlib.AsyncExitStack() as stack:
        yield stack


async def serve(stack, name, holder, *has):
    server = pool.server(peers.routes(holder, None, None, *has))
    stack.push_async_callback(server.close)
    return Address(name, "127.0.0.1", await server.start("127.0.0.1", 0))


def connect(stack):
    client = pool.client()
    stack.push_async_callback(client.close)
    return peers.Peers(client)


class SilentStore:
    """On a busy machine a backup request may get this far. The chunk must still come from a peer."""

    def __init__(self, route):
        self.unasked = set(map(peers.endpoint, route))
        self.asked_early = False

    async def get_chunk(self, *_):
        self.asked_early |= bool(self.unasked)
        await asyncio.Event().wait()


async def fetch(stack, *holders, times=1, others=None):
    route = tuple([await serve(stack, f"peer-{n}", holder) for n, holder in enumerate(holders)])
    others, store = others or connect(stack), SilentStore(route)
    ask_peer, fetcher = others.chunk, Fetcher(others, store)

    async def note_and_ask(attempt, *request):
        store.unasked.discard(attempt.endpoint)
        return await ask_peer(attempt, *request)

    others.chunk = note_and_ask
    found = {bytes((await fetcher.fetch("cohort", chunks.digest(CHUNK), route)).packed) for _ in range(times)}
    assert not store.asked_early, "the store was asked before a peer on the route"
    return found


@pytest.mark.parametrize("home", [never, always_coming, failing, wrong])
async def test_the_next_on_the_route_is_asked(stack, home):
    assert await fetch(stack, home, sound) == {CHUNK}


async def test_a_home_that_says_the_chunk_is_coming_is_waited_for(stack):
    asked = []

    async def home(*request):
        asked.append(request)
        await asyncio.sleep(request[2])
        return CHUNK if len(asked) > 15 else None

    others = connect(stack)
    others.chunks.hedge_delay_s = 8  # or a stall of this machine would look like one of the home
    assert await fetch(stack, home, sound, others=others) == {CHUNK}
    assert [wait_s for *_, wait_s in asked] == [0] + 15 * [peers.COMING_S]


async def test_a_frozen_home_is_found_out_once(stack):
    asked = []

    async def frozen(*request):
        asked.append(request)
        await never()

    others = connect(stack)
    others.chunks.hedge_delay_s = 2  # only a backup that is prompt shows whose fault the delay was
    assert await fetch(stack, frozen, sound, times=2, others=others) == {CHUNK}
    assert len(asked) == 1


async def test_a_peer_that_is_down_is_asked_only_if_nobody_else_delivers(stack, monkeypatch):
    async def cut_off(*_):
        asked_at.append(time.monotonic())
        return await sound()

    monkeypatch.setattr(fetching, "SPARED_S", 1)
    others, asked_at, began = connect(stack), [], time.monotonic()
    others.down, route = frozenset({"home"}), (await serve(stack, "home", cut_off),)
    found = await Fetcher(others, SilentStore(route)).fetch("cohort", chunks.digest(CHUNK), route)
    assert found.packed == CHUNK and min(asked_at) >= began + 1


async def test_a_peer_that_is_down_is_not_asked_whether_it_has_kept_a_chunk(stack):
    others, store, asked = connect(stack), Store(1), []
    others.down, peer = frozenset({"near"}), await serve(stack, "near", never, asked.append)
    others.chunks.hedge_delay_s = 60  # so that its answer would be waited for
    await Fetcher(others, store, lambda _: (peer,)).fetch("cohort", chunks.digest(store.parts[0]), ())
    assert not asked


async def test_a_home_is_offered_nothing_while_it_is_down(stack):
    async def holder(*request):
        offered.append(request)

    others, offered = connect(stack), []
    others.down, home = frozenset({"home"}), await serve(stack, "home", holder)
    assert not await others.offer(home, "cohort", chunks.digest(CHUNK)) and not offered
    others.down = frozenset()
    async with asyncio.timeout(60):  # an offer has little time, so a busy machine may need several
        while not await others.offer(home, "cohort", chunks.digest(CHUNK)):
            await asyncio.sleep(0.1)
    assert offered


class Store:
    """It holds one cohort, uncompressed as kinmul 0.1 stored it."""

    def __init__(self, count):
        self.parts = [bytes([n]) * 4096 for n in range(count)]
        index = chunks.write_index(4096 * count, 4, [*map(chunks.digest, self.parts)])
        self.objects = {chunks.digest(data): data for data in (*self.parts, index)}
        self.cohort = CohortFacts(
            id="cohort", digest=chunks.digest(index), samples=4096 * count, markers=4, max_square_norm=0
        )
        self.reads = []

    async def get_chunk(self, _, digest):
        self.reads.append(digest)
        return chunks.expand(self.objects[digest], digest)


def joined(stack, file):
    return stack.enter_context(contextlib.closing(link.Link(file, inputs.TRANSFERS)))


async def pool_of(stack, folder, store, size):
    pool, addresses = [], []
    for name in (f"worker-{n}" for n in range(size)):
        others = connect(stack)
        others.chunks = peers.Policy("peer", min_delay_s=60)  # backups would blur the counts
        disk = DiskCache(folder / name, 1 << 20)
        pool.append(inputs.Inputs(name, disk, 1 << 20, others, store, joined(stack, folder / f"{name}.link")))
        addresses.append(await serve(stack, name, pool[-1].answer, pool[-1].has))
    for each in pool:
        each.homes = Homes(addresses)
    return pool


async def read_all(worker, store):
    source, numbers = await worker.open(store.cohort), range(len(store.parts))
    await worker.prefetch(source, numbers, Effort(0))
    return [part.tobytes() for part in (await worker.load(source, numbers, Effort(0))).values()]


async def test_the_store_sends_one_copy_whoever_reads_and_whenever(stack, tmp_path):
    store = Store(12)
    pool = await pool_of(stack, tmp_path, store, 8)
    for readers in (pool[:4], pool[4:]):
        assert await asyncio.gather(*(read_all(each, store) for each in readers)) == 4 * [store.parts]
    assert Counter(store.reads) == Counter(list(store.objects))


async def test_a_pool_that_has_grown_fourfold_reads_nothing_from_the_store_again(stack, tmp_path):
    store = Store(40)
    pool = await pool_of(stack, tmp_path, store, 40)
    everyone = pool[0].homes
    for size in 10, 40:
        for each in pool:
            each.homes = Homes(everyone.pool[:size])
        assert await read_all(pool[size - 1], store) == store.parts
    assert Counter(store.reads) == Counter(list(store.objects))


async def test_with_a_third_of_the_pool_gone_the_store_still_sends_one_copy(stack, tmp_path):
    store = Store(100)
    pool = await pool_of(stack, tmp_path, store, 16)
    gone = [await serve(stack, f"gone-{n}", failing) for n in range(8)]
    for each in pool:
        each.homes = Homes([*each.homes.pool, *gone])
    assert await asyncio.gather(*(read_all(each, store) for each in pool[:4])) == 4 * [store.parts]
    assert Counter(store.reads) == Counter(list(store.objects))


@pytest.mark.parametrize("trouble", ["is not yet known", "is too busy"])
async def test_a_new_chunk_reaches_a_home_that_missed_the_first_offer(stack, tmp_path, monkeypatch, trouble):
    store, offer, looked = Store(1), peers.Peers.offer, asyncio.Event()
    first, _ = await pool_of(stack, tmp_path, store, 2)
    digest, everyone = chunks.digest(store.parts[0]), first.homes

    async def offer_and_say_so(*arguments):
        heard = await offer(*arguments)
        looked.set()
        return heard

    with monkeypatch.context() as patch:
        if trouble == "is too busy":
            patch.setattr(http, "MAX_SERVING", 0)
            patch.setattr(peers.Peers, "offer", offer_and_say_so)
        else:
            first.homes = Homes(everyone.pool[:1])
            patch.setattr(first.homes, "of", lambda *_: looked.set() or everyone.pool[:1])
        await first.adopt("cohort", digest, store.parts[0], 1)
        await looked.wait()
    first.homes = everyone
    async with asyncio.timeout(40):
        while not (tmp_path / "worker-1" / f"{digest}.stored").exists():
            await asyncio.sleep(0.05)


def sharing_a_cache(stack, folder, stores):
    caches = [folder / f"worker-{n}" for n in range(len(stores))]
    disks = [DiskCache(own, 1 << 20, lambda own=own: set(caches) - {own}) for own in caches]
    return [
        inputs.Inputs("", disk, 1 << 20, connect(stack), store, joined(stack, folder / "link"))
        for disk, store in zip(disks, stores, strict=True)
    ]


async def test_a_deleted_cohort_does_not_fail_the_fetch_for_another_with_the_same_genotypes(stack, tmp_path):
    [worker] = sharing_a_cache(stack, tmp_path, [store := Store(1)])
    get_chunk = store.get_chunk

    async def unless_deleted(key, digest):
        if "deleted" in key:
            raise Corrupt("the store lacks it")
        return await get_chunk(key, digest)

    store.get_chunk, cohorts = unless_deleted, (replace(store.cohort, id="deleted"), store.cohort)
    gone, kept = await asyncio.gather(*map(worker.open, cohorts), return_exceptions=True)
    assert isinstance(gone, Corrupt) and isinstance(kept, inputs.Input)


async def test_neighbours_that_want_the_same_chunks_at_once_fetch_each_once(stack, tmp_path, monkeypatch):
    for limit in "STALE_S", "LONGEST_WAIT_S":
        monkeypatch.setattr(link, limit, 1e6)
    machine = sharing_a_cache(stack, tmp_path, [store := Store(30)] * 4)
    assert await asyncio.gather(*(read_all(each, store) for each in machine)) == 4 * [store.parts]
    assert all(store.reads.count(chunks.digest(part)) == 1 for part in store.parts)


@pytest.mark.parametrize(("trouble", "unlimited"), [("paused", "LONGEST_WAIT_S"), ("hangs", "STALE_S")])
async def test_a_neighbour_that_gets_nowhere_is_not_waited_for(
    stack, tmp_path, monkeypatch, trouble, unlimited
):
    monkeypatch.setattr(link, "LONGEST_WAIT_S", 0.1)
    monkeypatch.setattr(link, unlimited, 1e6)
    other, worker = sharing_a_cache(stack, tmp_path, [store := Store(3)] * 2)
    async with other._link.turn(0, chunks.digest(store.parts[0])):
        if trouble == "paused":
            await asyncio.sleep(0.01)  # in which it writes its row
            other._link._timer.cancel()
        assert await read_all(worker, store) == store.parts


async def test_a_warm_task_does_not_look_into_the_neighbours_caches(stack, tmp_path, monkeypatch):
    home, worker, _ = sharing_a_cache(stack, tmp_path, [store := Store(5)] * 3)
    for digest, data in store.objects.items():
        await home.adopt("cohort", digest, data, 5)
    assert await read_all(worker, store) == store.parts and not store.reads
    monkeypatch.setattr(os, "link", lambda *_: pytest.fail("it looked"))
    assert await read_all(worker, store) == store.parts


async def test_a_home_takes_an_offered_chunk_over_from_its_neighbour_without_reading_it(stack, tmp_path):
    first, second = sharing_a_cache(stack, tmp_path, [store := Store(1)] * 2)
    await first.adopt("cohort", digest := chunks.digest(store.parts[0]), store.parts[0], 1)
    home, others = await serve(stack, "second", lambda *_: pytest.fail("it read"), second.has), connect(stack)
    reply = await others._client.request(Attempt(peers.endpoint(home)), "POST", f"/chunks/cohort/{digest}")
    assert reply.status == 202
    assert os.path.samefile(*(tmp_path / f"worker-{n}" / f"{digest}.stored" for n in range(2)))


async def test_only_a_home_writes_a_chunk_that_fits_in_memory(stack, tmp_path):
    store = Store(12)
    pool = await pool_of(stack, tmp_path, store, 8)
    assert await asyncio.gather(*(read_all(each, store) for each in pool)) == 8 * [store.parts]
    for digest in map(chunks.digest, store.parts):
        written = [file.parent.name for file in tmp_path.glob(f"*/{digest}*")]
        assert sorted(written) == sorted(each.name for each in pool[0].homes.of(digest, 2))


@pytest.mark.parametrize("checks_before", [0, 1, 3])
async def test_checks_hash_a_chunk_once_and_notice_whenever_it_rots(
    stack, tmp_path, monkeypatch, checks_before
):
    [worker] = await pool_of(stack, tmp_path, store := Store(1), 1)
    source, digest, hashed = await worker.open(store.cohort), chunks.digest, []
    await worker.keep(source.digests[0], in_memory := bytearray(store.parts[0]))
    loaded = await worker.load(source, [0], Effort(0))
    monkeypatch.setattr(chunks, "digest", lambda data: hashed.append(data) or digest(data))
    for _ in range(checks_before):
        worker.verify(source, loaded)
    assert len(hashed) == min(1, checks_before)
    in_memory[100] ^= 1
    with pytest.raises(Unavailable, match="rotted"):
        worker.verify(source, loaded)
    assert await read_all(worker, store) == store.parts


async def test_a_chunk_that_is_kept_packed_is_compressed_once(stack, tmp_path, monkeypatch):
    [worker], compress, calls = await pool_of(stack, tmp_path, None, 1), chunks.compress, []
    monkeypatch.setattr(
        chunks, "compress", lambda data, **options: calls.append(data) or compress(data, **options)
    )
    await worker.keep(chunks.digest(CHUNK), CHUNK)
    assert [await worker.answer("cohort", chunks.digest(CHUNK), 0) for _ in range(3)] == 3 * [compress(CHUNK)]
    assert len(calls) == 1


async def test_chunks_come_in_the_order_in_which_tasks_need_them(stack, tmp_path, monkeypatch):
    monkeypatch.setattr(inputs, "TRANSFERS", 1)
    store = Store(12)
    [worker] = await pool_of(stack, tmp_path, store, 1)
    source, wants = (
        await worker.open(store.cohort),
        [(2, [0]), (2, [1, 2, 3]), (2, [4, 5, 6]), (1, [7, 8, 9])],
    )
    await asyncio.gather(*(worker.prefetch(source, numbers, Effort(rank)) for rank, numbers in wants))
    order = [source.digests.index(digest) for digest in store.reads[1:]]
    assert [sorted(order[at:end]) for at, end in ((0, 3), (3, 4), (4, 7), (7, 10))] == [
        [7, 8, 9],
        [0],
        [1, 2, 3],
        [4, 5, 6],
    ]


async def test_tiles_that_share_a_band_queue_its_chunks_once(stack, tmp_path, monkeypatch):
    store, queued, turn = Store(12), [], link.Link.turn
    [worker] = await pool_of(stack, tmp_path, store, 1)
    source = await worker.open(store.cohort)
    monkeypatch.setattr(link.Link, "turn", lambda *given: queued.append(given) or turn(*given))
    tiles = [asyncio.create_task(worker.prefetch(source, range(12), Effort(0))) for _ in range(100)]
    await asyncio.sleep(0)
    tiles.pop(0).cancel()  # the next must take over
    await asyncio.gather(*tiles)
    assert all(map(worker.has, source.digests)) and len(queued) <= 2 * 12


@pytest.mark.parametrize("is_home", [False, True])
async def test_a_band_goes_straight_to_the_disk_and_is_hashed_once_more_when_read(
    stack, tmp_path, monkeypatch, is_home
):
    store, digest, hashed = Store(12), chunks.digest, []
    [worker] = await pool_of(stack, tmp_path, store, 1)
    worker.homes = worker.homes if is_home else Homes(())
    await worker.prefetch(source := await worker.open(store.cohort, by_bands=True), range(12), Effort(0))
    assert not any(map(worker.memory.get, source.digests))
    assert len(list((tmp_path / "worker-0").iterdir())) == 12 + is_home  # and the cohort's index
    monkeypatch.setattr(chunks, "digest", lambda data: hashed.append(data) or digest(data))
    assert await read_band(worker, source) == b"".join(store.parts)
    assert len(hashed) == 12 and len(store.reads) == 1 + 12


async def test_a_band_that_the_disk_cannot_take_is_not_fetched_again(stack, tmp_path):
    [worker] = await pool_of(stack, tmp_path, store := Store(12), 1)
    (tmp_path / "worker-0").rmdir()
    await worker.prefetch(source := await worker.open(store.cohort, by_bands=True), range(12), Effort(0))
    assert await read_band(worker, source) == b"".join(store.parts)
    assert len(store.reads) == 1 + 12


async def test_a_band_waits_in_memory_if_the_disk_cache_is_smaller(stack, tmp_path):
    store, disk = Store(12), DiskCache(tmp_path / "cache", 4 * 4096)
    worker = inputs.Inputs("", disk, 1 << 20, connect(stack), store, joined(stack, tmp_path / "link"))
    await worker.prefetch(source := await worker.open(store.cohort, by_bands=True), range(12), Effort(0))
    assert await read_band(worker, source) == b"".join(store.parts)
    assert len(store.reads) == 1 + 12


async def read_band(worker, source):
    source = dataclasses.replace(source, cohort=replace(source.cohort, missing=1))
    return (await worker.load_band(source, range(12), Effort(0), Threads(1, 0))).tobytes()


def test_a_new_cohort_is_multiplied_without_the_store_and_without_one_of_its_homes():
    a = matrices.cohort(600, 60_000, 1)
    with running(workers=6) as cluster:
        client = cluster.connect()
        cohort, objects = client.upload(a), chunks.chunk_count(*a.shape) + 1

        def held_twice():
            copies = Counter(path.name for each in cluster.workers for path in each.cache.glob("*.stored"))
            return len(copies) == objects and min(copies.values()) >= 2

        wait_until(held_twice, "every chunk to reach its second home")
        struck = [cluster.role("store")[0], max(cluster.workers, key=lambda w: len([*w.cache.iterdir()]))]
        for node in struck:
            node.freeze()
        try:
            table = client.submit(cohort, p=2, q=2, workers=5).result(100)[:]
        finally:
            for node in struck:
                node.thaw()
        assert (table == matrices.product(a, a)).all()
