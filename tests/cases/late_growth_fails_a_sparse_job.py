"""Two jobs with a minimum run at once. Each answer alone would fit, and most of it is in its last tile.

Expected (P33): both jobs end, one after the other.
What happens: one fails for want of room. This plays just the ledger's part, which takes seconds.
With `upload`, they grow evenly, and a cohort arrives beside which either would fit. Both wait for ever.
With `yield`, one that fits its reservation gives that up for the other, and a cohort takes the room.
"""

import asyncio
import sys
import tempfile
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2]))
from tests.ledger.desk import Desk, Server
from tests.ledger.test_growing_answers import Growing


async def shows(desk):
    await desk.furnish()
    await desk.enrol_holders()
    growing = Growing(desk)
    if "yield" in sys.argv:
        first, second = await growing.start(*[500] * 4), await growing.start(3000, 10, 10, 10, reserved=3100)
        assert await growing.commit(first)
        if not await growing.commit(second):
            await growing.ledger.cohorts.begin("bob", "it stays", 1, 1, 6500)
        print("the jobs are", ends := await growing.run())
        return ends != ["done", "done"]
    upload = "upload" in sys.argv
    for _ in range(2):
        job = await growing.start(*([1000] * 4 if upload else [800, 800, 800, 5000]))
        for _ in range(2 if upload else 3):
            assert await growing.commit(job)
    if upload:
        await growing.ledger.cohorts.begin("bob", "it stays", 1, 1, 4000)
    print("the jobs are", ends := await growing.run())
    return ends != ["done", "done"]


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
