"""Getting packed rows: from memory, the disk, the chunks' homes, and last the store."""

import asyncio
import contextlib
import itertools
import random
import threading
import weakref
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from weakref import WeakValueDictionary

import numpy as np
from xxhash import xxh3_64_intdigest

from kinmul.arithmetic.kernel import Packed, Rows
from kinmul.check.sums import count_codes
from kinmul.data import chunks
from kinmul.data.chunks import Bytes, Chunk
from kinmul.errors import Corrupt, KinmulError, Unavailable
from kinmul.planning.plan import CohortFacts
from kinmul.pool.spreading import Homes, Route, Routes
from kinmul.protocol.numbers import Numbers
from kinmul.protocol.tasks import Address
from kinmul.store.client import Store
from kinmul.worker.drills import Drill
from kinmul.worker.inputs import spans as marker_spans
from kinmul.worker.inputs.cache import DiskCache, Recent, stored_name
from kinmul.worker.inputs.chunk_memory import ChunkMemory, Remembered, Verified
from kinmul.worker.inputs.companions import Companions
from kinmul.worker.inputs.fetching import Fetcher
from kinmul.worker.inputs.views import Recipe
from kinmul.worker.peers import MOST_ALONG, MOST_ALONG_BYTES, Along, Peers
from kinmul.worker.resources.link import Link, Transfer
from kinmul.worker.resources.turns import Effort, Threads

TRANSFERS = 6  # at once: enough to fill the link while one of them waits for a frozen peer
OFFER_PAUSES_S = (0, 1, 2, 4, 8, 16, 32)  # a home that misses all offers fetches the chunk when it is asked

RowReader = Callable[[Iterable[range]], Rows]  # as `Input.rows`, of chunks that have been loaded


@dataclass(frozen=True)
class Input:
    """A cohort as one job reads it."""

    cohort: CohortFacts
    digests: Sequence[str]
    routes: Routes
    made_from: "tuple[Input, Recipe] | None" = None  # if it is a view
    by_bands: bool = False  # the job reads it with `Inputs.load_band`, so its chunks go straight to the disk

    def chunks_of(self, spans: Iterable[range]) -> list[int]:
        step, samples = chunks.chunk_rows(self.cohort.markers), self.cohort.samples
        real = (span for span in spans if span.start < samples)
        found = {i for span in real for i in range(span.start // step, -(-min(span.stop, samples) // step))}
        return sorted(found)

    def rows(self, spans: Iterable[range], loaded: dict[int, Packed]) -> Rows:
        """These spans of rows one below the other, with zeros for those past the cohort's end."""
        step = chunks.chunk_rows(self.cohort.markers)
        parts: list[Packed | int] = []
        for span in spans:
            for index in self.chunks_of([span]):
                parts.append(loaded[index][max(0, span.start - index * step) : span.stop - index * step])
            if span.stop > self.cohort.samples:
                parts.append(span.stop - max(span.start, self.cohort.samples))
        return parts

    def joined_rows(self, spans: Iterable[range], indices: Sequence[int], joined: Packed) -> Rows:
        """As `rows`, from these chunks end to end."""
        step = chunks.chunk_rows(self.cohort.markers)
        parts: list[Packed | int] = []
        for span in spans:
            if real := len(range(self.cohort.samples)[span.start : span.stop]):
                parts.append(
                    joined[bisect_left(indices, span.start // step) * step + span.start % step :][:real]
                )
            if real < len(span):
                parts.append(len(span) - real)
        return parts


class Inputs:
    def __init__(
        self,
        name: str,
        disk: DiskCache,
        memory_bytes: int,
        peers: Peers,
        store: Store,
        link: Link,
        borrowed_bytes: int = 0,
        cores: int = 1,
    ) -> None:
        self.homes = Homes(())  # until a coordinator has listed the pool
        self._name = name
        self._link = link
        self._disk = disk
        self.memory = ChunkMemory(disk, memory_bytes, borrowed_bytes)
        self._disk_is_roomy = disk.limit >= memory_bytes + borrowed_bytes  # or chunks wait better in memory
        self._checksums: Recent[tuple[str, int], marker_spans.Checksums] = Recent(memory_bytes // 8)
        self._indexes: Recent[str, list[str]] = Recent(memory_bytes // 32)  # as they are when parsed
        self._bands: Recent[tuple[object, ...], marker_spans.Band] = Recent(memory_bytes // 16)
        self._peers = peers
        self._fetcher = Fetcher(peers, store, lambda digest: self.homes.near(name, digest))
        self._companions = Companions()
        self._along_bytes = min(MOST_ALONG_BYTES, memory_bytes // (16 * TRANSFERS))  # in one request or reply
        self._leaving: set[object] = set()  # one for each such reply that is still in memory
        self._drill = Drill()
        self._threads = Threads(max(3, cores), niceness=0)  # a read is mostly hashing
        self._arriving: dict[str, asyncio.Task[Chunk]] = {}
        self._reading = [threading.Lock() for _ in range(64)]  # by the digest's first digits
        self._making = [asyncio.Lock() for _ in self._reading]
        self._noting = [asyncio.Lock() for _ in self._reading]
        self._prefetching = WeakValueDictionary[tuple[object, ...], asyncio.Lock]()
        self._joining = [asyncio.Lock() for _ in self._reading]
        self._joined: WeakValueDictionary[tuple[object, ...], Packed] = WeakValueDictionary()  # while in use
        self._wanted: set[str] = set()  # of those that are arriving, the ones that a task here will use
        self._for_disk: set[str] = set()  # and of those, the ones that it will read from the disk
        self._offers: set[asyncio.Task[None]] = set()

    async def open(self, cohort: CohortFacts, *, by_bands: bool = False) -> Input:
        count = chunks.chunk_count(cohort.samples, cohort.markers)
        index = await self._get(cohort.id, cohort.digest, Routes(self.homes, self._name, count))
        if (digests := self._indexes.get(cohort.digest)) is None:
            self._indexes.put(cohort.digest, digests := chunks.read_index(index), 4 * len(index))
        source = Input(cohort, digests, Routes(self.homes, self._name, count, digests))
        if not (view := cohort.view):
            return replace(source, by_bands=by_bands)
        parent, choice = await self.open(view.parent), await self.whole(source, view.choice)
        return replace(source, made_from=(parent, Recipe(cohort, view.parent, choice)))

    async def prefetch(self, source: Input, indices: Sequence[int], effort: Effort) -> None:
        """Brings chunks to this machine. Those of a more urgent task go first, and then of an earlier one.

        Hundreds of tiles may want the same band. Only one of them at a time queues its chunks, or the queue
        alone would keep the event loop busy for seconds.
        """
        async with self._prefetching.setdefault((source.cohort.id, effort.rank, *indices), asyncio.Lock()):
            await self._prefetch(source, indices, effort)

    async def _prefetch(self, source: Input, indices: Sequence[int], effort: Effort) -> None:
        absent = [index for index in indices if not self.has(source.digests[index])]
        if source.made_from:
            parent, recipe = source.made_from
            return await self.prefetch(
                parent, list({i for each in absent for i in recipe.parts_of(each)}), effort
            )
        random.shuffle(absent)  # or everybody would be at the same few homes at once
        for_disk = source.by_bands and self._disk_is_roomy
        size = chunks.chunk_rows(source.cohort.markers) * chunks.row_bytes(source.cohort.markers)
        kind, most = (for_disk, size), min(MOST_ALONG, self._along_bytes // size)

        def at_its_home(digest: str) -> Iterator[str]:
            for home in source.routes.to(digest)[:1]:
                yield from filter(self._lacks, self._companions.at(home, effort.rank, kind))

        async def bring(index: int) -> None:
            cohort, digest = source.cohort.stored_under(index), source.digests[index]
            is_needed = partial(self._lacks, digest)
            turn = self._link.turn(effort.rank, digest, is_needed, None, at_its_home(digest), most)
            async with turn as transfer:
                if transfer.began:
                    if for_disk:
                        self._for_disk.add(digest)
                    route, serve = source.routes.to(digest), source.routes.is_home(digest)
                    along: Along = dict.fromkeys(transfer.companions)
                    self._fetch(cohort, digest, route, use=True, serve=serve, transfer=transfer, along=along)
                    await self._fetched(cohort, digest, route, use=True, serve=serve)
                    await self._keep_along(along, for_disk)
            if digest in self._arriving:  # for another task, so waiting for it takes no turn
                await self._get(cohort, digest, source.routes)

        homes = source.routes.homes_of([source.digests[index] for index in absent]) if absent and most else []
        tasks = [asyncio.create_task(bring(index)) for index in absent]
        try:
            with self._companions.wanting(effort.rank, kind, homes):
                await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def _keep_along(self, along: Along, for_disk: bool) -> None:
        """Keeps the chunks that came with another. The rest still wait for their own turns."""
        arrived = {digest: chunk.packed for digest, chunk in along.items() if chunk}

        def write() -> None:
            for digest, packed in arrived.items():
                self._disk.write(digest, packed)

        if for_disk and arrived:
            await asyncio.to_thread(write)
        for digest, packed in arrived.items():
            if not (for_disk and self._disk.holds(digest)):
                await self.keep(digest, packed)

    async def load(self, source: Input, indices: Sequence[int], effort: Effort) -> dict[int, Packed]:
        digests = [source.digests[index] for index in indices]
        found = [self._recall(digest) for digest in digests]
        if any(data is None for data in found):
            found = await self._threads.run(effort, lambda: [self._read(digest) for digest in digests])
        return {
            index: self._drill.read(await self._chunk(source, index, data))
            for index, data in zip(indices, found, strict=True)
        }

    async def load_rows(
        self, source: Input, indices: Sequence[int], markers: range, effort: Effort, threads: Threads
    ) -> RowReader:
        """The rows of these chunks, at all markers or at one span of them."""
        if len(markers) == source.cohort.markers:
            return partial(source.rows, loaded=await self.load(source, indices, effort))
        joined = await self.load_span(source, indices, markers, effort, threads)
        return partial(source.joined_rows, indices=indices, joined=joined)

    async def load_span(
        self,
        source: Input,
        indices: Sequence[int],
        markers: range,
        effort: Effort,
        threads: Threads,
        rows: marker_spans.Numbers | None = None,
    ) -> Packed:
        """A copy of one span of these chunks' markers, with the chunks end to end. It needs no `verify`.

        It has only these `rows`, if they are given. They come from the disk, so that a few scattered rows do
        not keep all their chunks in memory.
        """
        if not indices:
            return np.empty((0, chunks.row_bytes(len(markers))), np.uint8)
        band, step = await self._band(source, indices), chunks.chunk_rows(source.cohort.markers)
        rows = np.arange(band.height) if rows is None else rows
        joined, unread = await threads.run(effort, partial(band.read, markers, rows))
        for at in unread:  # evicted or rotten, or the disk is full
            whole, own = await self._chunk(source, indices[at]), rows // step == at
            joined[own] = whole[rows[own] % step, marker_spans.columns_of(markers)]
            await threads.run(effort, partial(self._put_on_disk, source, indices[at], whole, again=True))
            self._bands.discard((source.cohort.digest, *indices))  # the file may have another name now
        return self._drill.read(joined)

    async def load_band(
        self, source: Input, indices: Sequence[int], effort: Effort, threads: Threads
    ) -> Packed:
        """These chunks end to end, each just compared with its hash. They are then ready for `load_span`.

        A worker's threads wait for the interpreter after each call that releases it. So this makes few calls,
        and tasks that want one band at the same time share it.
        """
        cohort, key = source.cohort, (source.cohort.digest, *indices)
        step, width = chunks.chunk_rows(cohort.markers), chunks.row_bytes(cohort.markers)
        heights = [(source.digests[index], min(step, cohort.samples - index * step)) for index in indices]

        def read() -> tuple[Packed, list[int]]:
            files, unread = marker_spans.Files(self._disk, heights, width), []
            joined = files.read(range(cohort.markers), np.arange(files.height))
            checksums = marker_spans.checksums_of(joined)  # first, so that the hashes vouch for them too
            is_miscounted = not cohort.missing and _uncalled(joined) > len(joined) * (-cohort.markers % 4)
            for at, (digest, _) in enumerate(heights):
                rows = slice(at * step, (at + 1) * step)
                if is_miscounted or chunks.digest(joined[rows].ravel().data) != digest:
                    unread.append(at)
                else:
                    self._note(digest, width, checksums[rows])
            return joined, unread

        def fill(joined: Packed, places: list[int], found: list[Packed]) -> None:
            for at, whole in zip(places, found, strict=True):
                joined[rows := slice(at * step, (at + 1) * step)] = whole
                self._put_on_disk(source, indices[at], joined[rows])

        async with self._joining[indices[0] // len(indices) % len(self._joining)]:
            if (joined := self._joined.get(key)) is None:
                joined, unread = await threads.run(effort, read)
                if unread:  # they are only in memory, compressed, evicted or rotten
                    found = await asyncio.gather(*(self._chunk(source, indices[at]) for at in unread))
                    await threads.run(effort, partial(fill, joined, unread, found))
                self._joined[key] = joined
        return self._drill.read(joined)

    async def _band(self, source: Input, indices: Sequence[int]) -> marker_spans.Band:
        if band := self._bands.get(key := (source.cohort.digest, *indices)):
            return band
        known, width = {}, chunks.row_bytes(source.cohort.markers)
        for index in random.sample(indices, len(indices)):  # tasks that start together share the work
            async with self._noting[index % len(self._noting)]:
                if (checksums := self._checksums.get((source.digests[index], width))) is None:
                    whole = await self._chunk(source, index)
                    checksums = await asyncio.to_thread(self._put_on_disk, source, index, whole)
            known[index] = source.digests[index], checksums
        band = marker_spans.Band(self._disk, [known[index] for index in indices], width)
        self._bands.put(key, band, band.size)
        return band

    def _put_on_disk(
        self, source: Input, index: int, whole: Packed, *, again: bool = False
    ) -> marker_spans.Checksums:
        checksums, digest = marker_spans.checksums_of(whole), source.digests[index]
        self.verify(source, {index: whole})
        if again or not self._disk.has(self._disk.name_of(digest, whole.size)):
            self._disk.write(digest, whole.ravel().data)
        self._note(digest, whole.shape[1], checksums)
        return checksums

    def _note(self, digest: str, width: int, checksums: marker_spans.Checksums) -> None:
        """Remembers a chunk's checksums.

        From now on the chunk is read from the disk, so it need not take up memory.
        """
        self._checksums.put((digest, width), checksums, checksums.nbytes + 500)
        if self._disk.holds(digest) or self._disk.holds(stored_name(digest)):
            self.memory.discard(digest)

    async def whole(self, source: Input, digest: str) -> Bytes:
        """An object that is stored with a cohort and is not one of its chunks. Every worker will want it."""
        return await self._get(source.cohort.id, digest, Routes(self.homes, self._name, 1))

    def verify(self, source: Input, loaded: dict[int, Packed]) -> None:
        """Raises unless these chunks still match their hashes and the cohort's count of missing calls.

        A check must trust neither this worker's memory nor whoever confirmed the cohort. This worker may have
        made a reply from these very bytes, and had they rotted, the reply and the check would agree.
        """
        if self._drill.misreads:  # it stands for a fault that no hash of the input can show
            return
        cohort = source.cohort
        for index, packed in loaded.items():
            digest, data = source.digests[index], packed.ravel().data
            known, checksum = self.memory.get(digest) or Remembered(data), xxh3_64_intdigest(data)
            found = known.verified
            if found is None or found.checksum != checksum:
                found = Verified(checksum, _uncalled(packed))
                if chunks.digest(data) != digest:  # last, so that it also vouches for those two figures
                    self.memory.discard(digest)
                    raise Unavailable(f"a chunk of cohort {cohort.id} has rotted in a worker's memory")
                known.verified = found
            if not cohort.missing and found.uncalled > len(packed) * (-cohort.markers % 4):
                raise KinmulError(
                    f"cohort {cohort.id} has missing calls that went uncounted; upload it again"
                )

    def expire(self, age_s: float) -> None:
        """Nobody tells a worker that a cohort was deleted, so it keeps none that is not in use."""
        self.memory.expire(age_s)
        self._disk.expire(age_s)
        for kept in self._checksums, self._bands, self._indexes:
            kept.expire(age_s)

    def forget(self, digests: Iterable[str]) -> None:
        for digest in digests:
            self.memory.discard(digest)
            self._disk.forget(digest)

    async def keep(self, digest: str, packed: Bytes) -> None:
        """For this worker's own use."""
        await self.memory.keep(digest, packed)

    async def adopt(self, cohort: str, digest: str, stored: Bytes, chunk_count: int) -> None:
        """Keeps a new chunk for the pool. Its other homes fetch it from here, and nobody waits for them."""
        await asyncio.to_thread(self._disk.write, stored_name(digest), stored)
        self._offers.add(offers := asyncio.create_task(self._offer(cohort, digest, chunk_count)))
        offers.add_done_callback(self._offers.discard)

    async def _offer(self, cohort: str, digest: str, chunk_count: int) -> None:
        """Tells a new chunk's other homes to fetch it.

        It tries several times, since a home may be stalled, or so new that this worker has not heard of it.
        """
        told: set[Address] = set()
        pool, homes = None, Route()
        for pause_s in OFFER_PAUSES_S:
            await asyncio.sleep(pause_s)
            if pool is not self.homes:
                pool = self.homes
                homes = pool.of(digest, pool.count(chunk_count))
            untold = [home for home in homes if home.name != self._name and home not in told]
            heard = await asyncio.gather(*(self._peers.offer(home, cohort, digest) for home in untold))
            told.update(itertools.compress(untold, heard))

    async def answer(self, cohort: str, digest: str, wait_s: float) -> Bytes | None:
        """A chunk for another worker, as it is stored, or None while it is on its way here."""
        if self.has(digest) and (stored := await asyncio.to_thread(self._read_stored, digest)):
            return stored
        self._fetch(cohort, digest, self.homes.above(self._name, digest), use=False, serve=True)
        arrival = self._arriving[digest]
        await asyncio.wait([arrival], timeout=wait_s)
        return arrival.result().stored if arrival.done() else None

    async def answer_along(self, digests: list[str]) -> tuple[list[int], Bytes]:
        """Returns the sizes of further chunks for another worker, and those chunks end to end.

        A chunk is left out, with a size of zero, if it is not on this disk or would take too much memory.
        """
        sizes, room = dict[str, int](), self._along_bytes if len(self._leaving) < TRANSFERS else 0
        for name in map(stored_name, digests):
            size = self._disk.size_of(name)
            sizes[name] = size if sum(sizes.values()) + size <= room else 0
        if not (found := {name: size for name, size in sizes.items() if size}):
            return [], b""
        self._leaving.add(place := object())
        try:
            joined = await asyncio.to_thread(self._disk.read_joined, found)
        except BaseException:
            self._leaving.remove(place)
            raise
        weakref.finalize(joined, self._leaving.remove, place)
        return list(sizes.values()), joined.data

    async def peek(self, cohort: str, digest: str, chunk_count: int) -> Bytes:
        """A new chunk's genotypes. They are kept only if this worker is one of its homes."""
        stored = await asyncio.to_thread(self._disk.read_unchecked, stored_name(digest))
        if stored and (chunk := await asyncio.to_thread(chunks.expand, stored, digest)):
            return chunk.packed
        routes = Routes(self.homes, self._name, chunk_count)
        if not (routes.is_home(digest) or digest in self._arriving):
            return (await self._fetcher.fetch(cohort, digest, routes.to(digest))).packed
        return await self._fetched(cohort, digest, routes.to(digest), use=False, serve=True)

    async def _chunk(self, source: Input, index: int, data: Bytes | None = None) -> Packed:
        if source.made_from:
            data = data or await self._make(source, index, *source.made_from)
        data = data or await self._get(
            source.cohort.stored_under(index), source.digests[index], source.routes
        )
        return np.frombuffer(data, np.uint8).reshape(-1, chunks.row_bytes(source.cohort.markers))

    async def _make(self, view: Input, index: int, parent: Input, recipe: Recipe) -> Bytes:
        """A chunk of a view. It is kept only in memory, since making it takes no longer than reading it."""
        digest, parts = view.digests[index], list[Packed]()

        def take(number: int, whole: Packed, places: Numbers) -> None:
            self.verify(parent, {number: whole})
            parts.append(recipe.take(whole if len(places) == len(whole) else whole[places]))

        def join() -> Bytes:
            if chunks.digest(made := b"".join(part.data for part in parts)) != digest:
                raise KinmulError(
                    f"view {view.cohort.id} does not follow from its parent; delete it, and filter again"
                )
            self.memory.remember(digest, made)
            return made

        async with self._making[int(digest[:4], 16) % len(self._making)]:
            if data := await self._local(digest):
                return data
            for number, places in recipe.parts_of(index).items():
                await asyncio.to_thread(take, number, await self._chunk(parent, number), places)
            return await asyncio.to_thread(join)

    def has(self, digest: str) -> bool:
        return bool(self.memory.get(digest)) or self._disk.has(digest, stored_name(digest))

    def _lacks(self, digest: str) -> bool:
        return not (digest in self._arriving or self.has(digest))

    def _read(self, digest: str) -> Bytes | None:
        """From a thread. Tasks that start together want the same chunks, and only one of them reads each."""
        with self._reading[int(digest[:4], 16) % len(self._reading)]:
            data = self._recall(digest)
            if data is None and (data := self._disk.read(digest)):
                self.memory.remember(digest, data)
            return data

    def _read_stored(self, digest: str) -> Bytes | None:
        stored: Bytes | None = self._disk.read_unchecked(stored_name(digest))
        if not stored and (packed := self._disk.read(digest) or self._recall(digest)):
            stored = chunks.compress(packed, least_saving=chunks.WORTHWHILE_SAVING)
            if stored is not packed:
                self._disk.write(stored_name(digest), stored)
        return stored

    def _recall(self, digest: str) -> Bytes | None:
        known = self.memory.get(digest)
        return known.data if known else None

    async def _get(self, cohort: str, digest: str, routes: Routes) -> Bytes:
        return await self._local(digest) or await self._for_use(cohort, digest, routes)

    async def _local(self, digest: str) -> Bytes | None:
        """A chunk from memory or from this machine's disk."""
        if (data := self._recall(digest)) or not self.has(digest):
            return data
        return await asyncio.to_thread(self._read, digest)

    async def _for_use(self, cohort: str, digest: str, routes: Routes) -> Bytes:
        return await self._fetched(cohort, digest, routes.to(digest), use=True, serve=routes.is_home(digest))

    async def _fetched(self, cohort: str, digest: str, route: Route, *, use: bool, serve: bool) -> Bytes:
        """It may be on its way for another cohort, whose loss says nothing about this one's copy."""
        while True:
            self._fetch(cohort, digest, route, use=use, serve=serve)
            arrival = self._arriving[digest]
            try:
                # Shielded, since other tasks and other workers may be waiting for the same chunk.
                return (await asyncio.shield(arrival)).packed
            except Corrupt:
                if arrival.get_name() == cohort:
                    raise
            await asyncio.sleep(0)  # so that the failed fetch is forgotten

    def _fetch(
        self,
        cohort: str,
        digest: str,
        route: Route,
        *,
        use: bool,
        serve: bool,
        transfer: Transfer | None = None,
        along: Along | None = None,
    ) -> None:
        """Starts to fetch a chunk unless it is on its way, and keeps it in the forms that are wanted."""

        async def obtain() -> Chunk:
            chunk = await self._fetcher.fetch(cohort, digest, route, transfer, along)
            if serve:
                await asyncio.to_thread(self._disk.write, stored_name(digest), chunk.stored)
            is_written = serve and chunk.stored is chunk.packed  # one file serves both purposes
            if digest in self._for_disk and not is_written:
                await asyncio.to_thread(self._disk.write, digest, chunk.packed)
            if digest in self._for_disk and self._disk.holds(self._disk.name_of(digest, len(chunk.packed))):
                return chunk
            if digest in self._wanted and is_written:
                await asyncio.to_thread(self.memory.remember, digest, chunk.packed)
            elif digest in self._wanted:
                await self.keep(digest, chunk.packed)
            return chunk

        if use:
            self._wanted.add(digest)
        if digest not in self._arriving:
            self._arriving[digest] = asyncio.create_task(obtain(), name=cohort)
            self._arriving[digest].add_done_callback(lambda _: self._arrived(digest))

    def _arrived(self, digest: str) -> None:
        self._wanted.discard(digest)
        self._for_disk.discard(digest)
        with contextlib.suppress(KinmulError, asyncio.CancelledError):  # whoever still waits hears of it
            self._arriving.pop(digest).result()


def _uncalled(packed: Packed) -> int:
    """Counts the missing calls, with the codes that fill up the rows."""
    return int(count_codes(packed.reshape(1, -1))[0, 3])
