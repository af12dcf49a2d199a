"""Under `up --ray` on loopback, a lost Ray node's workers move to another and take their names along.

Expected: the ledger remembers both machines, so that the last one does not check its own work.
What happens: it remembers only the last. This plays just the ledger's part, which takes seconds.
"""

import asyncio
import sys
import tempfile
import traceback
from pathlib import Path

import msgspec

sys.path.insert(0, str(Path(__file__).parents[2]))
from kinmul.protocol.members import Member
from tests.ledger.desk import Desk, Server


async def machines(desk):
    await desk.furnish()
    blank = {field.name: field.type() for field in msgspec.structs.fields(Member) if field.required}
    for name, machine in ("host-0", "0a0a0a0a"), ("host-1", "1b1b1b1b"), ("host-0", "1b1b1b1b"):
        await desk.ledger.members.register([Member(**blank | {"name": name, "machine": machine})])
    return await desk.ledger.members.machines()


with tempfile.TemporaryDirectory() as root:
    server = Server(Path(root))
    try:
        server.start()
        known = asyncio.run(machines(desk := Desk(server)))
        desk.close()
        print(f"the ledger remembers {len(known)} of 2 machines")
        status = int(len(known) < 2)
    except Exception:
        traceback.print_exc()
        status = 2
    finally:
        server.stop()
sys.exit(status)
