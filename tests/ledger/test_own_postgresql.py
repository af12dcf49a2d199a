"""The ledger and its dumps depend neither on the history of an operator's PostgreSQL nor on its defaults."""

import asyncio
import contextlib
import secrets
import subprocess
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path

import msgspec
import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from kinmul.bundled.postgres import server as postgres
from kinmul.config import External
from kinmul.errors import Refused, Unavailable
from kinmul.ledger import connect, dump, schema
from kinmul.ops.backup.archive import file_digest
from tests.cluster import wait_until
from tests.ledger.desk import Desk, Server

NAME = "Malmö"
Opener = Callable[..., Awaitable[Desk]]


class Database(Server):
    """An empty schema on a running server. Only another encoding gets a database, which takes far longer."""

    def __init__(self, server: Server, encoding: str = "UTF8", *defaults: str) -> None:
        self.name = name = f"own_{secrets.token_hex(4)}"
        if encoding == "UTF8":
            server.sql(f"CREATE SCHEMA {name}")
            options = (each.replace(" ", "\\ ") for each in (f"search_path={name}", *defaults))
            self.dsn = make_conninfo(connect.dsn(server.config), options="-c " + " -c ".join(options))
        else:
            server.sql(f"CREATE DATABASE {name} TEMPLATE template0 ENCODING '{encoding}'")
            self.dsn = make_conninfo(connect.dsn(server.config), dbname=name)
        external = External(ledger_dsn=self.dsn)
        self.config = msgspec.structs.replace(server.config, nodes=(), external=external)


@pytest.fixture
async def migrated(server: Server) -> AsyncIterator[Opener]:
    desks: list[Desk] = []

    async def open_desk(database: Database | None = None) -> Desk:
        desks.append(Desk(database or Database(server)))
        await desks[-1].ledger.migrate()
        return desks[-1]

    yield open_desk
    for desk in desks:
        desk.close()


async def fill(desk: Desk) -> Desk:
    await desk.furnish()
    await desk.enrol_holders()
    await desk.finished(await desk.cohort(name=NAME))
    return desk


@contextlib.contextmanager
def absent_standby(server: Server) -> Iterator[None]:
    superuser = make_conninfo(connect.dsn(server.config), user=connect.SUPERUSER)
    with psycopg.connect(superuser, autocommit=True) as connection:
        try:
            connection.execute("ALTER SYSTEM SET synchronous_standby_names = absent")
            connection.execute("SELECT pg_reload_conf()")
            yield
        finally:
            connection.execute("ALTER SYSTEM RESET synchronous_standby_names")
            connection.execute("SELECT pg_reload_conf()")


def restore(desk: Desk, dumped: dump.Dump, files: list[Path] | None = None) -> None:
    rows = {path: file_digest(path) for path in files or dumped.files}
    dump.load(desk.server.config, rows, dumped.migrations, [])


async def contents(desk: Desk) -> tuple[object, ...]:
    cohorts = await desk.ledger.cohorts.visible("ann")
    assert [cohort.name for cohort in cohorts] == [NAME]
    cohorts = [msgspec.structs.replace(cohort, revision=0) for cohort in cohorts]  # a restore gives new ones
    return cohorts, await desk.ledger.jobs.newest("ann", None, None, 10)


def test_the_scripts_name_every_table_after_those_that_it_refers_to(desk: Desk):
    names = schema.tables(schema.scripts())
    made = desk.server.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
    unlogged = "uncrashed", "archive_leases", "gateways", "pulses", "wanted_segments"
    assert sorted([*names, "migrations", *unlogged]) == sorted(made)
    references = """SELECT ARRAY[conrelid, confrelid]::regclass[]::text[] FROM pg_constraint
        WHERE contype = 'f' AND connamespace = 'public'::regnamespace"""
    assert all(names.index(table) >= names.index(target) for table, target in desk.server.sql(references))


async def test_a_database_that_was_moved_with_pg_dump_is_restored(
    server: Server, migrated: Opener, tmp_path: Path
):
    async def moved(desk: Desk) -> Desk:
        tools, database = postgres.programs(server.config), desk.server
        script = subprocess.check_output([tools / "pg_dump", "--schema", database.name, database.dsn])
        server.sql(f"DROP SCHEMA {database.name} CASCADE")
        subprocess.check_output([tools / "psql", "-v", "ON_ERROR_STOP=1", database.dsn], input=script)
        return await migrated(database)

    origin, fresh = await moved(await fill(await migrated())), await moved(await migrated())
    dumped = dump.write(origin.server.config, tmp_path)
    restore(fresh, dumped, sorted(dumped.files))  # as an earlier version listed them
    assert await contents(fresh) == await contents(origin)


async def test_blocks_of_sample_ids_are_restored_and_held_to_the_quota(migrated: Opener, tmp_path: Path):
    origin, blocks = await fill(await migrated()), dict.fromkeys(range(300), bytes(range(256)))
    upload = await origin.ledger.cohorts.begin("ann", "large", 70_000, 4, 70_000)
    stored = "SELECT stored_bytes('ann')"
    [before] = origin.server.sql(stored)
    with pytest.raises(Refused, match="part of the cohort's sample IDs"):
        await origin.open(quota_bytes=before + 299 * 256).id_blocks.add("ann", upload.id, "d", blocks)
    await origin.ledger.id_blocks.add("ann", upload.id, "d", blocks)
    restore(fresh := await migrated(), dump.write(origin.server.config, tmp_path))
    assert await fresh.ledger.id_blocks.get(upload.id, "d", range(301)) == blocks
    assert fresh.server.sql(stored) == origin.server.sql(stored) == [before + 300 * 256]


async def test_a_schema_whose_name_needs_quotes_holds_a_ledger(server: Server, migrated: Opener):
    database = Database(server)
    server.sql(f'ALTER SCHEMA {database.name} RENAME TO "My {database.name}"')
    database.dsn = make_conninfo(database.dsn, options=f'-c search_path="My\\ {database.name}"')
    database.config = msgspec.structs.replace(database.config, external=External(ledger_dsn=database.dsn))
    await contents(await fill(await migrated(database)))


@pytest.mark.parametrize("kind", [["LATIN1"], ["SQL_ASCII"], ["UTF8", "DateStyle=SQL,DMY"]])
async def test_a_database_of_another_encoding_or_style_is_restored(
    server: Server, migrated: Opener, tmp_path: Path, kind: list[str]
):
    origin = await fill(await migrated(Database(server, *kind)))
    dump.begin_snapshot(origin.server.config, "first")
    restore(fresh := await migrated(), dump.write(origin.server.config, tmp_path))
    assert await contents(fresh) == await contents(origin)


async def test_an_earlier_versions_snapshot_in_latin1_is_restored_once_that_is_known(
    server: Server, migrated: Opener, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
):
    origin, fresh, alike = await fill(await migrated()), await migrated(), Database(server, "LATIN1")
    dumped = dump.write(origin.server.config, tmp_path)
    for path in dumped.files:
        path.write_bytes(path.read_text("utf-8").encode("latin-1"))
    restore(same := await migrated(alike), dumped)
    with pytest.raises(Refused, match="PGCLIENTENCODING"):
        restore(fresh, dumped)
    monkeypatch.setenv("PGCLIENTENCODING", "LATIN1")
    restore(fresh, dumped)
    assert await contents(fresh) == await contents(same) == await contents(origin)


async def test_the_operators_own_tables_are_neither_dumped_nor_emptied(migrated: Opener, tmp_path: Path):
    origin, fresh = await fill(await migrated()), await migrated()
    origin.server.sql("CREATE TABLE phenotypes AS SELECT 1 AS height")
    fresh.server.sql("CREATE TABLE consents AS SELECT 2 AS form")
    restore(fresh, dump.write(origin.server.config, tmp_path))
    assert fresh.server.sql("TABLE consents") == [2] and not list(tmp_path.glob("phenotypes*"))


async def test_the_time_that_a_snapshot_lay_in_its_folder_expires_nothing(migrated: Opener, tmp_path: Path):
    origin, fresh = await fill(await migrated()), await migrated()
    expiring = await origin.finished(through=origin.open(keep_tables_s=3600))
    upload = await origin.ledger.cohorts.begin("ann", "key", 1, 1, 1)
    origin.server.sql("""UPDATE jobs SET expires_at = expires_at - interval '1 year';
        UPDATE cohorts SET touched_at = touched_at - interval '1 year'""")
    restore(fresh, dump.write(origin.server.config, tmp_path))
    await fresh.ledger.garbage.collect()
    assert await fresh.ledger.tables.get("ann", expiring)
    assert await fresh.ledger.cohorts.touch("ann", upload.id)
    assert fresh.server.sql("SELECT id FROM jobs WHERE expires_at < now() + interval '1 hour'") == [expiring]


@pytest.mark.usefixtures("long_deadline")
@pytest.mark.parametrize("level", ["repeatable read", "serializable"])
async def test_a_call_sees_what_was_committed_while_it_waited_for_its_lock(
    server: Server, migrated: Opener, level: str
):
    database = Database(server, "UTF8", f"default_transaction_isolation={level}")
    ledger = (await migrated(database)).open(quota_bytes=100)
    waiting = "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
    with psycopg.connect(database.dsn) as holder:
        holder.execute("SELECT FROM users FOR UPDATE")
        calls = (ledger.cohorts.begin("admin", key, 1, 1, 60) for key in "ab")
        uploads = asyncio.gather(*calls, return_exceptions=True)
        await asyncio.to_thread(wait_until, lambda: len(server.sql(waiting)) == 2, "both uploads to wait")
    assert sorted(type(outcome).__name__ for outcome in await uploads) == ["Refused", "UploadRecord"]
    with connect.short_connection(database.config) as connection:
        assert connection.execute("SHOW transaction_isolation").fetchone() == ("read committed",)


@pytest.mark.usefixtures("long_deadline")
async def test_a_cancelled_wait_for_a_standby_is_noticed_where_warnings_are_hidden(
    server: Server, migrated: Opener
):
    ledger = (await migrated(Database(server, "UTF8", "client_min_messages=error"))).ledger
    cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"

    async def read_until_refused() -> None:
        while True:  # the server takes a moment to begin waiting for its standby
            await ledger.identity()

    with absent_standby(server):
        reading = asyncio.create_task(read_until_refused())
        await asyncio.to_thread(wait_until, lambda: server.sql(cancel), "a commit to wait")
        with pytest.raises(Unavailable, match="no standby"):
            await asyncio.wait_for(reading, 60)
