"""The ledger behind PgBouncer, and at every form of address that libpq knows."""

import asyncio
import contextlib
import os
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import msgspec
import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from kinmul.config import Config, External
from kinmul.errors import Unavailable
from kinmul.ledger import connect, dump
from kinmul.ledger.database import Database
from kinmul.ledger.records import room
from tests import needs
from tests.cluster import local_configuration, wait_until
from tests.ledger.desk import Desk, Server

LEFT_IN_THE_SESSION = """SELECT name FROM pg_settings WHERE source = 'session' AND setting <> reset_val
    UNION SELECT name FROM pg_prepared_statements UNION SELECT pg_listening_channels()
    UNION SELECT locktype FROM pg_locks WHERE locktype = 'advisory'"""


def at(server: Server, dsn: str) -> Config:
    dsn = make_conninfo(dsn, user=connect.USER, password=server.config.secrets.ledger_password)
    return msgspec.structs.replace(server.config, nodes=(), external=External(ledger_dsn=dsn))


class Pooler(Server):
    """PgBouncer in transaction mode. It has a single session, which everybody therefore shares."""

    def __init__(self, server: Server) -> None:
        self.port = local_configuration({"ledger": 1}).nodes[0].port
        self.config = at(server, f"host=127.0.0.1 port={self.port}")

    def answers(self) -> bool:
        with contextlib.suppress(psycopg.OperationalError):
            return bool(self.sql("SELECT 1"))
        return False


@pytest.fixture
def pooler(server: Server) -> Iterator[Pooler]:
    pooler, [node] = Pooler(server), server.config.nodes
    with tempfile.TemporaryDirectory(prefix="kinmul-test-") as folder:
        Path(folder).chmod(0o755)
        Path(folder, "users").write_text(f'"{connect.USER}" "{server.config.secrets.ledger_password}"\n')
        Path(folder, "ini").write_text(
            f"[databases]\n* = host={node.host} port={node.port}\n[pgbouncer]\nlisten_addr=127.0.0.1\n"
            f"listen_port={pooler.port}\nunix_socket_dir=\nauth_type=scram-sha-256\nauth_file=users\n"
            "pool_mode=transaction\ndefault_pool_size=1\nserver_login_retry=0\n"
        )
        account = None if os.geteuid() else "nobody"
        with subprocess.Popen(["pgbouncer", "--quiet", "ini"], cwd=folder, user=account) as process:
            try:
                wait_until(pooler.answers, "the pooler")
                yield pooler
            finally:
                process.kill()


@pytest.fixture
async def pooled(server: Server, pooler: Pooler):
    server.sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    with contextlib.closing(Desk(pooler)) as desk:
        await desk.furnish()
        await desk.enrol_holders()
        yield desk


@needs.program("pgbouncer")
class TestBehindAPooler:
    async def test_jobs_measurements_dumps_and_restores_leave_nothing_in_the_session(
        self, server: Server, pooled: Desk, tmp_path: Path
    ):
        config, job = pooled.server.config, await pooled.finished()
        room.report(config, 1 << 40, 1 << 40, 1 << 40)
        dumped = dump.write(config, tmp_path)
        server.sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        await pooled.ledger.migrate()
        dump.load(config, dumped.rows, dumped.migrations, ["first", "second"])
        assert await pooled.ledger.tables.get("ann", job)
        assert pooled.server.sql(LEFT_IN_THE_SESSION) == []

    async def test_a_job_is_accepted_durably_whatever_others_left_in_the_session(self, pooled: Desk):
        pooled.server.sql("""CREATE TABLE seen (settings text[]);
            CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO seen SELECT
                ARRAY[current_setting('synchronous_commit'), current_setting('transaction_isolation')];
                RETURN NEW; END$$;
            CREATE CONSTRAINT TRIGGER note AFTER INSERT ON jobs INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION note();
            SET synchronous_commit = off; SET default_transaction_isolation = serializable""")
        await pooled.job()
        assert pooled.server.sql("TABLE seen") == [["on", "read committed"]]

    async def test_the_end_of_each_job_is_heard_once(self, pooled: Desk):
        async with contextlib.aclosing(pooled.ledger.jobs.endings()) as endings:
            for _ in range(2):
                heard = asyncio.ensure_future(anext(endings))
                job = await pooled.done()
                assert await asyncio.wait_for(heard, 30) == (job, "done")
        assert pooled.server.sql(LEFT_IN_THE_SESSION) == []

    async def test_a_server_that_has_restarted_is_not_used_before_it_is_compared(
        self, server: Server, pooled: Desk
    ):
        ledger = pooled.open()
        ledger.guard()
        await ledger.marks.agreed(await ledger.marks.position())
        await ledger.identity()
        with contextlib.ExitStack() as stack:
            command = stack.enter_context(connect.short_connection(pooled.server.config, 300))
            server.stop()
            server.start()
            wait_until(pooled.server.answers, "the pooler to find the server")
            with pytest.raises(psycopg.OperationalError, match="another server"):
                command.execute("DELETE FROM members")
            with pytest.raises(psycopg.OperationalError, match="another server"), command.transaction():
                command.execute("DELETE FROM members")
        assert server.sql("SELECT count(*) FROM members") == [3]
        with pytest.raises(Unavailable, match="started anew"):
            await ledger.identity()
        await ledger.marks.agreed(await ledger.marks.position())
        await ledger.identity()


async def test_a_call_that_has_lost_time_elsewhere_still_says_why_it_was_held_up(desk: Desk, monkeypatch):
    monkeypatch.setattr("kinmul.ledger.marks.COMPARISON_S", 600)  # so the call's own deadline comes first
    (ledger := desk.open()).guard()
    with pytest.raises(Unavailable, match="started anew"):
        await ledger.identity()


@pytest.mark.parametrize(
    ("dsn", "environment"),
    [
        ("host=127.0.0.2,127.0.0.1 port={0},{0}", {}),
        ("host=127.0.0.2,127.0.0.1 port={0}", {}),
        ("hostaddr=127.0.0.2,127.0.0.1 port={0}", {}),
        ("host=one.invalid,127.0.0.1 hostaddr=127.0.0.2, port={0}", {}),
        ("host=/nowhere,,gone.invalid,127.0.0.2,localhost port={0}", {}),
        ("postgresql://127.0.0.2:{0},[::1]:{0},127.0.0.1:{0}/kinmul", {}),
        ("host=both.invalid port={0}", {}),
        ("service=ledger", {}),
        ("", {"PGSERVICE": "ledger"}),
        ("", {"PGHOST": "127.0.0.2,127.0.0.1", "PGPORT": "{0}"}),
    ],
)
async def test_a_frozen_host_does_not_hide_the_primary(
    server: Server, dsn, environment, tmp_path, monkeypatch
):
    port, resolve = server.config.nodes[0].port, socket.getaddrinfo

    def look_up(host, *arguments, **options):
        if host == "gone.invalid":
            raise socket.gaierror
        hosts = ["127.0.0.2", "127.0.0.1"] if host == "both.invalid" else [host]
        return [found for each in hosts for found in resolve(each, *arguments, **options)]

    def ask_as_a_command():
        with connect.short_connection(config) as connection:
            return connection.execute("SELECT 1").fetchall()

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    (tmp_path / "services").write_text(f"[ledger]\nhost=127.0.0.2,127.0.0.1\nport={port}\n")
    for name, value in (environment | {"PGSERVICEFILE": str(tmp_path / "services")}).items():
        monkeypatch.setenv(name, value.format(port))
    config = at(server, dsn.format(port))
    with socket.create_server(("127.0.0.2", port)), contextlib.closing(Database(config, 2)) as database:
        assert await database.run("SELECT 1 AS one") == [{"one": 1}]
        assert await asyncio.to_thread(ask_as_a_command) == [(1,)]


@pytest.mark.parametrize(
    ("dsn", "cause"),
    [("host=127.0.0.1,127.0.0.2 port=1,2,3", "2 servers, but has 3 in `port`"), ("service=absent", "absent")],
)
async def test_an_address_that_cannot_be_right_is_explained(server: Server, dsn, cause):
    with pytest.raises(Unavailable, match=cause):
        await Database(at(server, dsn), 2).run("SELECT 1")
    with pytest.raises(Unavailable, match=cause), connect.short_connection(at(server, dsn)):
        pass
