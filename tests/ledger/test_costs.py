"""Budgets for what a job costs the ledger: calls, statements, locks, and the rows that PostgreSQL reads."""

import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from kinmul.ledger import connect, session
from kinmul.ledger.database import Database
from kinmul.ledger.records import archive, ownership, room
from kinmul.ledger.records.ownership import JobProgress
from tests.ledger.desk import TILES, Desk, verified
from tests.ledger.test_long_history import Meter


@contextlib.asynccontextmanager
async def watched(desk: Desk):
    """Gives the SQL of each call, and a meter of the rows."""
    run, calls = Database.run, []

    async def noted(self, sql, values=None, **options):
        calls.append(sql)
        await meter.rehearse(sql, values)
        return await run(self, sql, values, **options)

    async with await session.AsyncConnection.open(connect.dsn(desk.server.config)) as connection:
        meter = Meter(connection)
        with mock.patch.object(Database, "run", noted):
            yield calls, meter


def statements(calls: list[str]) -> list[int]:
    return [sum(bool(each.strip()) for each in sql.split(";")) for sql in calls]


async def test_small_jobs_share_their_claim_and_their_archiving_and_take_no_lock_from_everybody(desk: Desk):
    room.report(desk.server.config, 10**12, 10**12, 10**12)
    cohort, ledger = await desk.cohort(), desk.ledger
    for minimum in [None, 7] * 10:
        await desk.job(cohort, minimum=minimum, size=400)
    async with watched(desk) as (calls, _):
        claims = await desk.claim()
        assert (len(claims), statements(calls)) == (20, [1, 3])
        for claim in claims:
            await ledger.ownership.commit(claim.job_id, 1, TILES[:1], JobProgress(), finished=False)
            progress = JobProgress(timeline=[("maker", "multiply", 0, 0, 1, "done")])
            await ledger.ownership.commit(claim.job_id, 1, TILES[1:], progress, finished=True)
        assert statements(calls[2:]) == [3, 6] * 20
        assert not any(room.RESERVING in sql for sql in calls)
        assert not any("advisory" in sql for sql in calls[2:])
        calls.clear()
        await desk.archive()
        assert len(calls) == 2
    assert await ledger.archive.size_bytes() == 0


QUEUE = """INSERT INTO jobs (id, table_id, user_name, rank, {0})
    SELECT 'q-' || n, 'q-' || n, 'bob', n, {0} FROM (SELECT * FROM jobs WHERE state = 'queued') AS one,
        generate_series(1, 20000) AS n""".format(
    "request_hash, resolved_hash, content, a, b, transposed, plan, stripes, needs, work, size_class, "
    "table_bytes, version, state, grid_rows, grid_columns, triangle"
)


async def test_a_claim_reads_no_more_of_a_long_queue_than_it_takes(desk: Desk):
    room.report(desk.server.config, 10**12, 10**12, 10**12)
    await desk.job(user="bob")
    desk.server.sql(QUEUE)
    own = await desk.job(rank=10**6)
    await desk.ledger.garbage.collect()
    desk.server.sql("VACUUM")
    async with watched(desk) as (_, meter):
        claims = await desk.claim(per_user=3)
    assert (len(claims), claims[-1].job_id) == (4, own.id)
    assert meter.most and meter.above(200) == {}


async def test_a_large_table_is_committed_archived_and_taken_over_in_bounded_parts(desk: Desk):
    job, ledger = await desk.job(minimum=7), desk.ledger
    desk.server.sql("UPDATE jobs SET grid_rows = 200, grid_columns = 200")
    await desk.claim(lease_s=0)
    *most, last = [replace(verified(tile), following=(tile + 1,)) for tile in range(0, 30_000, 2)]
    assert len(most) > ownership.SEGMENTS_PER_CALL
    for start in range(0, len(most), 2000):
        await ledger.ownership.commit(job.id, 1, most[start : start + 2000], JobProgress(), finished=False)
    [table] = await ledger.archive.backlog({})
    desk.server.sql("VACUUM")
    async with watched(desk) as (_, meter):
        await ledger.ownership.commit(job.id, 1, [last], JobProgress(), finished=False)
        await ledger.archive.archived(table.tiles[:10])
    assert meter.most and meter.above(200) == {}
    [claim] = await desk.claim()
    assert sorted(claim.done) == [*range(30_000)]
    *rest, last = [replace(verified(tile), following=(tile + 1,)) for tile in range(30_000, 40_000, 2)]
    overlapping = replace(verified(39_999), following=(63,))
    with pytest.raises(ValueError, match="never committed"):
        await ledger.ownership.commit(job.id, claim.epoch, [*rest, overlapping], JobProgress(), finished=True)
    await ledger.ownership.commit(job.id, claim.epoch, [last], JobProgress(), finished=True)


async def test_a_long_backlog_is_read_in_parts_with_the_tables_that_somebody_waits_for(desk: Desk):
    cohort, ledger = await desk.cohort(), desk.ledger
    jobs = [(await desk.job(cohort)).id for _ in range(archive.TABLES_AT_ONCE + 4)]
    for claim in await desk.claim(limit=len(jobs), per_user=len(jobs)):
        await ledger.ownership.commit(claim.job_id, 1, TILES, JobProgress(), finished=True)
    desk.server.sql(f"UPDATE jobs SET error = 'its repair has failed' WHERE id = '{jobs[0]}'")
    await ledger.segments.want(jobs[-1], [0])
    tables = await ledger.archive.backlog({}, hurried=[jobs[-2]])
    assert [table.id for table in tables] == [*jobs[:-3], *jobs[-2:]]
