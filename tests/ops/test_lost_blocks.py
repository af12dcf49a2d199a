"""N940, N942 and R21: which blocks of a stopped PostgreSQL count as lost."""

import contextlib
import os
import re
import shutil
import signal
import subprocess

import psycopg
import pytest
from msgspec.structs import replace

from kinmul import disks
from kinmul.bundled.postgres import blanks, blocks, commit_log, damage, erasing, wal
from kinmul.bundled.postgres.server import Server, programs, unprivileged
from kinmul.ledger import connect
from kinmul.ledger.replicas import durability, files, positions
from tests.ops.ledgers import configuration, running, until
from tests.ops.postgres_ha.test_blank_blocks import meet_a_blank_block


def ask(server, *statements):
    said = server._run(
        "postgres", "--single", "-D", server.data, connect.DATABASE, stdin="\n".join(statements) + "\n"
    )
    return re.findall(r' = "(.*)"', said)


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    config = configuration(1)
    (server := Server(config, config.nodes_of("ledger")[0], tmp_path_factory.mktemp("ledger"))).create()
    ask(
        server,
        f"SET ROLE {connect.USER}",
        "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 999)",
        "CREATE TABLE keyless (name text); CREATE INDEX by_name ON keyless (name)",
        "INSERT INTO keyless SELECT (n % 700)::text FROM generate_series(1, 3000) n",
    )
    yield server
    shutil.rmtree(server.data)


@pytest.fixture
def unexamined(original, tmp_path):
    """As an earlier release leaves it."""
    server = Server(original.config, original.node, tmp_path)
    shutil.copytree(original.data, server.data)
    yield server
    shutil.rmtree(server.data)


@pytest.fixture
def server(unexamined):
    damage.examine_stopped(unexamined)
    assert not damage.examine(unexamined)
    return unexamined


def files_of(server, table="t"):
    return next(files[1:] for files in damage._listed(server) if files[0] == table)


def write(path, content, at=0):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), content, at)


@contextlib.contextmanager
def connected(server, *more, preloads=True):
    options = ["-D", server.data, "-h", server.node.host, "-p", server.node.port, "-k", ""]
    options += [f"--{key}={value}" for key, value in server.settings().items()]
    argv = unprivileged(programs(server.config) / "postgres", *options, *more)
    with subprocess.Popen(argv, env=os.environ | (server.preloading() if preloads else {})) as postgres:
        try:
            until("PostgreSQL to start", lambda: server.says("ready"))
            with psycopg.connect(
                connect.dsn(server.config), user=connect.SUPERUSER, autocommit=True
            ) as connection:
                yield connection
        finally:
            postgres.send_signal(signal.SIGINT)


@pytest.mark.parametrize("how", ["zeroed", "cut off"])
def test_a_block_with_rows_is_missed(server, how):
    heap, _ = files_of(server)
    with (server.data / heap).open("r+b") as file:
        file.write(bytes(8192)) if how == "zeroed" else file.truncate(8192)
    assert damage.examine(server) and not server.has_data


@pytest.mark.parametrize("how", ["table gone", "index gone", "index empty"])
def test_a_whole_file_is_missed(server, how):
    file = server.data / files_of(server)[how.startswith("index")]
    file.unlink() if how.endswith("gone") else file.write_bytes(b"")
    with connected(server):
        assert until("a verdict", lambda: damage.examine_running(server)) and not server.has_data
    assert str(file) in server.damage.read_text()


def test_a_single_ledger_misses_an_emptied_table_and_its_index_before_it_serves(server):
    for file in files_of(server):
        (server.data / file).write_bytes(b"")
    damage.examine_stopped(server)
    assert not server.has_data


def test_files_that_are_dropped_just_after_they_were_listed_are_not_missed(server):
    with connected(server) as connection:
        said = until("the list", lambda: files.ask(server.config, server.node))
        for statement in "DROP TABLE keyless", "CHECKPOINT", "VACUUM FULL t":
            connection.execute(statement)
        assert len(blanks.absent_files(server, said.tables)) >= 3
        assert not damage._lost_files(server, said)


def test_a_torn_block_of_the_index_accuses_nothing(server):
    heap, index = files_of(server)
    with (server.data / index).open("r+b") as file:
        os.pwrite(file.fileno(), b"\1\0" * 2048, 8192 + 2048)
    pointed = {n for block in blocks.of_file(server.data / index) for _, (n, _) in blocks.entries(block)}
    assert max(pointed) * 8192 > (server.data / heap).stat().st_size
    assert not damage.examine(server)


def test_every_block_of_a_table_without_a_key_and_of_each_index_is_missed(server):
    for file in (*files_of(server), *files_of(server, "keyless")):
        whole = (server.data / file).read_bytes()
        assert len(whole) > 3 * 8192
        for at in range(0, len(whole), 8192):
            write(server.data / file, bytes(8192), at)
            assert damage.examine(server), (file, at)
            server.damage.unlink()
            write(server.data / file, whole)
    assert not damage.examine(server)


def test_a_ledger_of_an_earlier_release_is_examined_before_it_serves(unexamined):
    [heap] = ask(unexamined, "SELECT pg_relation_filepath('t')")
    write(unexamined.data / heap, bytes(8192))
    damage.examine_stopped(unexamined)
    assert not unexamined.has_data


@pytest.mark.parametrize("rows", [1, 300])
def test_a_lost_block_that_has_been_filled_again_is_missed(server, rows):
    heap, _ = files_of(server)
    write(server.data / heap, bytes(8192), 4 * 8192)
    first = ask(
        server,
        f"INSERT INTO t SELECT generate_series(2001, 2000 + {rows})",
        "SELECT n FROM t WHERE ctid = '(4,1)'",
    )
    assert first == ["2001"]
    assert damage.examine(server)


def test_a_small_table_keeps_its_rows_if_the_disk_loses_them_while_postgresql_runs(server):
    with connected(server) as connection:
        files.hold_in_memory(server.config, server.node)
        connection.execute("CHECKPOINT")  # or the log would mend the block
        write(server.data / files_of(server)[0], bytes(8192))
        assert connection.execute("SELECT count(*) FROM t").fetchall() == [(999,)]
        assert damage.examine_running(server)


def test_the_log_is_read_once_however_many_tables_have_changed_since_the_checkpoint(server, monkeypatch):
    """A failover waits for the search. With a pass over the log for each file, it took ten seconds."""
    passes, changed_blocks = [], wal.changed_blocks
    monkeypatch.setattr(
        wal, "changed_blocks", lambda *given: passes.append(given[1]) or changed_blocks(*given)
    )
    with connected(server) as connection:
        for number in range(10):
            connection.execute(f"CREATE TABLE new_{number} AS SELECT generate_series(1, 999) AS n")
            connection.execute(f"CREATE INDEX ON new_{number} (n)")
        assert not damage.examine_running(server)
    assert len(passes) == 1 and len(passes[0]) >= 10


def test_a_table_keeps_its_rows_if_it_fits_into_postgresqls_memory(server):
    """It has 885 blocks, and an ordinary scan keeps a table only if that takes under a quarter."""
    ask(server, "INSERT INTO t SELECT generate_series(1000, 199999)", "VACUUM ANALYZE t")
    with connected(server, "--shared_buffers=3400", preloads=False) as connection:
        files.hold_in_memory(server.config, server.node)
        write(server.data / files_of(server)[0], bytes(8192), 200 * 8192)
        assert connection.execute("SELECT n FROM t WHERE ctid = '(200,1)'").fetchone()


@pytest.mark.parametrize("seen", ["read", "written"])
@pytest.mark.parametrize(
    "statement",
    ["SELECT FROM t WHERE n = 45300", "SELECT count(*) FROM t WHERE n::text <> ''", "VACUUM FULL t"],
)
def test_postgresql_stops_at_a_blank_block_of_a_table_that_does_not_fit(server, seen, statement):
    """N1081. That row is in block 200."""
    filling = "INSERT INTO t SELECT generate_series(1000, 199999)"
    if seen == "read":
        ask(server, filling, "ANALYZE t")
    with connected(server, "--shared_buffers=256", "--autovacuum=off", "--enable_indexonlyscan=off") as link:
        if seen == "read":
            assert files.read_large_tables(server.config, server.node)
        else:
            link.execute(filling)
        link.execute("CHECKPOINT")
        write(server.data / files_of(server)[0], bytes(8192), 200 * 8192)
        with pytest.raises(psycopg.OperationalError):
            link.execute(statement)
        until("PostgreSQL to stop", lambda: not (server.data / "postmaster.pid").exists())
    damage.examine_if_requested(server)
    assert "block 200 " in server.first_loss() and not server.search_request.exists()


def test_the_only_ledger_that_meets_a_blank_block_names_it(tmp_path):
    with running(configuration(1), tmp_path) as ledgers:
        [node] = ledgers.replicas
        meet_a_blank_block(ledgers, Server(ledgers.config, node, ledgers.folder(node)))
        assert ledgers.processes[node].wait(150)
        assert "block 0 of the ledger's table large" in ledgers.said(node) and "accept-loss" in ledgers.said(
            node
        )


def test_it_goes_on_by_itself_if_the_search_finds_no_loss(tmp_path):
    """No index leads into that block, as when all its rows had been deleted."""
    with running(configuration(1), tmp_path) as ledgers:
        [node] = ledgers.replicas
        meet_a_blank_block(ledgers, Server(ledgers.config, node, ledgers.folder(node)), indexed_from=100)
        assert until("an answer", lambda: ledgers.ask("SELECT count(*) FROM large WHERE n = 500")) == [1]
        assert ledgers.processes[node].poll() is None


@pytest.mark.parametrize("tls", [False, True], ids=["bundled", "the distribution's"])
def test_postgresql_goes_on_at_the_blank_blocks_that_it_has_made_itself(tmp_path, tls):
    """A table that is filled in bulk grows by more blocks than it needs, also where rows have been before."""
    config = configuration(1)
    server = Server(replace(config, ledger_tls=tls), config.nodes_of("ledger")[0], tmp_path)
    server.create()
    with connected(server, "--shared_buffers=32", "--autovacuum=off") as link:
        link.execute("CREATE TABLE t (n int); CREATE INDEX ON t (n)")
        for emptying in "DELETE FROM t WHERE n >= 0", "TRUNCATE t":
            for rows in 60_000, 30_000, 20_000:
                link.execute("INSERT INTO t VALUES (-1)")
                with link.cursor().copy("COPY t FROM STDIN") as copy:
                    copy.write("".join(f"{n}\n" for n in range(rows)))
                [(heap,)] = link.execute("SELECT pg_relation_filepath('t')")
                link.execute("CHECKPOINT")
                with (server.data / heap).open("ab") as file:  # PostgreSQL 15 does so only under contention
                    file.write(bytes(8192))
                assert link.execute("SELECT count(*) FROM t WHERE n::text <> '-1'").fetchall() == [(rows,)]
                for statement in emptying, "VACUUM t", "CHECKPOINT":
                    link.execute(statement)


@pytest.mark.parametrize(("data", "machine", "held"), [(0, 64, 1), (3, 64, 12), (30, 64, 16), (0, 2, 0.5)])
def test_postgresqls_memory_leaves_room_for_the_data_to_grow(original, tmp_path, data, machine, held):
    (tmp_path / "data/base").mkdir(parents=True)
    with (tmp_path / "data/base/table").open("wb") as file:
        file.truncate(data << 30)
    settings = Server(original.config, original.node, tmp_path, machine << 30).settings()
    assert settings["shared_buffers"] == f"{int(held * 1024)}MB"


def test_a_block_of_a_large_table_that_goes_blank_is_found_by_the_next_search(server):
    """Without the preloaded library, its rows are missed until then."""
    ask(server, "INSERT INTO t SELECT generate_series(1000, 99999)", "ANALYZE t")
    with connected(server, "--shared_buffers=256", preloads=False) as connection:
        files.hold_in_memory(server.config, server.node)
        assert not damage.examine_running(server)
        write(server.data / files_of(server)[0], bytes(8192), 200 * 8192)
        [(rows,)] = connection.execute("SELECT count(*) FROM t")
        assert rows < 99_999 and damage.examine_running(server)


@pytest.mark.parametrize(
    ("kind", "options", "is_named"),
    [("ext4", "rw", True), ("zfs", "rw", False), ("btrfs", "rw", False), ("btrfs", "nodatacow", True)],
)
def test_a_file_system_without_checksums_is_named(server, monkeypatch, kind, options, is_named):
    monkeypatch.setattr(disks, "filesystem", lambda _: disks.Filesystem(kind, frozenset([options])))
    named = f"{server.node.name} lies on {kind}, which keeps no checksums of its data"
    with connected(server):
        assert durability.without_checksums(server.config) == [named] * is_named


def test_a_replica_without_its_marks_counts_as_silent(server):
    with connected(server) as connection:
        connection.execute("CREATE TABLE marks (stored int, issued int, unverified_from int, recalled int)")
        assert positions.marks(server.config, server.node) is None


def test_a_table_that_was_just_rewritten_accuses_nothing(server):
    _, index = files_of(server)
    whole = (server.data / index).read_bytes()
    with connected(server) as connection:
        connection.execute("VACUUM FULL t")
        (server.data / index).write_bytes(whole)  # as if it had crashed between emptying the two files
        assert not damage.examine(server)


def test_a_table_that_has_lost_a_block_is_not_rewritten(server, monkeypatch):
    monkeypatch.setattr(erasing.rewriting, "_WITH_USERS_DATA", ["t"])
    monkeypatch.setattr(erasing, "_LOG_SHARE", 0)
    monkeypatch.setattr(erasing, "_REST_SHARE", -1)
    server.ready.touch()
    with connected(server):
        write(server.data / files_of(server)[0], bytes(8192))
        erasing._erase_if_due(server)
        assert damage.examine_running(server)


def test_a_blank_block_of_the_commit_log_is_missed(server):
    (server.data / "pg_xact/0000").write_bytes(bytes(8192))
    assert damage.examine(server) and not server.has_data


def test_a_blank_block_of_the_commit_log_is_missed_before_it_has_a_copy(unexamined):
    (unexamined.data / "pg_xact/0000").write_bytes(bytes(8192))
    assert damage.examine(unexamined)


def test_the_last_commit_is_missed_although_the_copy_is_from_before_it(server):
    before = (server.data / "pg_xact/0000").read_bytes()
    ask(server, "DELETE FROM t WHERE n = 1")
    (server.data / "pg_xact/0000").write_bytes(before)
    assert damage.examine(server)


@pytest.mark.parametrize("how", ["zeroed", "flipped", "cut off", "removed"])
@pytest.mark.parametrize("folder", ["pg_xact", "pg_multixact/offsets", "pg_multixact/members"])
def test_any_damage_to_what_transactions_did_is_missed(server, folder, how):
    ask(server, "BEGIN; SELECT FROM t WHERE n = 1 FOR KEY SHARE; SAVEPOINT s; UPDATE t SET n = n; COMMIT")
    assert not damage.examine(server)
    whole = (file := server.data / folder / "0000").read_bytes()
    at = len(whole) - len(whole.lstrip(b"\0"))
    flipped = whole[:at] + bytes([whole[at] ^ 0x80]) + whole[at + 1 :]
    file.unlink()
    if how != "removed":
        file.write_bytes({"zeroed": bytes(8192), "flipped": flipped, "cut off": b""}[how])
    assert damage.examine(server)


def test_a_transaction_that_crashed_and_a_damaged_copy_accuse_nothing(server):
    with connected(server) as connection:
        connection.execute("BEGIN; INSERT INTO t SELECT generate_series(1000, 2000)")
        with psycopg.connect(connect.dsn(server.config), autocommit=True) as other:
            other.execute("INSERT INTO t VALUES (0)")
        os.kill(int((server.data / "postmaster.pid").read_text().split()[0]), signal.SIGQUIT)
        until("the crash", lambda: not (server.data / "postmaster.pid").exists())
        connection.close()
    damage.examine_stopped(server)
    assert not damage.examine(server)
    write(server.data / commit_log._COPIES / "pg_xact/0000", b"rot", 8)
    assert not damage.examine(server)
    assert ask(server, "SELECT count(*) FROM t") == ["1000"]


def test_the_commit_log_is_a_ring(tmp_path):
    log, full = commit_log._status_before(5), b"\x55" * 32 * 8192
    assert [log.settled(tmp_path / name, full) for name in ("0FFF", "0000", "0001")] == [full, b"\x55\1", b""]
