"""What somebody without a token can get: another account of the machine, or anybody who can connect."""

import contextlib
import os
import resource
import socket
import stat
import struct
import subprocess
import threading
from collections.abc import Callable, Iterator

import httpx
import msgspec
import psutil
import pytest

import kinmul
from kinmul.errors import Unavailable
from kinmul.ledger import connect
from kinmul.net import tls
from kinmul.ops import layout
from kinmul.ops.admin import admin_client
from tests import health, logs
from tests.cluster import KINMUL, Cluster, local_configuration, wait_until
from tests.ops.products import multiplies

FILES = 400
HALF_A_HELLO = b"\x16\x03\x01\x02\x00\x01"  # the start of a TLS handshake


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """In folders that existed before, as a mounted disk does."""
    directory = tmp_path_factory.mktemp("strangers")
    (directory / "worker-000").mkdir()
    (directory / "worker-000").chmod(0o755)
    directory.chmod(0o777)
    started = Cluster(directory)
    try:
        with logs.watched(directory), health.checked(started):
            started.start("--workers", "2")
            yield started
            started.stop()
    finally:
        started.kill()


@contextlib.contextmanager
def impostor(talk: Callable[[socket.socket], None], port: int = 0) -> Iterator[int]:
    """Serves one connection."""
    with socket.create_server(("127.0.0.1", port)) as server:
        server.settimeout(60)

        def serve() -> None:
            with contextlib.suppress(OSError), server.accept()[0] as connection:
                connection.settimeout(60)
                talk(connection)

        (thread := threading.Thread(target=serve)).start()
        try:
            yield server.getsockname()[1]
        finally:
            thread.join()


def test_folders_that_existed_are_closed_to_other_accounts(cluster):
    assert stat.S_IMODE(cluster["worker-000"].dir.stat().st_mode) == 0o700
    assert stat.S_IMODE(cluster.dir.stat().st_mode) == 0o755


def test_a_folder_of_all_accounts_is_refused_and_left_as_it_is(tmp_path):
    tmp_path.chmod(0o1777)
    done = subprocess.run([*KINMUL, "up", "--dir", tmp_path], capture_output=True, text=True, timeout=60)
    assert done.returncode == 1 and "use a folder inside it" in " ".join(done.stderr.split())
    assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o1777


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
def test_a_folder_of_another_account_is_refused(tmp_path):
    os.chown(tmp_path, 61234, -1)
    done = subprocess.run([*KINMUL, "up", "--dir", tmp_path], capture_output=True, text=True, timeout=60)
    assert done.returncode == 1 and "belongs to another account" in " ".join(done.stderr.split())
    assert not any(tmp_path.iterdir())


def test_an_impostor_gets_no_token_even_if_it_asks_the_coordinator_for_the_proof(cluster):
    heard, [coordinator] = [], cluster.config.nodes_of("coordinator")

    def relay(connection: socket.socket) -> None:
        with socket.create_connection((coordinator.host, coordinator.port), timeout=60) as real:
            while request := connection.recv(4096):
                heard.append(request)
                real.sendall(request)
                connection.sendall(real.recv(65536))

    with impostor(relay) as port, admin_client(cluster.config, 60) as http:
        assert http.get(f"{layout.url(cluster.config, coordinator)}/v1/workers").status_code == 200
        with contextlib.suppress(httpx.ConnectError):
            http.get(f"http://127.0.0.1:{port}/v1/workers")
    assert heard and cluster.token.encode() not in b"".join(heard)


def test_the_ledgers_password_is_not_sent_to_a_listener_that_asks_for_it():
    config, heard = local_configuration({"ledger": 1}), []

    def ask(connection: socket.socket) -> None:
        heard.append(connection.recv(4096))
        connection.sendall(b"R" + struct.pack(">II", 8, 3))  # for the password in the clear
        heard.append(connection.recv(4096))

    with impostor(ask) as port, pytest.raises(Unavailable):
        nodes = tuple(msgspec.structs.replace(node, port=port) for node in config.nodes)
        with connect.short_connection(msgspec.structs.replace(config, nodes=nodes)):
            pass
    assert heard and config.secrets.ledger_password.encode() not in b"".join(heard)


@pytest.mark.parametrize("role", ["coordinator", "store", "worker"])
def test_a_dead_nodes_port_is_kept_from_others(cluster, role):
    node = cluster.role(role)[0]
    node.kill()
    try:
        with pytest.raises(OSError, match="in use"):
            socket.create_server(("127.0.0.1", node.ports[0])).close()
    finally:
        cluster.revive()


def listener_of(cluster: Cluster, port: int) -> psutil.Process:
    [process] = {
        process
        for node in cluster.nodes
        if port in node.ports
        for process in node.processes()
        for each in process.net_connections()
        if each.status == "LISTEN" and each.laddr.port == port
    }
    return process


@pytest.mark.parametrize("role", ["coordinator", "worker", "head"])
def test_half_sent_requests_leave_descriptors_for_jobs_and_users(cluster, role):
    node = cluster.config.nodes_of(role)[0]
    port = node.driver_ports[0] if role == "head" else node.port
    url = f"{'http' if role == 'coordinator' else 'https'}://{node.host}:{port}/v1/jobs"
    server, trust = listener_of(cluster, port), tls.pool_context(cluster.config)
    limits = server.rlimit(resource.RLIMIT_NOFILE)
    with contextlib.ExitStack() as held:
        held.callback(server.rlimit, resource.RLIMIT_NOFILE, limits)
        server.rlimit(resource.RLIMIT_NOFILE, (FILES, limits[1]))
        for _ in range(FILES):
            connection = held.enter_context(socket.create_connection((node.host, port), timeout=60))
            connection.sendall(
                HALF_A_HELLO if role != "coordinator" else b"GET /healthz HTTP/1.1\r\nHost: kinmul\r\n"
            )

        def answers() -> bool:
            with contextlib.suppress(httpx.TransportError):
                return httpx.get(url, verify=trust, timeout=30).status_code == 401
            return False

        wait_until(answers, "an answer to a later caller", 60)
        assert multiplies(cluster)


@pytest.mark.parametrize("request_", ["GET /v1/service", "POST /v1/jobs"], ids=["idle", "busy"])
def test_one_users_connections_leave_descriptors_for_the_others(cluster, request_):
    """The POST's body never comes."""
    [node] = cluster.config.nodes_of("coordinator")
    server, method = listener_of(cluster, node.port), request_.split()[0]
    with kinmul.connect(cluster.url, cluster.token) as admin:
        token = admin.add_user(f"eve-{method.lower()}")
    head = f"{request_} HTTP/1.1\r\nHost: kinmul\r\nAuthorization: Bearer {token}\r\n"
    head += "Content-Length: 1\r\nExpect: 100-continue\r\n" * (method == "POST")
    limits = server.rlimit(resource.RLIMIT_NOFILE)
    with contextlib.ExitStack() as held:
        held.callback(server.rlimit, resource.RLIMIT_NOFILE, limits)
        server.rlimit(resource.RLIMIT_NOFILE, (FILES, limits[1]))
        for _ in range(FILES):
            connection = held.enter_context(socket.create_connection((node.host, node.port), timeout=30))
            connection.sendall(f"{head}\r\n".encode())
            with contextlib.suppress(ConnectionError):
                connection.recv(4096)
        assert multiplies(cluster)
