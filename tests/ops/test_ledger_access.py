"""N1200 and N162: who can overhear the ledger, or reach it at all."""

import os
import select
import shutil
import socket
import threading
from pathlib import Path
from typing import get_args

import psycopg
import pytest
from msgspec.structs import replace
from psycopg.conninfo import make_conninfo

from kinmul.bundled.postgres.server import socket_folder
from kinmul.config import Role
from kinmul.ledger import connect
from kinmul.ops import layout
from kinmul.supervision import ports
from tests import needs
from tests.ops.ledgers import configuration, running, until
from tests.ops.test_machines import HAS_TLS_POSTGRES


@pytest.mark.parametrize(("host", "is_encrypted"), [("db.example", True), ("127.0.0.1", False)])
def test_no_tls_does_not_reach_a_ledger_beyond_loopback(host, is_encrypted):
    config = layout.on_machines(
        dict.fromkeys(get_args(Role), ()), host, drivers=1, tls=False, names=[], settings=[]
    )
    assert config.tls is None and ("verify-ca" in connect.dsn(config)) == is_encrypted


@pytest.mark.skipif(not HAS_TLS_POSTGRES, reason=needs.packages("postgresql"))
@pytest.mark.parametrize("replicas", [1, 3])
def test_a_relay_to_the_ledger_reads_no_statement(tmp_path, replicas):
    def relay():
        with server.accept()[0] as near, socket.create_connection((node.host, node.port)) as far:
            while data := (end := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                heard.extend(data)
                (far if end is near else near).sendall(data)

    with (
        running(replace(configuration(replicas), ledger_tls=True), tmp_path) as ledgers,
        socket.create_server(("127.0.0.1", 0)) as server,
    ):
        node, heard = ledgers.replicas[0], bytearray()
        own = make_conninfo(connect.dsn_of_node(ledgers.config, node), connect_timeout=60)
        threading.Thread(target=relay, daemon=True).start()
        with psycopg.connect(own, port=server.getsockname()[1]) as connection:
            assert connection.execute("SELECT 'PATIENT-7'").fetchone() == ("PATIENT-7",)
        assert heard and b"PATIENT-7" not in heard
        with pytest.raises(psycopg.OperationalError, match="no encryption"):  # nor may a standby do without
            psycopg.connect(own, sslmode="disable")


def test_the_only_ledger_of_up_has_a_private_socket_and_no_port(tmp_path):
    options = dict.fromkeys(("worker_nodes", "coordinators", "drivers"))
    made = layout.on_this_machine(
        tmp_path / "cluster.toml", workers=2, replicated=False, tls=False, settings=[], **options
    )
    assert made.ledger_socket == socket_folder(tmp_path) and not made.for_pool().ledger_socket
    with running(replace(configuration(1), ledger_socket=made.ledger_socket), tmp_path) as ledgers:
        [node], folder = ledgers.replicas, Path(made.ledger_socket)
        assert not ports.listens(node.host, node.port) and folder.stat().st_mode & 0o077 == 0
        ledgers.kill(node)
        lock = folder / f".s.PGSQL.{node.port}.lock"
        lock.write_text("\n".join([str(os.getpid()), *lock.read_text().split("\n")[1:]]))
        ledgers.start(node)
        assert until("the ledger to answer", lambda: ledgers.ask("SELECT 1"))
        shutil.rmtree(folder)  # N2905: somebody has cleared /tmp
        assert until("the ledger to answer again", lambda: ledgers.ask("SELECT 1")) and not ledgers.lost()


@pytest.mark.skipif(not HAS_TLS_POSTGRES, reason=needs.packages("postgresql"))
def test_a_ledger_with_tls_and_its_callers_take_nothing_from_the_home_folder(tmp_path, monkeypatch):
    """N2906. A certificate that cannot be used stops libpq, as does a folder that it may not enter."""
    (tmp_path / "home/.postgresql").mkdir(parents=True)
    (tmp_path / "home/.postgresql/postgresql.crt").write_text("not a certificate")
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    with running(replace(configuration(3), ledger_tls=True), tmp_path) as ledgers:
        assert ledgers.ask("SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()") == [True]
