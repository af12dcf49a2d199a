"""The background tasks that every coordinator runs.

Each function does one round, and returns the seconds to rest before the next.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict

from kinmul.coordinator.service import Service
from kinmul.errors import KinmulError, Unavailable
from kinmul.integrity import bucket, deletions, witness
from kinmul.ledger import Ledger
from kinmul.ledger.records.segments import StoredSegment
from kinmul.ledger.replicas import durability as ledger_durability
from kinmul.ledger.schema import NoTables
from kinmul.protocol import models
from kinmul.store import durability as store_durability
from kinmul.store.client import GivenUp, Store
from kinmul.store.keys import prefix_of, table_tile

ANNOUNCE_EVERY_S = 1.0
COLLECT_EVERY_S = 5.0
PREFIXES_PER_PASS = 100
PREFIXES_AT_ONCE = 4
KEYS_PER_PAGE = 1000  # the most that S3 returns at once
PAGE_REST_S = 0.1
ORPHAN_SCAN_SHARE = 1 / 4  # of `policy.erase_within_s`; the store needs the rest to clear its disks
CLAIM_EVERY_S = 3600.0
LISTING_S = 3.0  # of a table, and as long for reading it, while a reader waits for its verdict

log = logging.getLogger(__name__)


async def relay_endings(service: Service) -> float:
    async for job_id, state in service.ledger.jobs.endings(service.runner.endings.announce_all):
        service.runner.endings.announce(job_id)
        service.forecasts.ended(job_id)
        if state != "archived":
            service.metrics.endings.labels(state).inc()
        if state == "done":
            service.runner.archiver.wake()
        if state == "cancelled":
            service.runner.wake()
    return 0.5


async def learn_from_jobs(service: Service) -> float:
    await service.forecasts.learn(service.ledger.jobs)
    return 0


async def compare(service: Service) -> float:
    try:
        try:
            await service.witness.round()
        except NoTables:  # it is a new one, or as old as an earlier version
            await service.ledger.migrate()
    except Unavailable as error:
        log.warning("the ledger and the store cannot be compared: %s", error)
        return 0.2
    await service.witness.rest()
    return 0


async def watch(service: Service) -> float:
    await service.witness.watch()
    return witness.COMPARE_EVERY_S


async def hear_witnesses(service: Service) -> float:
    await service.witness.listen()
    return 0.5


async def report_to_witnesses(service: Service) -> float:
    with contextlib.suppress(Unavailable):  # whoever asked then waits for the store
        await service.witness.report()
    return 0


async def claim_bucket(service: Service) -> float:
    """Earlier versions left no marker, and a ledger of theirs may never sign another upload."""
    if (await service.ledger.identity()).has_data:
        await bucket.claim(service.ledger, service.store)
    return CLAIM_EVERY_S


async def announce_gateway(service: Service) -> float:
    await service.gateways.refresh()
    return ANNOUNCE_EVERY_S


async def collect(service: Service) -> float:
    await service.ledger.garbage.collect()
    scanned, emptied = await empty_prefixes(service.ledger, service.store)
    service.metrics.collected.inc(emptied)
    return COLLECT_EVERY_S if scanned < PREFIXES_PER_PASS else 1


async def empty_prefixes(ledger: Ledger, store: Store) -> tuple[int, int]:
    """Deletes what lies under the tombstones that are due. Counts them, and those that held anything.

    It never lists the whole bucket. A prefix that it fails on is due again when its lease has run out.
    """
    permit = bucket.Permit(ledger, store, (await ledger.identity()).name)
    if not (taken := await ledger.garbage.take_due(PREFIXES_PER_PASS)):
        return 0, 0
    await permit()
    restarts = await ledger.garbage.restarts_among(taken)
    due = iter(taken)
    found: dict[str, bool] = {}

    async def scan() -> None:
        try:
            for prefix in due:
                if held := bool(await store.keys(f"{prefix}/")):
                    await deletions.delete(store, prefix, permit, goes_on=restarts.get(prefix))
                found[prefix] = held
        except KinmulError as error:
            log.warning("deleting from the store is put off: %s", error)

    await asyncio.gather(*(scan() for _ in range(PREFIXES_AT_ONCE)))
    if found:
        await ledger.garbage.scanned(list(found))
    return len(found), sum(found.values())


class OrphanScan:
    """Lists the bucket for late writes under tombstones that are too old to be scanned soon.

    That takes a request for a thousand objects. Scanning every tombstone as often would take one for each.
    """

    def __init__(self, keys_per_page: int = KEYS_PER_PAGE) -> None:
        self._keys_per_page = keys_per_page
        self._after = ""  # a round that fails goes on from here

    async def scan_for_orphans(self, service: Service) -> float:
        if await self.sweep_page(service.ledger, service.store):
            return PAGE_REST_S
        return max(COLLECT_EVERY_S, ORPHAN_SCAN_SHARE * service.config.policy.erase_within_s)

    async def sweep_page(self, ledger: Ledger, store: Store) -> bool:
        """Whether the round has another page."""
        permit = bucket.Permit(ledger, store, (await ledger.identity()).name)
        found = await store.page("", self._after, self._keys_per_page)
        for prefix in await ledger.garbage.emptied_among(list(set(map(prefix_of, found)))):
            await permit()
            log.info("deleting what was written to %s after its deletion", prefix)
            await store.delete_prefix(f"{prefix}/", permit)
        self._after = found[-1] if len(found) == self._keys_per_page else ""
        return bool(self._after)


async def inspect(service: Service) -> float:
    """Asks whether the ledger and the store are really durable: at start-up, and as nodes come and go."""
    checks = (ledger_durability.problems, store_durability.problems)
    answers = await asyncio.gather(*(asyncio.to_thread(check, service.config) for check in checks))
    found = [problem for problems in answers for problem in problems]
    for problem in found:
        if problem not in service.warnings:
            log.warning("durability: %s", problem)
    if service.warnings and not found:
        log.info("durability: the earlier warnings no longer hold")
    service.warnings[:] = found
    return 15 if found else 300


async def examine(
    service: Service, placed: StoredSegment, tile: int, *, for_reader: bool = True
) -> models.Verdict:
    """Reads the segment that has this tile, and has it recomputed if no copy is sound.

    A reader is about to read the whole table again, so for her the other segments are then examined too.
    """
    if not placed.size_bytes:
        verdict = models.Verdict(outcome="intact", message=f"tile {tile} is empty")
    elif placed.good and not placed.is_archived:
        verdict = models.Verdict(outcome="intact", message=f"tile {tile} is not archived yet")
    elif placed.good and await _is_intact(service, placed):
        verdict = models.Verdict(outcome="intact", message=f"the store has a sound copy of tile {tile}")
    elif lost := await _reopen(service, placed):
        verdict = models.Verdict(outcome="lost", message=lost)
    else:
        if placed.good:
            with contextlib.suppress(KinmulError, TimeoutError):  # else each is found when it is read
                await _reopen_the_unlisted(service, placed.table_id)
        if placed.good and for_reader:
            with contextlib.suppress(KinmulError):
                await _reopen_the_rotten(service, placed.table_id)
        service.runner.wake()
        message = f"tile {tile} is being recomputed"
        if await service.ledger.tables.is_repaired_from_damage(placed.table_id):
            message += (
                ", but from a cohort that is damaged too; if that fails, upload the same genotypes again"
            )
        verdict = models.Verdict(outcome="repairing", message=message)
    if verdict.outcome != "intact":
        log.warning("the store lost a tile: %s", verdict.message, extra={"job": placed.table_id})
    service.metrics.chunk_checks.labels(verdict.outcome).inc()
    return verdict


async def _reopen_the_unlisted(service: Service, table_id: str) -> None:
    """A store that lacks one tile may lack the whole table, and a reader reports only the few in flight.

    A listing proves no loss. But the repair has pinned the cohorts, so a mistake costs only work.
    """
    segments = await service.ledger.tables.segments(table_id)  # first, so that all were stored before
    archived = [each for each in segments if each.good and each.is_archived]
    async with asyncio.timeout(LISTING_S):
        prefixes = {table_tile(each.place[0], "") for each in archived}
        held = {key for prefix in prefixes for key in await service.store.keys(prefix)}
        if unlisted := [each.tile for each in archived if table_tile(*each.place) not in held]:
            await bucket.require_own(service.ledger, service.store)  # an old disk may have given the listing
    if unlisted:
        await service.ledger.tables.reopen_archived(table_id, unlisted)


async def _reopen_the_rotten(service: Service, table_id: str) -> None:
    """Reads as many of the table's objects as a reader can wait for, and leaves the rest to the scrub."""
    unread = defaultdict[tuple[str, str], list[StoredSegment]](list)
    for each in await service.ledger.tables.segments(table_id):
        if each.good and each.is_archived:
            unread[each.place].append(each)
    rotten: list[int] = []
    with contextlib.suppress(KinmulError, TimeoutError):
        async with asyncio.timeout(LISTING_S):
            for place, segments in list(unread.items()):
                if not await service.examiner.is_intact(segments[0]):
                    rotten += (each.tile for each in segments)
                del unread[place]
    if rotten:
        await bucket.require_own(service.ledger, service.store)
        await service.ledger.tables.reopen_archived(table_id, rotten)
    if left := [each.tile for segments in unread.values() for each in segments]:
        await service.ledger.scrubbing.suspect_tiles(table_id, left)


async def _is_intact(service: Service, placed: StoredSegment) -> bool:
    """A tile that is only out of reach may be computed again, but is never recorded as lost."""
    try:
        if await service.examiner.is_intact(placed):
            return True
        await bucket.require_own(service.ledger, service.store)  # the first answer may be an old disk's
        return await service.examiner.is_intact(placed)
    except GivenUp as error:
        if await service.ledger.tables.can_be_repaired(placed.table_id):
            return False
        raise Unavailable(f"{error}; it cannot be recomputed, since its cohort was deleted") from error


async def _reopen(service: Service, placed: StoredSegment) -> str | None:
    if placed.good:  # that another ledger's bucket lacks it says nothing
        await bucket.require_own(service.ledger, service.store)
    return await service.ledger.tables.reopen(placed)
