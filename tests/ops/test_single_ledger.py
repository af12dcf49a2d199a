"""One ledger node, with no replica."""

import os
import signal
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import msgspec
import psycopg
import pytest

from kinmul import disks
from kinmul.config import External
from kinmul.errors import Unavailable
from kinmul.ledger import connect
from kinmul.ledger.connect import short_connection
from kinmul.ledger.replicas import durability
from tests.ops.ledgers import Ledgers, configuration, running, until


@pytest.fixture
def ledgers(tmp_path: Path) -> Iterator[Ledgers]:
    tmp_path.chmod(0o700)
    with running(configuration(1), tmp_path) as started:
        yield started


def test_it_keeps_every_commit_through_kills_and_a_reused_pid(ledgers: Ledgers) -> None:
    (node,) = ledgers.replicas
    with ledgers.under_load():
        for _ in range(3):
            ledgers.write(20)
            ledgers.kill(node)
            lock = ledgers.folder(node) / "data" / "postmaster.pid"
            lock.write_text("\n".join([str(os.getpid()), *lock.read_text().splitlines()[1:]]))
            ledgers.start(node)
    assert not ledgers.lost()


def test_it_comes_back_when_only_its_supervisor_was_killed(ledgers: Ledgers) -> None:
    (node,) = ledgers.replicas
    ledgers.processes[node].kill()
    ledgers.kill(node)
    ledgers.start(node)
    ledgers.await_whole()
    ledgers.processes[node].terminate()
    assert ledgers.processes[node].wait(60) == 0


def test_emptied_it_refuses_until_the_data_is_given_up(ledgers: Ledgers) -> None:
    (node,) = ledgers.replicas
    ledgers.kill(node)
    ledgers.empty(node)
    for _ in range(2):
        ledgers.start(node)
        assert ledgers.processes[node].wait(60) != 0
    assert "was emptied" in ledgers.said(node)

    (marker,) = ledgers.root.glob(".*.held-data")
    marker.unlink()
    ledgers.start(node)
    assert until("an empty ledger", lambda: ledgers.ask("SELECT to_regclass('facts') IS NULL")) == [True]


def test_it_takes_hundreds_of_connections_but_none_without_the_password(ledgers: Ledgers) -> None:
    dsn = connect.dsn(ledgers.config)
    with ExitStack() as held, ThreadPoolExecutor(16) as pool:
        for connection in pool.map(lambda _: psycopg.connect(dsn, connect_timeout=60), range(300)):
            held.enter_context(connection)
    for user in (connect.USER, connect.SUPERUSER):
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            psycopg.connect(dsn, user=user, password="guess")


def test_a_server_that_freezes_does_not_hang_its_caller(ledgers: Ledgers) -> None:
    with pytest.raises(Unavailable), short_connection(ledgers.config) as connection:
        ledgers.signal(signal.SIGSTOP, *ledgers.replicas)
        connection.execute("SELECT 1")
    (problem,) = durability.problems(ledgers.config)
    assert "unknown" in problem


def test_an_operators_own_server_that_does_not_sync_is_named(ledgers: Ledgers) -> None:
    assert [p for p in durability.problems(ledgers.config) if "tmpfs" not in p] == []
    dsn = connect.dsn(ledgers.config) + " options='-c synchronous_commit=off'"
    own = msgspec.structs.replace(ledgers.config, nodes=(), external=External(ledger_dsn=dsn))
    assert any("synchronous_commit = off" in problem for problem in durability.problems(own))
    with psycopg.connect(connect.dsn(ledgers.config), user=connect.SUPERUSER, autocommit=True) as connection:
        connection.execute("CREATE TEMP VIEW pg_settings AS SELECT name, 'off' AS reset_val FROM pg_settings")
        said = " ".join(durability._of_settings(connection))
    assert "fsync = off" in said and "full_page_writes = off" in said


@pytest.mark.skipif(disks.filesystem(Path("/dev/shm")).kind != "tmpfs", reason="needs a tmpfs at /dev/shm")
def test_a_ledger_held_in_memory_is_named() -> None:
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as root,
        running(configuration(1), Path(root)) as ledgers,
    ):
        (problem,) = durability.problems(ledgers.config)
    assert "lies on tmpfs" in problem
