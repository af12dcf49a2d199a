import asyncio
import pickle
import subprocess
import sys

import psutil
import pytest

from kinmul.errors import Unavailable
from kinmul.ledger import Ledger, schema
from kinmul.ledger.records.ownership import JobProgress
from tests.ledger.desk import Desk, Server

# An owner that does nothing but write, so that wherever it is frozen it is likely to be inside a call.
BUSY_OWNER = """
import asyncio, pickle, sys
from kinmul.ledger import Ledger
from kinmul.ledger.records.ownership import Fenced, JobProgress

async def main(config):
    ownership = Ledger(config).ownership
    while True:
        for claim in await ownership.claim("busy", lease_s=0, limit=1, per_user=9, live_workers=9):
            try:
                progress = JobProgress(timeline=[("worker", "multiply", 0, 0.0, 1.0, "used")] * 5000)
                await ownership.commit(claim.job_id, claim.epoch, [], progress, finished=False)
                await ownership.renew("busy", {claim.job_id: claim.epoch}, 0)
                print(flush=True)
            except Fenced:
                pass

asyncio.run(main(pickle.load(sys.stdin.buffer)))
"""


async def test_coordinators_that_start_together_apply_each_migration_once(desk: Desk, server: Server):
    server.sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    await asyncio.gather(*(desk.open().migrate() for _ in range(8)))
    assert sorted(server.sql("SELECT name FROM migrations")) == list(schema.scripts())


async def test_a_ledger_from_a_later_version_is_refused(ledger: Ledger, server: Server):
    server.sql("INSERT INTO migrations VALUES ('999_future.sql')")
    with pytest.raises(schema.SchemaTooNew, match="999_future"):
        await ledger.migrate()


async def test_calls_to_a_frozen_ledger_end_and_work_again_when_it_thaws(desk: Desk, server: Server):
    job = await desk.job()
    server.node.freeze()
    try:
        calls = (desk.ledger.jobs.get("ann", job.id) for _ in range(50))
        outcomes = await asyncio.gather(*calls, return_exceptions=True)
    finally:
        server.node.thaw()
    assert {type(outcome) for outcome in outcomes} == {Unavailable}
    assert await desk.ledger.jobs.get("ann", job.id) == job


async def test_the_first_call_after_a_restart_succeeds(desk: Desk, server: Server):
    job = await desk.job()
    server.stop()
    with pytest.raises(Unavailable):
        await desk.open().jobs.get("ann", job.id)
    server.start()
    assert await desk.ledger.jobs.get("ann", job.id) == job


async def test_an_owner_frozen_at_any_moment_holds_up_no_takeover(desk: Desk, server: Server):
    job = await desk.job()
    owner = psutil.Popen([sys.executable, "-c", BUSY_OWNER], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    try:
        owner.stdin.write(pickle.dumps(server.config))
        owner.stdin.close()
        for turn in range(40):
            assert owner.stdout.readline()
            await asyncio.sleep(turn / 2000)  # moves the moment of the freeze through the owner's loop
            owner.suspend()
            async with asyncio.timeout(30):
                # A real lease, since a claim that the owner has already sent may yet be carried out.
                while not (claims := await desk.claim("heir", lease_s=600)):
                    pass
            open_transactions = "SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction'"
            assert not server.sql(open_transactions)
            await desk.ledger.ownership.commit(job.id, claims[0].epoch, [], JobProgress(), finished=False)
            await desk.ledger.ownership.renew("heir", {job.id: claims[0].epoch}, 0)
            owner.resume()
    finally:
        owner.kill()
        owner.wait()
