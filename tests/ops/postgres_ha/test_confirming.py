"""Nothing is passed on as a fact before a standby holds it."""

import asyncio
import contextlib
import signal
from functools import partial
from pathlib import Path

import psutil
import psycopg
import pytest
from psycopg import AsyncConnection

from kinmul.errors import Unavailable
from kinmul.integrity import agreement
from kinmul.ledger import Ledger, connect, dump
from kinmul.ledger.database import Database
from kinmul.ledger.records.archive import unarchived_tiles
from tests.ops.ledgers import Ledgers, configuration, until

WAITING = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


async def cancel_the_waiting_commit(ledgers: Ledgers) -> None:
    cancel = f"SELECT pg_cancel_backend(pid) FROM ({WAITING}) AS waiting"
    await asyncio.to_thread(until, "a commit to wait for the standbys", lambda: ledgers.ask(cancel))


async def test_neither_a_cancelled_commit_nor_its_retry_is_confirmed(ledgers: Ledgers) -> None:
    _, *standbys = ledgers.roles()
    ledgers.cut_off(*standbys)
    insert = "INSERT INTO facts VALUES (-1) ON CONFLICT DO NOTHING"
    async with await AsyncConnection.connect(connect.dsn(ledgers.config), autocommit=True) as link:
        # The trap: PostgreSQL reports success, twice, for a row that only the primary has.
        await asyncio.gather(link.execute(insert), cancel_the_waiting_commit(ledgers))
        await link.execute(insert)
        with pytest.raises(Unavailable):
            await asyncio.gather(connect.confirm(ledgers.config, link), cancel_the_waiting_commit(ledgers))

    database = Database(ledgers.config, 1)
    for statement in (insert, "SELECT * FROM facts WHERE number = -1"):
        with pytest.raises(Unavailable):
            await database.run(statement)
    ledgers.signal(signal.SIGCONT, *standbys)
    ledgers.await_whole()
    assert await database.run("SELECT * FROM facts WHERE number = -1") == [{"number": -1}]
    database.close()


async def test_a_deposed_primary_cannot_pass_on_what_it_reads(ledgers: Ledgers) -> None:
    primary, *_ = ledgers.roles()
    async with await AsyncConnection.connect(connect.dsn(ledgers.config), autocommit=True) as link:
        family = ledgers.signal(signal.SIGSTOP, primary)
        ledgers.write()
        for process in family:  # PostgreSQL wakes, while those who would demote it sleep on
            with contextlib.suppress(psutil.NoSuchProcess):  # it ended between the listing and the signal
                if process.name() == "postgres":
                    process.resume()
        seen = {number async for (number,) in await link.execute("SELECT * FROM facts")}
        assert ledgers.confirmed - seen

        confirming = asyncio.create_task(connect.confirm(ledgers.config, link))
        await asyncio.to_thread(
            until, "it to wait", lambda: confirming.done() or ledgers.ask(WAITING, primary)
        )
        ledgers.signal(signal.SIGCONT, primary)
        with pytest.raises((Unavailable, psycopg.OperationalError)):
            await confirming


async def test_a_command_reads_nothing_from_a_primary_that_may_have_been_replaced(
    ledgers: Ledgers, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Without its standbys it cannot tell, just as when it has woken from a pause."""
    with contextlib.closing(Ledger(config := ledgers.config)) as ledger:
        await agreement.despite_outages(ledger.migrate)
    reads = dump.stored, dump.own_snapshots, unarchived_tiles, partial(dump.write, folder=tmp_path)
    _, *standbys = ledgers.roles()
    ledgers.cut_off(*standbys)
    with monkeypatch.context() as patch:
        patch.setattr(connect, "BARRIER_S", 0.5, raising=False)
        for read in reads:
            with pytest.raises(Unavailable):
                read(config)
    ledgers.signal(signal.SIGCONT, *standbys)
    for read in reads:
        until("an answer", lambda read=read: [read(config)])


def test_the_first_commit_after_bootstrap_already_waits_for_a_standby(tmp_path: Path) -> None:
    ledgers = Ledgers(configuration(3), tmp_path)
    try:
        ledgers.start(*ledgers.config.nodes)
        first = ledgers.replicas[0]
        # Asked from its first answer on, which it gives as a standby, before it can take any write.
        (names,) = until("an answer", lambda: ledgers.ask("SHOW synchronous_standby_names", first))
        assert names.startswith("ANY 1 (")
        _, *standbys = ledgers.roles()
        ledgers.cut_off(*standbys)
        with pytest.raises(psycopg.OperationalError):
            ledgers.ask("CREATE TABLE early ()")
        assert ledgers.ask(WAITING)
    finally:
        ledgers.kill(*ledgers.processes)
