"""Has the workers copy their tiles to the store, records it, and tells them what they need no longer keep.

One coordinator archives each table, under a lease. Every step is safe to repeat, so the lease only spares
work, and needs no fence.
"""

import asyncio
import contextlib
import itertools
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import msgspec

from kinmul.config import Config
from kinmul.coordinator import second_racks
from kinmul.coordinator.results.backlog import LONGEST_REST_S, RELAY, Backlog, Call, Entry
from kinmul.coordinator.results.late_reads import LateReads
from kinmul.coordinator.results.losses import Losses
from kinmul.coordinator.results.pacing import Pace
from kinmul.engine.client import Engine
from kinmul.errors import Corrupt, KinmulError, Unavailable
from kinmul.gateway import packing
from kinmul.integrity import bucket, marks
from kinmul.ledger import Ledger
from kinmul.ledger.records.archive import TILES_AT_ONCE, UnarchivedTile
from kinmul.ledger.records.limits import backlog_limit
from kinmul.ledger.records.segments import StoredSegment
from kinmul.loops import keep_doing
from kinmul.pool.sessions import Pool
from kinmul.protocol.tiles import Copied, Copy, Release
from kinmul.store import keys
from kinmul.store.client import Store

log = logging.getLogger(__name__)

BUSY_S, IDLE_S = 0.1, 1.0  # between looks at the ledger's backlog
# Unless somebody waits for it, it rests so long for each table in hand however often it is woken. A stream of
# small tables then shares its calls to the ledger, the store's mark and the workers.
GATHER_S, LONGEST_GATHER_S = 0.02, 0.25
UPLOADS_EVERY_S = 0.25  # between looks for uploads, to which it gives way
PLAN_EVERY_S = 0.1
RECORDED_AT_ONCE = 4096
RELEASE_EVERY_S = SPREAD_EVERY_S = 1.0
PACK_AFTER_S = 2.0  # for which a small segment of a running job waits for others
STUCK_S = 5.0
MARK_S = 20.0  # for which a store that has just gone away may hold up the rest of the archiver's work
RESTART_S = 2.0  # a store that was not heard from for longer may have changed its disk
REREADS_AT_ONCE = 4  # a tile can be tens of megabytes
STREAMS_PER_STORE_NODE = 5  # more hardly speed the archive, and a reader waits in the same queue
FEWEST_STREAMS, EXTERNAL_STREAMS = 16, 128

_decode_answer = msgspec.msgpack.Decoder(Copied).decode


def streams_for(config: Config) -> int:
    bundled = max(FEWEST_STREAMS, STREAMS_PER_STORE_NODE * len(config.nodes_of("store")))
    return config.policy.archive_streams or (EXTERNAL_STREAMS if config.external.store_urls else bundled)


def resting_bytes(config: Config, live_workers: int) -> int:
    """Returns how many bytes may rest unarchived on each holder.

    All archivers together leave the backlog at half the size at which new jobs wait.
    """
    share = backlog_limit(config, live_workers) // max(1, live_workers)  # each segment has two holders
    return min(share, config.worker.tile_bytes // 4) // max(1, len(config.nodes_of("coordinator")))


class Archiver:
    def __init__(
        self,
        config: Config,
        ledger: Ledger,
        store: Store,
        pool: Pool,
        engine: Engine,
        gateway: packing.OwnGateway,
        reopened: Callable[[], None],
        name: str = "",
    ) -> None:
        self._ledger, self._pool, self._engine, self._reopened = ledger, pool, engine, reopened
        self._config, self._store, self._gateway = config, store, gateway
        self._name = name  # of its coordinator
        self._needs_store = config.policy.wait_for_archive  # for a job to be done
        self._hurried: set[str] = set()  # until the ledger knows
        self._read: set[str] = set()  # jobs, likewise
        self._got_on_at = time.monotonic()  # when it last had nothing to do, or recorded something
        self._bucket_owner: str | None = None  # the ledger that was last found to belong with the bucket
        self._backlog = Backlog(streams_for(config))
        self._after: dict[str, int] = {}  # by table, the last tile that was read from the ledger
        self._marking: asyncio.Task[list[Entry]] | None = None
        self._unmarked_since = time.monotonic()  # every tile that awaits its mark was stored later
        self._lost: list[Entry] = []
        self._losses, self._pace, self._late_reads = Losses(), Pace(), LateReads(ledger)
        self._rereading = asyncio.Semaphore(REREADS_AT_ONCE)
        self._refusals: dict[str, str] = {}  # by table, until the ledger knows
        self._tasks: set[asyncio.Task[None]] = set()
        self._woken = asyncio.Event()
        self._running = False

    async def run(self) -> None:
        """Call it once the pool is known, since a holder that is not in it counts as gone."""
        self._running = True
        steps = self._follow_ledger, self._keep_planning, self._look_for_uploads, self._release, self._spread
        await asyncio.gather(*map(keep_doing, (*steps, self._pass_late_holders)))

    def wake(self) -> None:
        self._woken.set()

    def hurry(self, table_ids: Iterable[str]) -> None:
        """Puts these tables before the others for the next few seconds."""
        self._hurried.update(table_ids)
        self.wake()

    def note_reader(self, job_id: str) -> None:
        """This job's result is being downloaded, so its archiving may rest for the next few seconds."""
        self._read.add(job_id)

    async def _follow_ledger(self) -> None:
        """Reads after it has written, so that it does not read back a tile that it has just archived."""
        self._woken.clear()
        await self._record()
        await self._read_backlog()
        self._plan()
        busy = self._backlog.tables or any(session.tenants for session in self._pool.sessions.values())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(BUSY_S if busy else IDLE_S):
                await self._woken.wait()
        if not (self._hurried or self._backlog.is_hurried):
            await asyncio.sleep(min(LONGEST_GATHER_S, GATHER_S * (len(self._backlog.tables) - 1)))

    async def _keep_planning(self) -> None:
        """Hedging and copying go on while the ledger is slow or away."""
        await asyncio.sleep(PLAN_EVERY_S)
        self._plan()

    async def _read_backlog(self) -> None:
        tables = self._backlog.tables
        enough = TILES_AT_ONCE // max(1, len(tables))
        skip = {name for name, table in tables.items() if sum(not e.stuck for e in table.values()) > enough}
        hurried, self._hurried = self._hurried, set()
        read, self._read = self._read, set()
        behind = await self._ledger.archive.backlog(
            self._after, skip, archiver=self._name, able=self._is_able(), hurried=hurried, read=read
        )
        now = time.monotonic()
        self._after = {
            each.id: self._after[each.id] for each in behind if each.id in skip & self._after.keys()
        }
        for table in behind:
            pack_at = now + PACK_AFTER_S * table.growing if table.sparse else None
            for tile in table.tiles:
                self._backlog.add(tile, pack_at, rests_until=now + LONGEST_REST_S)
            self._backlog.want([tile for tile in table.tiles if tile.wanted], now)
            if table.more:
                self._after[table.id] = table.tiles[-1].tile
        self._backlog.hurry((table.id for table in behind if table.awaited), now)
        self._backlog.may_rest = {table.id for table in behind if table.may_rest}
        self._backlog.resting_bytes = resting_bytes(self._config, self._pool.live_count)
        self._backlog.keep_only({table.id for table in behind}, now)

    async def _look_for_uploads(self) -> None:
        """By itself, since the rest waits for marks, and those are slowest just when uploads are."""
        await asyncio.sleep(UPLOADS_EVERY_S if self._backlog.tables else 2 * UPLOADS_EVERY_S)
        self._backlog.yielding = await self._ledger.archive.is_anyone_uploading()

    async def _pass_late_holders(self) -> None:
        """Has segments computed again whose readers wait.

        It runs by itself and for all tables, since a reader must wait neither for the store nor for a lease.
        """
        busy = self._backlog.tables or any(session.holdings for session in self._pool.sessions.values())
        await asyncio.sleep(BUSY_S if busy else IDLE_S / 2)
        if await self._late_reads.compute_again(self._pool):
            self._reopened()

    async def _spread(self) -> None:
        await asyncio.sleep(SPREAD_EVERY_S)
        if not (self._needs_store or self._is_able()):
            await second_racks.spread(self._ledger.archive, self._pool)

    def _is_able(self) -> bool:
        """An archiver that gets nowhere may be the one that is cut off. It then lets others try too."""
        if not self._backlog.tables or self._backlog.only_rests:
            self._got_on_at = time.monotonic()
        return self._pool.live_count > 0 and time.monotonic() - self._got_on_at < STUCK_S

    def _located(self, tile: UnarchivedTile) -> StoredSegment:
        sessions = [
            each for name in tile.holders if (each := self._pool.sessions.get(name)) and each.answering
        ]
        holders = {each.member.name: f"{each.member.host}:{each.member.port}" for each in sessions}
        described = tile.table_id, tile.tile, tile.digest, tile.size_bytes
        return StoredSegment(*described, good=True, unarchived_epoch=tile.epoch, holders=holders)

    def _plan(self) -> None:
        if not (self._running and self._backlog.tables):
            self._backlog.see_pool(set(), set(), 0)  # or an old silence would be taken to have lasted since
            return
        now, sessions = time.monotonic(), self._pool.sessions
        self._backlog.see_pool(set(sessions), {name for name in sessions if sessions[name].answering}, now)
        self._lost = self._backlog.plan(now)
        self._start_calls()

    def _start_calls(self) -> None:
        self._backlog.share = self._pace.share
        for call in self._backlog.start(time.monotonic()):
            self._tasks.add(task := asyncio.create_task(self._call(call)))
            task.add_done_callback(self._tasks.discard)

    async def _call(self, call: Call) -> None:
        tiles = [entry.tile for entry in call.entries]
        request = msgspec.msgpack.encode(
            Copy(tuple((t.table_id, t.digest, t.epoch) for t in tiles), call.awaited)
        )
        try:
            if any(tile.ledger != self._bucket_owner for tile in tiles):
                self._bucket_owner = (await bucket.require_own(self._ledger, self._store)).name
            if call.holder == RELAY:
                answer = await self._gateway.archive(
                    packing.Request(list(map(self._located, tiles)), call.packed)
                )
            else:
                actor = self._pool.sessions[call.holder].member.actor
                answer = _decode_answer(await self._engine.call(actor, "archive", request))
                await self._require_here([tiles[position] for position in answer.stored])
        except Exception as error:  # of any kind, or the call would keep its stream for ever
            if not isinstance(error, KeyError | KinmulError | msgspec.DecodeError):
                log.exception("a call to archive tiles failed")
            answer = Copied(unavailable=repr(error))
        if answer.no_room:
            self._refusals[tiles[len(answer.stored) + len(answer.lacking)].table_id] = answer.no_room
        elif answer.unavailable:
            log.info("%s could not archive tiles: %s", call.holder, answer.unavailable)
        elif len(answer.stored) + len(answer.lacking) < len(tiles):
            self._pace.slow_down()  # the worker has run out of time, and its write goes on without a stream
        self._backlog.ended(call, answer, time.monotonic())
        self._start_calls()
        if not self._tasks - {asyncio.current_task()}:
            self.wake()

    async def _require_here(self, tiles: list[UnarchivedTile]) -> None:
        """A worker that was not restarted after a restore still writes to the former store.

        Its first tile shows where it writes. One that was computed again may lie here as a rotten copy.
        """
        if not all(await self._are_here([*tiles[:1], *(tile for tile in tiles if tile.again)])):
            raise Unavailable(
                "what it stored is not in this store; unless it was deleted, restart that worker"
            )

    async def _are_here(self, tiles: Sequence[UnarchivedTile]) -> list[bool]:
        """Those of one pack take one look."""
        objects = [(tile.table_id, tile.pack or tile.digest, tile.again) for tile in tiles]
        samples = dict(zip(objects, tiles, strict=True))
        here = dict(zip(samples, await asyncio.gather(*map(self._is_here, samples.values())), strict=True))
        return [here[each] for each in objects]

    async def _is_here(self, tile: UnarchivedTile) -> bool:
        key = keys.table_tile(tile.table_id, digest := tile.pack or tile.digest)
        if not tile.again:
            return await self._store.has(key)
        try:
            async with self._rereading:
                await self._store.get_checked(key, digest)
        except Corrupt:
            return False
        return True

    async def _record(self) -> None:
        marked = await self._marked()
        for start in range(0, len(marked), RECORDED_AT_ONCE):
            stored = marked[start : start + RECORDED_AT_ONCE]
            recorded = await self._ledger.archive.archived([entry.tile for entry in stored])
            self._backlog.forget(stored)
            self._got_on_at = time.monotonic()
            self._release_tiles(recorded)
        while self._refusals:
            await self._ledger.archive.refused(*self._refusals.popitem())
        lost: dict[str, list[Entry]] = defaultdict(list)
        for entry in self._lost:
            lost[entry.tile.table_id].append(entry)
        counts = {table_id: len(entries) for table_id, entries in lost.items()}
        for table_id in self._losses.due(counts, time.monotonic()):
            await self._reopen(table_id, lost[table_id])

    async def _marked(self) -> list[Entry]:
        """The tiles that the store has confirmed before a mark. A slow mark goes on by itself."""
        if not self._marking:
            tables = self._backlog.tables.values()
            if not (stored := [entry for table in tables for entry in table.values() if entry.stored]):
                self._unmarked_since = time.monotonic()
                return []
            self._marking = asyncio.create_task(self._mark(stored, time.monotonic()))
            await asyncio.wait([self._marking], timeout=MARK_S)
        if (marking := self._marking).done():
            self._marking = None
            with contextlib.suppress(Unavailable):  # the rest of the work needs no store
                return marking.result()
        return []

    async def _mark(self, stored: list[Entry], listed_at: float) -> list[Entry]:
        """Those that may have gone to another disk are copied again."""
        try:
            await marks.mark(self._ledger.marks, self._store)
        except marks.Mismatch:
            self._backlog.forget(stored)
            raise
        self._pace.marked(time.monotonic() - listed_at, is_held_back=self._backlog.is_held_back)
        if time.monotonic() - self._unmarked_since > RESTART_S:
            held = await self._are_here([entry.tile for entry in stored])
            self._backlog.forget(entry for entry, is_held in zip(stored, held, strict=True) if not is_held)
            stored = list(itertools.compress(stored, held))
        self._unmarked_since = listed_at
        return stored

    async def _reopen(self, table_id: str, entries: list[Entry]) -> None:
        log.warning(
            "%d tiles have no holder left, and are computed again", len(entries), extra={"job": table_id}
        )
        await self._ledger.tables.reopen_unarchived(table_id, [entry.tile for entry in entries])
        for entry in entries:
            entry.reported_lost = True
        self._reopened()

    def _release_tiles(self, tiles: list[UnarchivedTile]) -> None:
        """A silent holder is told when it is back, since the job may need that room to end."""
        digests: dict[tuple[str, str, int], list[str]] = defaultdict(list)
        for tile in tiles:
            for name in tile.holders:
                digests[name, tile.table_id, tile.epoch].append(tile.digest)
        for (name, table_id, epoch), own in digests.items():
            if session := self._pool.sessions.get(name):
                session.releases.append(Release(table_id, tuple(own), epoch=epoch))

    async def _release(self) -> None:
        """Clears away all else: tiles that were not accepted, that are deleted, or whose holder was away."""
        await asyncio.sleep(RELEASE_EVERY_S)
        held = [(each, holding) for each in self._pool.sessions.values() for holding in each.holdings]
        if not held:
            return
        needed = await self._ledger.archive.needed(tables := {holding.job for _, holding in held})
        self._backlog.drop(tables - needed)  # `_follow_ledger` may be waiting for a slow mark
        self._lost = [entry for entry in self._lost if entry.tile.table_id in self._backlog.tables]
        for session, holding in held:
            release = Release(holding.job, up_to=holding.newest)
            is_cramped = session.lacks_room and session.answering
            must_give_up_tiles = is_cramped or session.leaving or session.member.draining
            if holding.job not in needed and release not in session.releases:
                session.releases.append(release)
            elif holding.job in needed and must_give_up_tiles:
                self._hurried.add(holding.job)
