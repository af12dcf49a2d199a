"""What claiming, committing and archiving cost the ledger, for tiny jobs and for one very large table.

    python -m benchmarks.claim_and_commit

It plays the owner against a real PostgreSQL, and prints milliseconds of that server's CPU and of waiting.
"""

import asyncio
import contextlib
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from kinmul.ledger.records import room
from kinmul.ledger.records.ownership import JobProgress
from tests.ledger.desk import TILES, Desk, Server, verified

SIDE, TILES_PER_SEGMENT, SEGMENTS_PER_CALL = 1400, 20, 2000
QUEUE = """INSERT INTO jobs (id, table_id, user_name, rank, {0})
    SELECT 'q-' || n, 'q-' || n, 'bob', n, {0} FROM (SELECT * FROM jobs WHERE state = 'queued') AS one,
        generate_series(1, 20000) AS n""".format(
    "request_hash, resolved_hash, content, a, b, transposed, plan, stripes, needs, work, size_class, "
    "table_bytes, version, state, grid_rows, grid_columns, triangle"
)


@contextlib.contextmanager
def timed(server: Server, what: str, count: int = 1) -> Iterator[None]:
    def cpu_s() -> float:
        return sum(sum(each.cpu_times()[:4]) for each in server.node.processes())

    before, began = cpu_s(), time.perf_counter()
    yield
    waited_s = time.perf_counter() - began
    print(f"{what:48} {1000 * (cpu_s() - before) / count:8.2f} CPU {1000 * waited_s / count:8.2f} waited")


async def tiny_jobs(desk: Desk, name: str, jobs: int = 300) -> None:
    cohort, ownership = await desk.cohort(), desk.ledger.ownership
    for _ in range(jobs):
        await desk.job(cohort, rank=-1)
    with timed(desk.server, f"a claim of one job, {name}", jobs):
        claims = [claim for _ in range(jobs) for claim in await desk.claim(limit=1, per_user=1000)]
    with timed(desk.server, f"its only commit, {name}", jobs):
        for claim in claims:
            progress = JobProgress(["maker", "checker"], timeline=[("maker", "multiply", 0, 0, 1, "done")])
            await ownership.commit(claim.job_id, claim.epoch, TILES, progress, finished=True)
    with timed(desk.server, f"recording its archiving, {name}", jobs):
        while await desk.ledger.archive.size_bytes():
            await desk.archive()


async def large_table(desk: Desk) -> None:
    job, ownership = await desk.job(minimum=7, rank=-1), desk.ledger.ownership
    desk.server.sql(f"UPDATE jobs SET grid_rows = {SIDE}, grid_columns = {SIDE} WHERE id = '{job.id}'")
    await desk.claim(lease_s=0, limit=1)
    segments = [
        replace(verified(tile), following=tuple(range(tile + 1, tile + TILES_PER_SEGMENT)))
        for tile in range(0, SIDE**2, TILES_PER_SEGMENT)
    ]
    *most, last = (segments[at : at + SEGMENTS_PER_CALL] for at in range(0, len(segments), SEGMENTS_PER_CALL))
    with timed(desk.server, f"a commit of {SEGMENTS_PER_CALL} segments", len(most)):
        for batch in most:
            await ownership.commit(job.id, 1, batch, JobProgress(), finished=False)
    with timed(desk.server, f"a commit of one, after {len(segments):,}", 50):
        for segment in last[:50]:
            await ownership.commit(job.id, 1, [segment], JobProgress(), finished=False)
    with timed(desk.server, f"a takeover of {SIDE**2:,} tiles"):
        await desk.claim(limit=1)
    with timed(desk.server, "what each of 51 workers must keep"):
        await desk.ledger.archive.digests_held(job.id, 2, [f"worker-{n}" for n in range(50)] + ["maker"])
    with timed(desk.server, "the last commit"):
        await ownership.commit(job.id, 2, last, JobProgress(), finished=True)
    with timed(desk.server, "recording all its archiving"):
        while await desk.ledger.archive.size_bytes():
            await desk.archive()


async def main(server: Server) -> None:
    await (desk := Desk(server)).furnish()
    await desk.enrol_holders()
    room.report(server.config, 10**13, 10**13, 10**13)
    await tiny_jobs(desk, "warming up", 30)
    await tiny_jobs(desk, "300 queued")
    await large_table(desk)
    await desk.job(user="bob")
    server.sql(QUEUE)
    await desk.ledger.garbage.collect()
    server.sql("VACUUM ANALYZE")
    await tiny_jobs(desk, "20,000 queued")
    desk.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root:
        try:
            (started := Server(Path(root))).start()
            asyncio.run(main(started))
        finally:
            started.stop()
