"""No call to the ledger reads more rows because the history is long. PostgreSQL itself counts the rows."""

import contextlib
import inspect
import itertools
from collections.abc import AsyncIterator
from datetime import timedelta
from typing import Any
from unittest import mock

import msgspec
import psycopg

from kinmul.ledger import Ledger, connect, session
from kinmul.ledger.access.audit import Audit
from kinmul.ledger.access.sharing import Sharing
from kinmul.ledger.access.users import User, Users
from kinmul.ledger.database import PLAN_AFRESH, Database
from kinmul.ledger.records import cohorts, garbage
from kinmul.ledger.records.archive import Archive
from kinmul.ledger.records.erasure import Erasure
from kinmul.ledger.records.figures import Figures
from kinmul.ledger.records.jobs import Jobs
from kinmul.ledger.records.ownership import JobProgress, Ownership
from kinmul.ledger.records.segments import Segments
from kinmul.ledger.records.tables import Tables
from kinmul.ledger.records.upload_chunks import CountedChunk, Upload
from tests.ledger import year_of_jobs
from tests.ledger.desk import TILES, Desk, job_request
from tests.ledger.year_of_jobs import BUSIEST, cohort_id, job_id

# The smallest set that grows with the history is the busiest user's 900 or so cohorts.
JOBS = 50_000
ROWS = 800

_ROWS_READ = """SELECT sum(pg_stat_get_xact_tuples_returned(oid)) FROM pg_class
    WHERE relnamespace = current_schema()::regnamespace AND relkind IN ('r', 'i')"""


class Meter:
    """Rehearses each call on another connection, and keeps the most rows that each method has read."""

    def __init__(self, connection: session.AsyncConnection) -> None:
        self._connection = connection
        self.most: dict[str, int] = {}

    async def _rows_read(self, sql: str, values: Any, planning: str) -> int:
        [before] = await self._connection.call(f"BEGIN; {planning} {_ROWS_READ}")
        await self._connection.call(sql, values)
        [after] = await self._connection.call(_ROWS_READ)
        await self._connection.call("ROLLBACK")
        return int(after["sum"] - before["sum"])

    async def rehearse(self, sql: str, values: Any) -> None:
        """With the plans that a session keeps, and with those that are made afresh behind a pooler."""
        await self._connection.message(sql, values)  # a failure to prepare it would end a transaction
        rows = max([await self._rows_read(sql, values, planning) for planning in ("", PLAN_AFRESH)])
        frame = inspect.currentframe()
        while frame:
            name = frame.f_code.co_qualname
            if name in METHODS:
                self.most[name] = max(self.most.get(name, 0), rows)
            frame = frame.f_back

    def above(self, rows: int) -> dict[str, int]:
        return {name: most for name, most in self.most.items() if most > rows}


PARTS = (
    Archive,
    Audit,
    cohorts.Cohorts,
    Erasure,
    Figures,
    garbage.Garbage,
    Jobs,
    Ownership,
    Segments,
    Sharing,
    Tables,
    Users,
)
METHODS = {
    method.__qualname__
    for part in PARTS
    for name, method in inspect.getmembers(part, inspect.iscoroutinefunction)
    if not name.startswith("_")
}


@contextlib.asynccontextmanager
async def metered_history(desk: Desk, jobs: int) -> AsyncIterator[Meter]:
    run = Database.run

    async def metered(self: Database, sql: str, values: Any = None, **options: Any) -> Any:
        await meter.rehearse(sql, values)
        return await run(self, sql, values, **options)

    cohort = await desk.cohort()
    job = await desk.finished(cohort)
    with psycopg.connect(connect.dsn(desk.server.config), autocommit=True) as connection:
        year_of_jobs.fill(connection, jobs, cohort.id, job)
    async with await session.AsyncConnection.open(connect.dsn(desk.server.config)) as link:
        meter = Meter(link)
        with (
            mock.patch.object(Database, "run", metered),
            mock.patch.object(cohorts, "LISTED", 100),
            mock.patch("kinmul.ledger.records.jobs.SEARCHED", 100),
        ):
            yield meter


async def browse(ledger: Ledger, user: str | None) -> None:
    for state in (None, "queued", "running", "done", "failed", "cancelled"):
        for before in (None, job_id(30_000)):
            await ledger.jobs.newest(user, state, before, 5)
    for search in ("cohort 4321", "panel", "unknown"):
        await ledger.jobs.newest(user, None, None, 5, search)
    for subject, actor in itertools.product((None, job_id(0), "unknown"), (None, BUSIEST, "bob")):
        for entry in (None, 50_000):
            await ledger.audit.newest(user, subject=subject, actor=actor, before=entry, limit=5)
    await ledger.sharing.groups(user)
    await ledger.jobs.queue(user, 100)
    await ledger.jobs.get(user, job_id(0))
    await ledger.jobs.timeline(user, job_id(0))
    await ledger.jobs.counts()
    await ledger.users.accounts(user)
    if user:
        await ledger.users.holder_of("unknown")
        await ledger.cohorts.visible(user)
        await ledger.cohorts.find(user, "cohort-0", cohort_id(60), "unknown")
        await ledger.cohorts.labels(user, cohort_id(0))
        await ledger.cohorts.sample_labels(cohort_id(0))
        await ledger.cohorts.with_marker_labels(cohort_id(0), cohort_id(1))
        await ledger.cohorts.are_alike(cohort_id(0), cohort_id(60))
        await ledger.cohorts.record_read(user, cohort_id(0))
        await ledger.tables.get(user, job_id(1))
        await ledger.jobs.with_key(user, "unknown")
        await ledger.jobs.withdraw(user, "unknown")
        for before in (None, job_id(30_001)):
            await ledger.jobs.shared_with(user, before, 5)
            await ledger.erasure.stored_by("admin", user, before, 5)


async def work(desk: Desk, ledger: Ledger) -> None:
    cohort = await desk.cohort(BUSIEST, "cohort-0", shared=True)
    await ledger.cohorts.beginning_with(BUSIEST, "0" * 64)
    base = (await ledger.cohorts.newest_version(BUSIEST, (await desk.cohort(BUSIEST)).id)).facts
    batch = await ledger.cohorts.begin(BUSIEST, "batch", 1, 1, 1, base=base.id)
    grown = msgspec.structs.replace(base, id=batch.id, samples=9, earlier=((base.id, base.samples),))
    await ledger.cohorts.append(BUSIEST, base.id, grown, cohorts.PackedLabels({}, b"", b""), "")
    await ledger.sharing.of_any_version(BUSIEST, grown.id)
    await ledger.sharing.unshare(BUSIEST, grown.id, None)
    await ledger.sharing.is_void(BUSIEST, grown.id, await ledger.users.issue_key(), refusing=True)
    await ledger.cohorts.refuse_change(BUSIEST, grown.id, 0)
    await ledger.cohorts.may_change(BUSIEST, grown.id, "renamed", 0)
    await ledger.cohorts.alike_batches(BUSIEST, base.id, 8)
    await ledger.cohorts.change(BUSIEST, grown.id, None, False)
    await ledger.audit.newest(BUSIEST, subject=grown.id, actor=None, before=None, limit=5, all_versions=True)
    await ledger.cohorts.filtered_earlier(BUSIEST, grown.id)
    await ledger.cohorts.note_named_alleles(grown.id)
    await ledger.cohorts.charge_counts((await ledger.cohorts.find(BUSIEST, grown.id))[grown.id], 1)
    await ledger.jobs.first_stored(BUSIEST, ["c", *await ledger.cohorts.digests([base.id])])
    await ledger.cohorts.delete(BUSIEST, grown.id, all_versions=True)
    upload = await ledger.cohorts.begin(BUSIEST, "key", 1, 1, 1)
    await ledger.cohorts.touch(BUSIEST, upload.id)
    await ledger.upload_chunks.reserve(sent := Upload(BUSIEST, upload.id, 1, 1), {0: "0" * 64}, anew=True)
    await ledger.upload_chunks.record(sent, [CountedChunk(0, "0" * 64, 0, 0)])
    await ledger.upload_chunks.noted(upload.id)
    await ledger.archive.is_anyone_uploading()
    await ledger.archive.stored_among(job_id(0), {0: "0" * 64})
    await ledger.cohorts.change(BUSIEST, cohort.id, "renamed", None)
    [favourite] = desk.server.sql(f"SELECT content FROM jobs WHERE id = '{job_id(0)}'")
    assert (await ledger.jobs.precedents(BUSIEST, "key", [favourite, "unknown"])).stored
    repeat = await ledger.jobs.reuse(
        msgspec.structs.replace(job_request(cohort, BUSIEST), key="k"), job_id(0)
    )
    done, failed, cancelled = [(await desk.job(cohort, user=BUSIEST, through=ledger)).id for _ in range(3)]
    await ledger.ownership.with_segments((await desk.claim())[0])
    await ledger.ownership.renew("one", {done: 1, failed: 1}, 600)
    await ledger.ownership.commit(done, 1, TILES, JobProgress(), finished=True)
    await ledger.ownership.lapsed(lease_s=600, has_workers=True)
    await ledger.pulses.beat("one")
    await ledger.pulses.end_leases({"another": 1})
    await ledger.archive.digests_held(done, 1, ["maker"])
    await ledger.ownership.owner_failed(failed, 1, "a bug")
    await ledger.ownership.fail(failed, 1, "no room")
    await ledger.jobs.cancel(BUSIEST, cancelled)
    [table] = await ledger.archive.backlog({})
    assert await ledger.archive.depending_on(BUSIEST, cohort.id) == [done]
    assert await ledger.archive.needed([done, job_id(0), "unknown"]) == {done}
    await ledger.archive.on_holders(done)
    await ledger.archive.in_one_rack(["maker"])
    await ledger.archive.add_holder(table.tiles[0], "checker")
    await ledger.archive.size_bytes()
    await ledger.archive.longest_wait_s()
    now = (await ledger.figures.condition()).settled_at
    await ledger.figures.waits(now - timedelta(minutes=1), now)
    await ledger.archive.refused(done, "no room")
    await ledger.archive.archived(table.tiles[:2])
    await ledger.tables.can_be_repaired(done)
    await ledger.segments.named(done, [2])
    await ledger.segments.between(done, 0, 3, 1000)
    await ledger.tables.span(BUSIEST, done, 0, 3)
    await ledger.tables.digests(done)
    await ledger.tables.committed(done)
    await ledger.tables.locate(BUSIEST, done, [0], early=True)
    await ledger.segments.want(done, [2])
    assert await ledger.archive.late() and await ledger.tables.is_readable(done)
    await ledger.tables.reopen_late(done, late=["maker"], answering=["maker", "checker"])
    await ledger.segments.why_beyond_repair(done)
    await ledger.segments.announce_gateway("one", "start")
    await ledger.tables.reopen_unarchived(done, table.tiles[2:])
    await ledger.tables.count_tiles(done)
    await ledger.tables.reopen_archived(done, [each.tile for each in await ledger.tables.segments(done)][1:])
    await ledger.tables.reopen((await ledger.tables.locate(BUSIEST, done, [0]))[0])
    for job in (done, repeat.id):
        await ledger.jobs.delete(BUSIEST, job)
    await ledger.cohorts.delete(BUSIEST, cohort.id)
    await ledger.users.add(User("newcomer", False), "hash")
    await ledger.users.renew("newcomer", "hash", "renewed")
    await ledger.sharing.add_member(BUSIEST, f"{BUSIEST}:new", "newcomer")
    assert await ledger.sharing.knows(BUSIEST, f"{BUSIEST}:new")
    for subject in (cohort_id(0), job_id(0)):
        await ledger.sharing.share(BUSIEST, subject, f"{BUSIEST}:new")
    await ledger.sharing.unshare(BUSIEST, job_id(0), f"{BUSIEST}:new")
    await ledger.sharing.remove_member(BUSIEST, f"{BUSIEST}:new", "newcomer")
    await ledger.sharing.delete_group(BUSIEST, f"{BUSIEST}:new")
    await ledger.users.holders(100)
    await ledger.users.issue_key()
    await ledger.users.hash_beginning("0" * 16)
    await ledger.users.set_token("newcomer", None, "key")
    await ledger.erasure.erase("admin", "newcomer")


async def maintain(ledger: Ledger) -> None:
    await ledger.garbage.collect()
    await ledger.garbage.scanned(await ledger.garbage.take_due(100))
    await ledger.garbage.emptied_among([f"tables/{job_id(number)}" for number in range(100)])
    await ledger.garbage.restarts_among([f"tables/{job_id(number)}" for number in range(100)])
    for age_s in (0, 1e9):
        await ledger.tables.next_to_scrub(age_s)
        await ledger.cohorts.next_to_scrub(age_s)
        await ledger.scrubbing.overdue(age_s)
    await ledger.scrubbing.suspect(cohort_id(2))
    await ledger.tables.is_repaired_from_damage(job_id(0))
    await ledger.cohorts.scrubbed(cohort_id(0), "rot")
    await ledger.cohorts.unread(cohort_id(1), "500", 0)
    await ledger.cohorts.damaged(100)
    await ledger.tables.lost(100)


async def test_no_call_reads_the_history(desk: Desk):
    ledger = desk.open(quota_bytes=1 << 60, store_bytes=1 << 60)
    async with metered_history(desk, JOBS) as meter:
        await work(desk, ledger)
        for user in (BUSIEST, "user-1", "user-39", "bob", None):
            await browse(ledger, user)
        for _ in range(3):
            await maintain(ledger)
            desk.server.sql("UPDATE jobs SET deleted_at = deleted_at - interval '2 days' WHERE collected")
    assert METHODS - meter.most.keys() == set(), "call every method of the ledger in this test"
    assert meter.above(ROWS) == {}


async def test_a_pass_reads_no_more_of_a_large_backlog_than_of_a_small_one(desk: Desk):
    async def rows_read(jobs: int) -> Meter:
        desk.server.sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        await desk.furnish()
        async with metered_history(desk, jobs) as meter:
            desk.server.sql(f"""
                UPDATE jobs SET expires_at = now() WHERE user_name <> '{BUSIEST}';
                UPDATE jobs SET deleted_at = now() - interval '2 days' WHERE user_name = '{BUSIEST}';
                UPDATE cohorts SET state = 'deleted' WHERE state = 'ready';
                UPDATE tombstones SET due_at = now() - interval '1 day';
                {garbage.SUM_UP_TOTALS}""")
            desk.server.sql("VACUUM ANALYZE")
            for _ in range(2):
                await maintain(desk.ledger)
        assert desk.server.sql("SELECT count(*) FROM jobs") < [jobs]
        return meter

    small, large = await rows_read(JOBS // 5), await rows_read(JOBS)
    assert {name: rows for name, rows in large.most.items() if rows > 1.4 * small.most[name] + 100} == {}
