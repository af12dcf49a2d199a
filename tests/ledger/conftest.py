import tempfile
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import pytest

from kinmul.ledger import Ledger
from kinmul.ledger.database import Database
from tests import health, logs
from tests.ledger.desk import Desk, Server


@pytest.fixture(scope="module")
def server() -> Iterator[Server]:
    with tempfile.TemporaryDirectory(prefix="kinmul-test-") as root, logs.watched(Path(root)):
        started = Server(Path(root))
        try:
            started.start()
            with health.checked(started):
                yield started
        finally:
            started.stop()


@pytest.fixture
async def desk(server: Server) -> AsyncIterator[Desk]:
    """An empty ledger with the users ann and bob."""
    server.sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    opened = Desk(server)
    await opened.furnish()
    await opened.enrol_holders()
    yield opened
    opened.close()


@pytest.fixture
def ledger(desk: Desk) -> Ledger:
    return desk.ledger


@pytest.fixture
def long_deadline(monkeypatch: pytest.MonkeyPatch) -> None:
    """For a test that holds calls up at a lock, however slow the machine is."""
    monkeypatch.setitem(Database.run.__kwdefaults__, "deadline_s", 300)
