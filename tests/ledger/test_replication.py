"""Nothing is reported that a failover could take back."""

import asyncio
import contextlib
import signal
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from kinmul.errors import Unavailable
from kinmul.ledger import Ledger
from kinmul.ledger.access.users import User
from kinmul.ledger.records.ownership import JobProgress
from tests.ledger.desk import TILES, Desk
from tests.ops import ledgers


class Replicated:
    """What a `Desk` needs of a server."""

    def __init__(self, nodes: ledgers.Ledgers) -> None:
        self.nodes, self.config, self.sql = nodes, nodes.config, nodes.ask


@pytest.fixture
def server(tmp_path: Path) -> Iterator[Replicated]:
    with ledgers.running(ledgers.configuration(3), tmp_path) as nodes:
        yield Replicated(nodes)


async def answered(call):
    for _ in range(50):
        try:
            return await call()
        except Unavailable:
            await asyncio.sleep(1)
    return await call()


async def test_a_commit_that_only_the_primary_holds_is_never_reported(desk: Desk, ledger: Ledger, server):
    cohort = await desk.cohort()
    running = await desk.job(cohort, size=400)  # all that its tiles take, so that one call commits them
    [claim] = await desk.claim()
    calls = [
        lambda: desk.job(cohort, key="run-7"),
        lambda: ledger.ownership.commit(running.id, claim.epoch, TILES, JobProgress(), finished=True),
        lambda: ledger.jobs.with_key("ann", "run-7"),
        lambda: ledger.jobs.get("ann", running.id),
        lambda: ledger.tables.get("ann", running.id),
        lambda: ledger.garbage.take_due(1),  # a failover must not undo a tombstone after its DELETE
        lambda: ledger.garbage.emptied_among(["tables/any"]),
    ]

    async def outcomes(tried: list) -> set[type]:
        return set(map(type, await asyncio.gather(*(call() for call in tried), return_exceptions=True)))

    primary, *standbys = server.nodes.roles()
    server.nodes.signal(signal.SIGSTOP, *standbys)
    assert await outcomes(calls[:2]) == {Unavailable}
    # Giving up cancelled the commits' wait for a standby, which makes them visible on the primary alone.
    visible = "SELECT state FROM jobs ORDER BY state"
    async with asyncio.timeout(60):
        while server.nodes.ask(visible, primary) != ["done", "queued"]:
            await asyncio.sleep(0.1)
    assert await outcomes(calls) == {Unavailable}

    server.nodes.signal(signal.SIGCONT, *standbys)
    accepted = await answered(calls[0])
    await answered(calls[1])
    server.nodes.kill(primary)
    assert (await answered(calls[2])).id == accepted.id
    assert (await answered(calls[3])).state == "done"


async def test_a_deposed_primary_does_not_vouch_for_a_revoked_token(ledger: Ledger, server):
    nodes, leaver = server.nodes, User("leaver", admin=True)
    await answered(lambda: ledger.users.add(leaver, "its hash"))
    assert await answered(lambda: ledger.users.holder_of("its hash")) == leaver  # leaves a connection open
    primary, *_ = nodes.roles()
    family = nodes.signal(signal.SIGSTOP, primary)
    ledgers.until("the revocation", lambda: nodes.ask("UPDATE users SET token_hash = NULL"))
    for process in family:  # PostgreSQL wakes, while those who would demote it sleep on
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.name() == "postgres":
                process.resume()
    with contextlib.suppress(Unavailable):
        assert await ledger.users.holder_of("its hash") is None
    nodes.kill(primary)
    assert await answered(lambda: ledger.users.holder_of("its hash")) is None
