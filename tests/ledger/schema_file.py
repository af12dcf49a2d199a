"""Writes ledger/schema.sql, which shows what the migrations leave: `python -m tests.ledger.schema_file`."""

import asyncio
import re
import subprocess
import tempfile
from pathlib import Path

from kinmul.bundled.postgres.server import programs
from kinmul.ledger import connect
from tests.ledger.desk import Desk, Server

FILE = Path(__file__).parents[2] / "src/kinmul/ledger/schema.sql"
HEADING = """\
-- The ledger's schema after all of migrations/, whose comments explain the columns.
-- Do not edit it. After adding a migration, run `.venv/bin/python -m tests.ledger.schema_file`.

"""


async def migrated_schema(server):
    """Migrates an empty server, and returns pg_dump's schema without its comments and session settings."""
    desk = Desk(server)
    try:
        await desk.ledger.migrate()
    finally:
        desk.close()
    options = ["--schema-only", "--no-owner", "--no-privileges", connect.dsn(server.config)]
    dump = subprocess.check_output([programs(server.config) / "pg_dump", *options], text=True)
    dump = re.sub(r"(?m)^(--|\\|SET |SELECT pg_catalog).*\n", "", dump).replace("public.", "")
    return HEADING + re.sub(r"\n{3,}", "\n\n", dump).strip() + "\n"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="kinmul-test-") as root:
        empty = Server(Path(root))
        try:
            empty.start()
            FILE.write_text(asyncio.run(migrated_schema(empty)))
        finally:
            empty.stop()
