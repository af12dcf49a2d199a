"""N3121: erasure copies the ledger's tables while they are in use, and changes nothing in them."""

import asyncio
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from kinmul.errors import Unavailable
from kinmul.ledger import connect, schema
from kinmul.ledger.replicas import repacking, rewriting
from tests.cluster import wait_until
from tests.ledger import year_of_jobs
from tests.ledger.desk import Desk, Server

TABLES = "cohorts", "id_blocks", "jobs"
CATALOGUE = """SELECT relkind::text || CASE WHEN relkind = 'r' THEN relname ELSE '' END FROM pg_class
    UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid::regclass::text !~ 'pg_'
    UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger
    UNION ALL SELECT refobjid::regclass::text FROM pg_depend
    JOIN pg_class ON (oid, reltoastrelid) = (refobjid, objid) ORDER BY 1"""


@pytest.fixture
async def filled(desk: Desk) -> Desk:
    cohort = await desk.cohort()
    job = await desk.finished(cohort)
    with psycopg.connect(connect.dsn(desk.server.config), autocommit=True) as link:
        year_of_jobs.fill(link, 1000, cohort.id, job)
        link.execute("UPDATE jobs SET marker_lists = %s WHERE id = %s", [os.urandom(100_000), job])
        link.execute("UPDATE cohorts SET sample_labels = %s WHERE id = %s", [os.urandom(100_000), cohort.id])
        blocks = "INSERT INTO id_blocks SELECT %s, 'd', n, %s FROM generate_series(1, 99) AS n"
        link.execute(blocks, [cohort.id, os.urandom(9000)])
    return desk


@pytest.fixture
def other(server: Server) -> Iterator[psycopg.Connection]:
    with psycopg.connect(connect.dsn(server.config), autocommit=True) as link:
        yield link


def rewrite(server: Server) -> None:
    rewriting.rewrite_sample_ids(server.config, server.config.nodes_of("ledger")[0])


def rows(server: Server) -> list[list[str]]:
    return [server.sql(f"SELECT md5(own::text) FROM {table} own ORDER BY 1") for table in TABLES]


def files(server: Server) -> set[str]:
    own = f"SELECT unnest(ARRAY[oid, reltoastrelid]) FROM pg_class WHERE relname IN {TABLES}"
    indexes = f"SELECT indexrelid FROM pg_index WHERE indrelid IN ({own})"
    return set(server.sql(f"SELECT pg_relation_filepath(oid) FROM ({own} UNION {indexes}) AS each (oid)")) - {
        None
    }


def assert_indexes_lead_to_all_rows(server: Server) -> None:
    """Reads each index with the others hidden, and compares that with a scan of the table."""
    listed = f"""SELECT indrelid::regclass::text, indexrelid::regclass::text,
        pg_get_indexdef(indexrelid, 1, true), coalesce(pg_get_expr(indpred, indrelid), 'true')
        FROM pg_index WHERE indrelid::regclass::text IN {TABLES}"""
    with psycopg.connect(connect.dsn(server.config), user=connect.SUPERUSER) as link:
        for table, index, first, condition in link.execute(listed).fetchall():
            query = f"SELECT ctid FROM {table} WHERE {condition} ORDER BY {first}"
            hide = (
                "UPDATE pg_index SET indisvalid = (indexrelid = %s::regclass) WHERE indrelid = %s::regclass"
            )
            link.execute(hide, [table, table])
            scanned = sorted(link.execute(query))
            link.execute(hide, [index, table])
            link.execute("SET LOCAL enable_seqscan = off")
            assert index in str(link.execute(f"EXPLAIN {query}").fetchall())
            assert sorted(link.execute(query)) == scanned
            link.rollback()


def after_the_copy(monkeypatch, action) -> None:
    copy = repacking._copy
    monkeypatch.setattr(repacking, "_copy", lambda link, names: (copy(link, names), action(names["table"])))


async def test_every_file_is_new_and_all_else_is_as_it_was_also_after_a_crash(filled: Desk, server: Server):
    before, former = (rows(server), server.sql(CATALOGUE)), files(server)
    for _ in range(2):
        rewrite(server)
    assert (rows(server), server.sql(CATALOGUE)) == before and not former & files(server)
    server.node.kill()
    server.revive()
    assert rows(server) == before[0]
    assert_indexes_lead_to_all_rows(server)
    server.sql("VACUUM FULL")
    assert (rows(server), server.sql(CATALOGUE)) == before
    with pytest.raises(psycopg.errors.UniqueViolation):
        server.sql("UPDATE jobs SET key = 'same'")


async def test_calls_go_on_however_long_the_copy_takes(desk: Desk, server: Server, other):
    job = await desk.finished()
    other.execute(f"""CREATE FUNCTION slowly(id text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        WHILE session_user = '{connect.SUPERUSER}' AND NOT pg_try_advisory_xact_lock(7) LOOP
            PERFORM pg_sleep(0.05); END LOOP; RETURN id; END $$;
        CREATE INDEX ON jobs (slowly(id)); SELECT pg_advisory_lock(7)""")
    rewritten = asyncio.get_running_loop().run_in_executor(None, rewrite, server)
    try:
        wait_until(
            lambda: server.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), "the copy"
        )
        later = await desk.finished()
        assert await desk.ledger.jobs.get("ann", job)
    finally:
        other.execute("SELECT pg_advisory_unlock(7)")
        await rewritten
    assert sorted(server.sql("SELECT id FROM jobs WHERE state = 'done'")) == sorted([job, later])


async def test_no_change_is_lost_that_is_made_meanwhile(filled: Desk, server: Server):
    """The jobs' rows are also counted up, and each reading of their sum must be exact."""
    before, added, rounds = server.sql("SELECT sum(needs) FROM jobs")[0], 0, 0
    kept, deleted = set(), set()
    while rounds < 3:
        rewritten, rounds = asyncio.get_running_loop().run_in_executor(None, rewrite, server), rounds + 1
        while not rewritten.done():
            kept.add((await filled.job(lists=os.urandom(5000))).id)
            deleted.add(job := (await filled.job()).id)
            await filled.ledger.jobs.delete("ann", job)
            some = "SELECT id FROM jobs WHERE user_name <> 'ann' ORDER BY random() LIMIT 10"
            added += len(server.sql(f"UPDATE jobs SET needs = needs + 1 WHERE id IN ({some}) RETURNING id"))
            [others] = server.sql(f"SELECT sum(needs) FROM jobs WHERE id NOT IN {(*kept, *deleted)}")
            assert others == before + added
        await rewritten
    assert set(server.sql("SELECT id FROM jobs WHERE length(marker_lists || 'x') = 5001")) == kept
    assert set(server.sql("SELECT id FROM jobs WHERE deleted AND user_name = 'ann'")) == deleted
    assert_indexes_lead_to_all_rows(server)


async def test_a_slow_autovacuum_gives_way(filled: Desk, server: Server):
    server.sql("""ALTER TABLE jobs SET (autovacuum_vacuum_threshold = 1, autovacuum_vacuum_cost_delay = 100,
        autovacuum_vacuum_cost_limit = 1); UPDATE jobs SET needs = 1""")
    with psycopg.connect(connect.dsn(server.config), user=connect.SUPERUSER, autocommit=True) as link:
        for statement in "ALTER SYSTEM SET autovacuum_naptime = 1", "SELECT pg_reload_conf()":
            link.execute(statement)
        at_work = "SELECT 1 FROM pg_stat_progress_vacuum WHERE relid = 'jobs'::regclass"
        wait_until(lambda: server.sql(at_work), "autovacuum")
        for statement in "ALTER SYSTEM RESET autovacuum_naptime", "SELECT pg_reload_conf()":
            link.execute(statement)
    former = files(server)
    rewrite(server)
    assert not former & files(server)


async def test_a_row_that_was_locked_is_copied_later(filled: Desk, server: Server, other, monkeypatch):
    before, rest = rows(server), repacking._rest_until
    monkeypatch.setattr(repacking, "_rest_until", lambda *given: (other.execute("ROLLBACK"), rest(*given)))
    other.execute("BEGIN; SELECT FROM cohorts LIMIT 3 FOR UPDATE")
    rewrite(server)
    assert rows(server) == before


@pytest.mark.parametrize("begins", ["before the copy", "after it"])
async def test_a_backup_that_has_not_reached_the_table_misses_no_row(
    filled: Desk, server: Server, other, monkeypatch, begins: str
):
    def begin() -> None:
        other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM users")

    def exchange(link, statements: str) -> None:
        if "UPDATE pg_class" in statements:
            begin()
            server.sql("UPDATE jobs SET needs = 0")
        insist(link, statements)

    [before], insist = server.sql("SELECT sum(needs) FROM jobs"), repacking._insist
    monkeypatch.setattr(repacking, "_PATIENCE_S", 0.5)
    with rewriting._connected(server.config, server.config.nodes_of("ledger")[0]) as link:
        if begins == "after it":
            monkeypatch.setattr(repacking, "_insist", exchange)
            monkeypatch.setattr(repacking, "_PATIENCE_S", 60)
            repacking.repack(link, "jobs")
        else:
            begin()
            with pytest.raises(Unavailable, match="older than the copy"):
                repacking.repack(link, "jobs")
    assert other.execute("SELECT sum(needs) FROM jobs").fetchone() == (before,)


async def test_a_lock_that_waited_for_the_exchange_finds_its_row(
    desk: Desk, server: Server, other, monkeypatch
):
    """N3123. An update is under way as the exchange begins, and a prepared statement queues behind both."""
    job, insist, found = (await desk.job()).id, repacking._insist, []

    def await_waiting(count: int) -> None:
        waiting = "SELECT 1 FROM pg_locks WHERE relation = 'jobs'::regclass AND NOT granted"
        wait_until(lambda: len(server.sql(waiting)) == count, f"{count} to wait for the table")

    def exchange(link, statements: str) -> None:
        if "UPDATE pg_class" not in statements:
            insist(link, statements)
            return
        link.execute("SET lock_timeout = 0")
        other.execute("BEGIN; UPDATE jobs SET needs = needs + 1")
        with ThreadPoolExecutor() as threads:
            exchanged = threads.submit(insist, link, statements)
            await_waiting(1)
            locked = threads.submit(locker.execute, "EXECUTE lock_jobs")
            await_waiting(2)
            other.execute("COMMIT")
            exchanged.result()
            found.extend(locked.result())

    monkeypatch.setattr(repacking, "_insist", exchange)
    with (
        psycopg.connect(connect.dsn(server.config), autocommit=True) as locker,
        rewriting._connected(server.config, server.config.nodes_of("ledger")[0]) as link,
    ):
        locker.execute("PREPARE lock_jobs AS SELECT id FROM jobs FOR NO KEY UPDATE")
        repacking.repack(link, "jobs")
    assert found == [(job,)]


@pytest.mark.parametrize(
    "mistake",
    [
        f"DELETE FROM {schema.TWINS}.twin WHERE id = (SELECT min(id) FROM cohorts)",
        f"UPDATE {schema.TWINS}.twin SET sample_labels = overlay(sample_labels PLACING 'other' FROM 90000)"
        " WHERE length(sample_labels) > 90000",
        f"INSERT INTO {schema.TWINS}.twin (id) VALUES ('revived')",
        "CREATE INDEX ON cohorts (samples)",
        schema.DROP_TWINS,
    ],
    ids=["a row less", "other bytes", "a row more", "a new index", "dropped"],
)
async def test_a_copy_that_differs_is_dropped(filled: Desk, server: Server, monkeypatch, mistake: str):
    before, former = rows(server), files(server)
    after_the_copy(monkeypatch, lambda _: server.sql(mistake))
    with pytest.raises(Unavailable):
        rewrite(server)
    assert rows(server) == before and former <= files(server)
    assert not server.sql("SELECT 1 FROM pg_trigger WHERE tgname = 'follow'")


@pytest.mark.parametrize("then", ["a migration", "the next copy"])
async def test_what_a_crash_leaves_stops_nothing(filled: Desk, server: Server, monkeypatch, then: str):
    with monkeypatch.context() as crashing, pytest.raises(Unavailable):
        after_the_copy(crashing, lambda table: table == "jobs" and server.node.kill())
        rewrite(server)
    server.revive()
    assert server.sql("SELECT 1 FROM pg_trigger WHERE tgname = 'follow'")
    ledger = filled.open()
    if then == "a migration":
        scripts = schema.scripts() | {"9999_later.sql": "ALTER TABLE jobs ADD later int DEFAULT 5;"}
        monkeypatch.setattr(schema, "scripts", lambda: scripts)
        await ledger.migrate()
    filled.ledger = ledger
    await filled.finished()
    before = rows(server)
    rewrite(server)
    assert rows(server) == before and not server.sql("SELECT 1 FROM pg_trigger WHERE tgname = 'follow'")


async def test_the_planner_keeps_no_sample_of_what_users_wrote(filled: Desk, server: Server):
    """N3122."""
    server.sql("""UPDATE jobs SET key = 'PLANTED' || id, a_name = 'PLANTED', b_name = 'PLANTED';
        UPDATE cohorts SET key = 'PLANTED' || id, source = 'PLANTED'; ANALYZE""")
    samples = "SELECT attname FROM pg_stats own WHERE own::text ~ 'PLANTED'"
    assert len(server.sql(samples)) == 5
    server.sql("UPDATE jobs SET deleted_at = now(), a_name = NULL, b_name = NULL, key = NULL")
    server.sql("UPDATE cohorts SET key = NULL, source = NULL")
    rewrite(server)
    assert not server.sql(samples)
