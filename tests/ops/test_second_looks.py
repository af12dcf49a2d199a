"""N2901: a suspicion about a ledger's disk is confirmed first, and can be taken back or accepted."""

import os
import shutil
import subprocess
from datetime import UTC, datetime

import numpy as np
import pytest

import kinmul
from kinmul.bundled.postgres import blanks, commit_log, damage
from kinmul.ledger import connect
from kinmul.ledger.replicas import files, rewriting
from tests import sound_disks
from tests.cluster import KINMUL, running, wait_until
from tests.ops.test_lost_blocks import ask, connected, files_of, original, server, unexamined, write

__all__ = ["original", "server", "unexamined"]


def test_a_loss_that_a_flush_mends_is_none(server, monkeypatch):
    """The detector is made blind to the log, so it misses every block that is only in memory."""
    monkeypatch.setattr(blanks.wal, "changed_blocks", lambda *_: set())
    with connected(server) as connection:
        connection.execute("CREATE TABLE new AS SELECT generate_series(1, 999) AS n; CREATE INDEX ON new (n)")
        damage._ask_postgres(server)
        assert damage._lost_blocks(server)
        assert not damage.examine(server)


@pytest.mark.parametrize("part", ["table", "commit log", "file"])
def test_data_counts_again_once_the_disk_gives_it_back(server, part):
    file = server.data / ("pg_xact/0000" if part == "commit log" else files_of(server)[0])
    whole = file.read_bytes()
    file.unlink() if part == "file" else write(file, bytes(8192))
    with connected(server):
        damage.examine_running(server)
    assert damage.examine(server) and damage.examine(server) and not server.has_data
    file.write_bytes(whole)
    assert not damage.examine(server) and server.has_data


def test_data_that_cannot_be_examined_stays_aside(server):
    server.damage.write_text("a block is lost")
    for file in server.data.glob("pg_wal/0*"):
        file.unlink()
    assert damage.examine(server)


def test_a_spare_file_of_the_log_does_not_stop_an_examination(server):
    """N2910. PostgreSQL makes them ahead of time, and any of them may be the first in the folder's list."""
    for number in range(2, 40):
        with (server.data / f"pg_wal/0000000100000000{number:08X}").open("ab") as spare:
            spare.truncate(16 << 20)
    write(server.data / "pg_xact/0000", bytes(8192))
    assert damage.examine(server)


@pytest.mark.parametrize("has_a_copy", [True, False])
def test_an_accepted_commit_log_gets_its_outcomes_back_and_is_guarded_again(server, has_a_copy):
    """N2912. The last commit is in no copy, and a row that nobody has read relies on its status."""
    for number in 1000, 1001:
        ask(server, f"INSERT INTO t VALUES ({number})")
        if not has_a_copy:
            shutil.rmtree(server.data / commit_log._COPIES)
        write(server.data / "pg_xact/0000", bytes(8192))
        assert damage.examine(server)
        damage.accept(server)
        damage.examine_stopped(server)
        assert server.has_data and ask(server, "SELECT max(n) FROM t") == [str(number)]


@pytest.mark.parametrize("content", [bytes(8192), b"rot"], ids=["blank", "rotten"])
def test_an_accepted_blocks_keys_lead_to_no_new_row_and_it_is_guarded_again(server, content):
    """N2911."""
    heap = server.data / files_of(server)[0]
    write(heap, content, 4 * 8192)
    server.damage.write_text("a block is lost")
    damage.accept(server)
    with connected(server) as connection:
        assert rewriting.reindex_after_loss(server.config)
        connection.execute("INSERT INTO t SELECT generate_series(2001, 2100); SET enable_seqscan = off")
        assert connection.execute("SELECT n FROM t WHERE ctid = '(4,1)'").fetchall() == [(2001,)]
        assert connection.execute("SELECT ctid FROM t WHERE n BETWEEN 905 AND 999").fetchall() == []
        assert not damage.examine_running(server)
    write(heap, bytes(8192), 4 * 8192)
    assert damage.examine(server)


def test_a_row_whose_long_value_was_lost_goes_and_the_others_can_be_dumped(server):
    """N2919."""
    text = "SELECT string_agg(md5(n::text), '') FROM generate_series(1, 2000) n"
    ask(server, "CREATE TABLE long (n int PRIMARY KEY, value text)")
    ask(server, *(f"INSERT INTO long SELECT {number}, ({text})" for number in (1, 2)))
    [file] = ask(server, "SELECT pg_relation_filepath(reltoastrelid) FROM pg_class WHERE relname = 'long'")
    write(server.data / file, bytes(8192), 8192)
    damage.examine_stopped(server)
    damage.accept(server)
    with connected(server) as connection:
        rewriting.reindex_after_loss(server.config)
        assert connection.execute("SELECT n, length(value) FROM long").fetchall() == [(2, 64_000)]


def test_an_accepted_loss_hides_no_later_one(server):
    heap = server.data / files_of(server)[0]
    write(heap, bytes(8192))
    assert damage.examine(server)
    damage.accept(server)
    damage.examine_stopped(server)
    assert server.has_data
    write(heap, bytes(8192), 8192)
    assert damage.examine(server) and "block 1 " in server.first_loss()


@pytest.mark.parametrize("is_rotten", [False, True])
def test_a_failed_checksum_counts_only_if_a_block_still_fails(server, monkeypatch, is_rotten):
    monkeypatch.setattr(connect, "is_replicated", lambda _: True)
    moment, searches, search = datetime.now(UTC), [], damage._rotten_blocks
    monkeypatch.setattr(files, "ask", lambda *_: files.Files(damage._listed(server), moment, moment))
    monkeypatch.setattr(damage, "_rotten_blocks", lambda server: searches.append(1) or search(server))
    if is_rotten:
        write(server.data / files_of(server)[0], b"rot", 5000)
    assert damage.examine_running(server) == is_rotten == damage.examine_running(server)
    assert len(searches) == (2 if is_rotten else 1)
    assert damage.examine(server) == is_rotten


def test_a_start_after_a_crash_keeps_no_old_log_for_later_use(server):
    """N2904."""
    with connected(server) as connection:
        for _ in range(4):
            connection.execute("INSERT INTO keyless VALUES ('PATIENT-7'); SELECT pg_switch_wal()")
        os.kill(int((server.data / "postmaster.pid").read_text().split()[0]), 3)
        wait_until(lambda: not (server.data / "postmaster.pid").exists(), "the crash")
        connection.close()
    damage.examine_stopped(server)
    assert not any(b"PATIENT-7" in file.read_bytes() for file in server.data.glob("pg_wal/0*"))
    assert ask(server, "SELECT count(*) FROM keyless WHERE name = 'PATIENT-7'") == ["4"]


def test_the_operator_can_go_on_with_the_only_ledger_and_every_token_then_ends(tmp_path):
    with running(workers=2) as cluster:
        admin, ledger, calls = cluster.connect(), cluster["ledger-0"], np.eye(4, dtype=np.int8)
        token, job = admin.add_user("ada"), admin.submit(admin.upload(calls))
        job.wait(archived=True)
        with connect.short_connection(cluster.config) as link:
            [(heap,)] = link.execute("SELECT pg_relation_filepath('cohorts')")
        ledger.stop()
        sound_disks.spoiling(ledger.name)
        write(ledger.dir / "data" / heap, bytes(8192))
        ledger.restart()
        wait_until(lambda: not ledger.alive, "the ledger to refuse")

        def run(*command):
            argv = [*KINMUL, *command, "--config", cluster.dir / "cluster.toml"]
            return subprocess.run(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

        assert "table cohorts" in (said := run("doctor").stdout) and "accept-loss" in said
        assert "once more" in run("accept-loss").stdout
        ledger.restart()
        wait_until(lambda: "has gone back" in run("doctor").stdout, "the ledger to wait for the operator")
        with pytest.raises(kinmul.Unavailable):
            kinmul.connect(cluster.url, token=token, timeout=3).me()
        assert "1 tokens" in (said := run("accept-loss").stdout), said
        cluster.revive()
        assert np.array_equal(admin.job(job.id).result()[:, :], calls)
        with pytest.raises(kinmul.Refused, match="token"):
            cluster.connect(token).me()
        assert (done := run("backup", tmp_path)).returncode == 0, done.stdout
    with running(workers=2) as cluster:
        assert (done := run("restore", tmp_path)).returncode == 0, done.stdout
        assert np.array_equal(cluster.connect().job(job.id).result()[:, :], calls)
