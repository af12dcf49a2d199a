"""Every port of the ledger and of etcd needs a credential, and with TLS on none speaks in the clear."""

import contextlib
import socket
import ssl
from collections.abc import Iterator
from pathlib import Path

import msgspec
import psutil
import psycopg
import pytest

from kinmul.bundled.postgres import server as postgres
from kinmul.config import PORTS, Config
from kinmul.ledger import connect
from kinmul.net import certificates
from kinmul.ops.nodes import etcd_node
from kinmul.supervision import credentials
from kinmul.supervision.children import NodeFailed
from tests.ops.ledgers import Ledgers, configuration, running


def with_tls(config: Config) -> Config:
    return msgspec.structs.replace(config, tls=certificates.new_authority(config.cluster_id, ["127.0.0.1"]))


@contextlib.contextmanager
def running_with_tls(replicas: int, root: Path) -> Iterator[Ledgers]:
    config = with_tls(configuration(replicas))
    try:
        postgres.programs(config), etcd_node.program(config)
    except NodeFailed as absent:
        pytest.skip(str(absent))
    with running(config, root) as started:
        yield started


def family(ledgers: Ledgers) -> list[psutil.Process]:
    roots = [psutil.Process(process.pid) for process in ledgers.processes.values()]
    return [process for root in roots for process in (root, *root.children(recursive=True))]


def answer(port: int, context: ssl.SSLContext | None) -> bytes:
    with (
        contextlib.suppress(OSError),
        socket.create_connection(("127.0.0.1", port), 10) as plain,
        context.wrap_socket(plain, server_hostname="127.0.0.1") if context else plain as link,
    ):
        link.sendall(b"GET /version HTTP/1.0\r\n\r\n")
        return link.recv(1000)
    return b""


def test_only_the_clusters_own_certificates_get_an_answer(ledgers: Ledgers, tmp_path: Path) -> None:
    owned = {node.port + offset for node in ledgers.config.nodes for offset in range(PORTS[node.role])}
    listening = set()
    for process in family(ledgers):
        with contextlib.suppress(psutil.NoSuchProcess):
            listening |= {one.laddr.port for one in process.net_connections() if one.status == "LISTEN"}
    assert listening == owned

    node = ledgers.etcds[0]
    own = credentials.issue(ledgers.config, node, tmp_path).context(server=False)
    foreign = credentials.issue(configuration(1), node, tmp_path).context(server=False)
    anonymous = ssl.create_default_context()
    for context in (foreign, anonymous):
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    for port in owned - {replica.port for replica in ledgers.replicas}:
        assert answer(port, own)
        assert not answer(port, foreign)
        assert not answer(port, anonymous)
        assert answer(port, None)[:12] in (b"", b"HTTP/1.0 400") or answer(port, None)[0] == 0x15  # TLS alert
    for replica in ledgers.replicas:
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            psycopg.connect(connect.dsn_of(ledgers.config, (replica,)), password="guess")


def test_the_password_is_in_no_log_and_no_command_line(ledgers: Ledgers) -> None:
    texts = [log.read_text() for log in ledgers.root.rglob("*.log")]
    for process in family(ledgers):
        with contextlib.suppress(psutil.NoSuchProcess):
            texts += process.cmdline()
    assert not any(ledgers.config.secrets.ledger_password in text for text in texts)


@pytest.mark.parametrize("replicas", [1, 3])
def test_with_tls_postgresql_speaks_nothing_else_and_survives_a_kill(replicas: int, tmp_path: Path) -> None:
    with running_with_tls(replicas, tmp_path) as ledgers:
        dsn = connect.dsn(ledgers.config)
        with pytest.raises(psycopg.OperationalError, match="no encryption"):
            psycopg.connect(dsn, sslmode="disable")
        with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
            psycopg.connect(connect.dsn(with_tls(ledgers.config)))
        assert ledgers.ask("SELECT ssl FROM pg_stat_ssl JOIN pg_stat_replication USING (pid)") == [True] * (
            replicas - 1
        )
        primary, *_ = ledgers.roles()
        ledgers.kill(primary)
        ledgers.write(replicas - 1)
        ledgers.revive()
        assert not ledgers.lost()


def test_tls_without_the_distributions_etcd_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PATH", "")
    with pytest.raises(NodeFailed, match="apt-get install etcd-server"):
        etcd_node.program(with_tls(configuration(3)))
