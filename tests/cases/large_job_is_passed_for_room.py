"""Tables last three days, and Bob stores a new one every half day. Ann's job needs the room of most of them.

Expected (P36): her job starts some day. What happens: it is still queued after three lifetimes of a table.
This plays just the ledger's part and moves its dates, which takes seconds.
"""

import asyncio
import sys
import tempfile
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2]))
from msgspec.structs import replace

from kinmul.ledger.records.ownership import JobProgress
from tests.ledger.desk import TILES, Desk, Server

DATES = "accepted_at", "started_at", "ended_at", "expires_at"
HALF_A_DAY = "UPDATE jobs SET " + ", ".join(f"{each} = {each} - interval '12 h'" for each in DATES)


async def shows(desk):
    await desk.furnish()
    await desk.enrol_holders()
    ledger, cohort = desk.open(store_bytes=10_000, keep_tables_s=3 * 86400), await desk.cohort("bob")
    tiles = [replace(tile, size=250) for tile in TILES]
    for step in range(6 + 18):
        if step == 6:
            await desk.job(size=6000, through=ledger)
        await desk.job(cohort, user="bob", size=1000, rank=1, through=ledger)
        for claim in await desk.claim(through=ledger):
            if claim.user == "ann":
                print(f"the large job started after {(step - 6) / 2} days")
                return False
            await ledger.ownership.commit(claim.job_id, claim.epoch, tiles, JobProgress(), finished=True)
        await desk.archive()
        desk.server.sql(HALF_A_DAY)
        await ledger.garbage.collect()
    print("the large job is still queued after nine days")
    return True


with tempfile.TemporaryDirectory() as root:
    server = Server(Path(root))
    try:
        server.start()
        status = int(asyncio.run(shows(desk := Desk(server))))
        desk.close()
    except Exception:
        traceback.print_exc()
        status = 2
    finally:
        server.stop()
sys.exit(status)
