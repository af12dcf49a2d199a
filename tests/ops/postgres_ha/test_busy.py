"""N2900: the guards of a ledger's disk raise no false alarm under heavy traffic.

KINMUL_BUSY_S=1800 repeats the faults for half an hour. `tests/sound_disks.py` watches for the alarms.
"""

import contextlib
import os
import threading
import time
from collections.abc import Iterator

import psycopg
import pytest

from kinmul.bundled.postgres import commit_log, damage
from kinmul.bundled.postgres.server import Server
from kinmul.config import GIB, Node
from kinmul.ledger import connect
from tests import sound_disks
from tests.ops.ledgers import Ledgers, configuration, running, until
from tests.ops.postgres_ha.test_copying import as_superuser
from tests.store.images import Image, mounted

BUSY_S = float(os.environ.get("KINMUL_BUSY_S", "0"))
BLOCK_OF_STATUSES = 32_768
TABLES = """
CREATE TABLE passing (n serial PRIMARY KEY, filler text);
CREATE TABLE held AS SELECT generate_series(1, 20) AS n, 0 AS uses; CREATE UNIQUE INDEX ON held (n)"""
# Each transaction of the first leaves a row for autovacuum, which then shortens the table. The second makes
# multixacts, and the third aborts.
TRAFFIC = (
    """DO $$ BEGIN
        FOR i IN 1..500 LOOP INSERT INTO passing (filler) VALUES (repeat('x', 50)); COMMIT; END LOOP;
        DELETE FROM passing; END $$""",
    """DO $$ BEGIN FOR i IN 1..100 LOOP
        PERFORM FROM held WHERE n = 1 + i % 20 FOR KEY SHARE;
        BEGIN UPDATE held SET uses = uses + 1 WHERE n = 1 + i % 20; EXCEPTION WHEN OTHERS THEN NULL; END;
        COMMIT; END LOOP; END $$""",
    "DO $$ BEGIN FOR i IN 1..100 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$",
)


@pytest.fixture(scope="module")
def image(tmp_path_factory) -> Iterator[Image]:
    with mounted(tmp_path_factory.mktemp("busy"), "ext4", 12 * GIB) as image:
        yield image


@pytest.fixture(scope="module")
def shared(image: Image) -> Iterator[Ledgers]:
    with running(configuration(3), image.point) as ledgers:
        ledgers.ask(TABLES)
        for node in ledgers.replicas:
            as_superuser(ledgers, "ALTER SYSTEM SET autovacuum_naptime = 1", node)
            as_superuser(ledgers, "SELECT pg_reload_conf()", node)
        yield ledgers


@contextlib.contextmanager
def heavy_traffic(ledgers: Ledgers) -> Iterator[None]:
    done = threading.Event()

    def send() -> None:
        while not done.wait(0.05):
            with (
                contextlib.suppress(psycopg.OperationalError, psycopg.InternalError),
                connect.with_deadline(connect.dsn(ledgers.config), 10) as link,
            ):
                link.execute("SET synchronous_commit = off")
                for statement in TRAFFIC * 3:
                    link.execute(statement)

    (sender := threading.Thread(target=send)).start()
    try:
        with ledgers.under_load():
            yield
    finally:
        done.set()
        sender.join()


def server_of(ledgers: Ledgers, node: Node) -> Server:
    return Server(ledgers.config, node, ledgers.folder(node))


def primarys(ledgers: Ledgers, query: str):
    return until("the primary", lambda: ledgers.ask(query))[0]


def fill_a_block_of_statuses(ledgers: Ledgers) -> None:
    """A whole block must lie between two checkpoints, wherever the first one falls."""
    current = "SELECT pg_current_xact_id()::text::bigint"
    end = (primarys(ledgers, current) // BLOCK_OF_STATUSES + 2) * BLOCK_OF_STATUSES
    until("many transactions", lambda: primarys(ledgers, current) > end, timeout_s=300)


def replay_a_checkpoint(ledgers: Ledgers) -> None:
    """A table that is shortened then has the standbys write pg_control, with the checkpoint's NextXID."""
    until("a checkpoint", lambda: as_superuser(ledgers, "CHECKPOINT") is None)
    for statement in "INSERT INTO passing DEFAULT VALUES", "DELETE FROM passing", "VACUUM passing":
        primarys(ledgers, statement)
    ledgers.await_whole()


def flush(ledgers: Ledgers) -> None:
    replay_a_checkpoint(ledgers)
    for node in ledgers.replicas:
        until("a restartpoint", lambda node=node: as_superuser(ledgers, "CHECKPOINT", node) is None)


def first_looks(ledgers: Ledgers) -> list[set[str]]:
    """What the detector finds without the second look, which would hide its mistakes."""
    return [losses for node in ledgers.replicas if (losses := commit_log.examine(server_of(ledgers, node)))]


def test_a_standbys_commit_log_is_judged_only_as_far_as_it_has_been_flushed(ledgers: Ledgers) -> None:
    with heavy_traffic(ledgers):
        fill_a_block_of_statuses(ledgers)
    replay_a_checkpoint(ledgers)
    assert not first_looks(ledgers)


def test_so_it_is_after_a_replay_that_began_at_a_shutdown(ledgers: Ledgers) -> None:
    """That checkpoint names no running transaction, and the replay blanks blocks that were once written."""
    first, *standbys = ledgers.roles()
    ledgers.stop(first)
    ledgers.revive()
    with heavy_traffic(ledgers):
        fill_a_block_of_statuses(ledgers)
    replay_a_checkpoint(ledgers)
    assert not first_looks(ledgers)
    ledgers.kill(*standbys)
    ledgers.revive()
    assert not first_looks(ledgers)


@pytest.mark.timeout(600 + BUSY_S)
def test_no_disk_is_given_up_in_failovers_restarts_and_power_cuts(ledgers: Ledgers, image: Image) -> None:
    def cut_the_power() -> None:
        sound_disks.look(ledgers.root)
        image.cut_power()
        ledgers.kill(*ledgers.config.nodes)
        image.remount()

    faults = (
        lambda: ledgers.kill(ledgers.roles()[0]),
        lambda: (flush(ledgers), ledgers.kill(ledgers.roles()[1])),
        lambda: ledgers.stop(ledgers.roles()[0]),
        cut_the_power,
    )
    end = time.monotonic() + BUSY_S
    with heavy_traffic(ledgers):
        while True:
            for fault in faults:
                fill_a_block_of_statuses(ledgers)
                replay_a_checkpoint(ledgers)
                fault()
                ledgers.revive()
                assert not any(damage.examine(server_of(ledgers, node)) for node in ledgers.replicas)
            if time.monotonic() > end:
                break
    assert not ledgers.lost()
    assert primarys(ledgers, "SELECT next_multixact_id::text::int FROM pg_control_checkpoint()") > 2048
    vacuums = "SELECT autovacuum_count FROM pg_stat_user_tables WHERE relname = 'held'"
    with heavy_traffic(ledgers):
        until("autovacuum to be seen at work", lambda: primarys(ledgers, vacuums))
