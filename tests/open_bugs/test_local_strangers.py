"""What somebody who has an account on one of a cluster's machines can do."""

import contextlib
import select
import socket
import threading

import psutil
import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from kinmul.ledger import connect
from tests.cluster import tree
from tests.open_bugs.marker import BugShows, open_bug
from tests.ops.ledgers import configuration, running


@pytest.fixture
def ledgers(tmp_path):
    with running(configuration(1), tmp_path) as ledgers:
        yield ledgers


@open_bug("N162")
def test_callers_without_the_password_hold_none_of_the_ledgers_processes(ledgers):
    """It refuses everybody at some 2,200 of them, which is more than a test should start."""
    [node] = ledgers.replicas
    with contextlib.ExitStack() as held:
        for _ in range(100):
            held.enter_context(socket.create_connection((node.host, node.port), 60))
        ledgers.ask("SELECT 1")  # which is accepted after them
        if len(tree(psutil.Process(ledgers.processes[node].pid))) > 100:
            raise BugShows


@open_bug("N1200")
def test_a_relay_to_the_ledger_reads_no_statement(ledgers):
    [node], heard = ledgers.replicas, bytearray()

    def relay():
        with server.accept()[0] as near, socket.create_connection((node.host, node.port)) as far:
            while data := (end := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                heard.extend(data)
                (far if end is near else near).sendall(data)

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=relay, daemon=True).start()
        dsn = make_conninfo(connect.dsn(ledgers.config), port=server.getsockname()[1], connect_timeout=60)
        with psycopg.connect(dsn) as connection:
            connection.execute("SELECT 'PATIENT-7'")
    if b"PATIENT-7" in heard:
        raise BugShows
