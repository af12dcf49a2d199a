"""Without TLS, whoever takes the port of a node that is down hears no secret (N19)."""

import contextlib
import os
import select
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator

import httpx
import pytest
from msgspec.structs import replace

import kinmul
from kinmul.client.transport.service import ServiceConnection
from kinmul.engine import stock
from kinmul.errors import Refused, Unavailable
from kinmul.net import owners, proof, tls
from kinmul.ops import layout
from kinmul.ops.nodes.ray_node import Drivers
from kinmul.protocol import models
from tests.client.relay import relay
from tests.cluster import running, wait_until

NOBODY = 65534


@pytest.fixture(scope="module")
def cluster():
    with running(workers=2, coordinators=2) as started:
        yield started


@pytest.fixture(scope="module")
def token(cluster):
    with cluster.connect() as admin:
        return admin.add_user("ada")


class _Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = allow_reuse_port = daemon_threads = True  # as `up` lets only its own account do


@contextlib.contextmanager
def listening(talk: Callable[[socket.socket], None], port: int = 0) -> Iterator[str]:
    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError):
                talk(self.request)

    with _Server(("127.0.0.1", port), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def passing_to(port: int, heard: list[bytes]) -> Callable[[socket.socket], None]:
    def talk(near: socket.socket) -> None:
        with socket.create_connection(("127.0.0.1", port)) as far:
            while data := (end := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                heard.extend([data] * (end is near))
                (far if end is near else near).sendall(data)

    return talk


def agreeing(heard: list[bytes]) -> Callable[[socket.socket], None]:
    def talk(connection: socket.socket) -> None:
        while data := connection.recv(1 << 16):
            heard.append(data)
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")

    return talk


def ask(url: str, token: str) -> object:
    return ServiceConnection(url, token, ca=None, timeout_s=60).call(object, "GET", "/me")


def ask_once(url: str, token: str) -> httpx.Response:
    with proof.ChallengingClient(allow_proxy=True, timeout=60) as http:
        return http.get(f"{url}/v1/me", headers={"Authorization": f"Bearer {token}"})


def test_a_client_that_outlives_its_coordinator_tells_the_next_listener_nothing(cluster, token):
    dead, live = cluster.role("coordinator")
    service, heard = ServiceConnection(cluster.url.split(",")[0], token, ca=None, timeout_s=60), []
    assert service.call(object, "GET", "/me")
    dead.kill()
    try:
        for talk in agreeing(heard), passing_to(live.ports[0], heard):
            with listening(talk, dead.ports[0]) as url:
                with pytest.raises(Unavailable):
                    service.call(object, "GET", "/me", timeout_s=1)
                with contextlib.suppress(httpx.ConnectError):
                    assert "taken coordinator-0's port" in ask_once(url, token).text
                assert ask(cluster.url, token)
    finally:
        cluster.revive()
    assert heard and token.encode() not in b"".join(heard)
    assert proof.token_hash(token).encode() not in b"".join(heard)


def test_a_relay_from_a_coordinators_address_to_itself_gets_nothing(token):
    """It took the connection while the coordinator was down, and gave the port back before it answered."""
    heard = []

    def talk(connection: socket.socket) -> None:
        while data := connection.recv(1 << 16):
            heard.append(data)
            query = httpx.URL(data.split()[1].decode()).params
            asked = proof.Challenge(query["challenge"], query["token_id"], query["host"], int(query["port"]))
            body = proof.answer(proof.token_hash(token), asked, ("127.0.0.1", 1), connection.getsockname())
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    with listening(talk) as url, pytest.raises(httpx.ConnectError, match=r"relays.*no token.*TLS"):
        ask_once(url, token)
    assert len(heard) == 1


def test_proxies_work_unless_a_stranger_runs_them(cluster, token, monkeypatch):
    node, heard = cluster.config.nodes_of("coordinator")[0], []
    direct = layout.url(cluster.config, node)
    with listening(passing_to(node.port, heard)) as tcp, relay(direct, lambda *passed: passed[2]) as http:
        assert ask(tcp, token) == ask(http, token) == ask(direct, token)
        heard.clear()
        monkeypatch.setattr(owners, "account_at", lambda _: NOBODY - 1)
        for url in tcp, http:
            with pytest.raises(httpx.ConnectError, match="another account"):
                ask_once(url, token)
    assert heard and token.encode() not in b"".join(heard)


def test_a_proxy_that_the_environment_names_is_used(cluster, token, monkeypatch):
    direct, carried = layout.url(cluster.config, cluster.config.nodes_of("coordinator")[0]), []
    with relay("", lambda _, target, answer: carried.append(target) or answer) as proxy:
        monkeypatch.setenv("http_proxy", proxy)
        monkeypatch.setenv("no_proxy", "")
        monkeypatch.setattr(owners, "account_at", lambda _: NOBODY - 1)  # whoever is named is trusted
        assert ask(direct, token)["name"] == "ada"
    assert carried[0].startswith(f"{direct}/healthz?") and f"{direct}/v1/me" in carried


@pytest.mark.parametrize("device", [b"", b"lo"])
@pytest.mark.parametrize("host", ["127.0.0.1", "127.0.0.2"])
def test_the_kernel_names_the_account_at_the_other_end(host, device):
    account = os.geteuid() or NOBODY
    with socket.create_server((host, 0)) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, device)
        os.fchown(server.fileno(), account, -1)
        with socket.create_connection(server.getsockname()) as near:
            assert owners.account_at(near) == account
            with server.accept()[0] as far:
                os.fchown(far.fileno(), account, -1)
                server.close()
                assert owners.account_at(near) == account


def test_wrong_revoked_and_renewed_tokens_get_their_usual_answers(cluster):
    with cluster.connect() as admin:
        first = admin.add_user("bo")
        with cluster.connect(first) as bo:
            renewed = bo.renew_token().token
        assert ask(cluster.url, renewed)
        admin.revoke_user("bo")
    for dead in "km_wrong", first, renewed:
        with pytest.raises(Refused, match="unknown or was revoked") as refusal:
            kinmul.connect(cluster.url, dead).jobs()
        assert refusal.value.reason == "unauthorized"


def test_a_user_named_like_the_apis_version_can_be_asked_about(cluster):
    with cluster.connect() as admin:
        admin.add_user("v1")
    with cluster.connect() as admin:
        assert admin.user_data("v1") == []


def test_rays_certificate_stays_when_a_driver_is_started(cluster, tmp_path):
    seen = set()
    for _ in range(2):
        stock.environment(cluster.config, cluster.config.nodes_of("head")[0], tmp_path)
        seen.add((tmp_path / "SERVER_KEY").read_text())
    assert len(seen) == 1


@pytest.mark.parametrize("root", ["/v1", "/api/v1/kinmul"])
def test_a_proxy_may_put_the_service_under_any_path(cluster, token, root):
    port = cluster.config.nodes_of("coordinator")[0].port

    def talk(near: socket.socket) -> None:
        with socket.create_connection(("127.0.0.1", port)) as far:
            while data := (end := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                if end is far:
                    near.sendall(data)
                elif data.startswith(start := f"GET {root}/".encode()):
                    far.sendall(data.replace(start, b"GET /", 1))
                else:
                    near.sendall(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")

    with listening(talk) as url:
        assert ask(url + root, token)["name"] == "ada"


@pytest.mark.parametrize(
    ("status", "body"),
    [
        (404, b"<html>"),
        (302, b""),
        (200, b'{"a":' + b"[" * 60_000),
        (400, b""),
        (401, b"<html>"),
        (403, b'{"reason": "Forbidden", "message": "no"}'),
    ],
    ids=["404", "302", "deep", "400", "401", "403"],
)
def test_a_web_server_among_the_addresses_is_passed_by(cluster, token, status, body):
    def talk(connection: socket.socket) -> None:
        while connection.recv(1 << 16):
            connection.sendall(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%b" % (status, len(body), body))

    with listening(talk) as url:
        service = ServiceConnection(f"{url},{cluster.url}", token, ca=None, timeout_s=60)
        service._urls.sort(key=lambda each: each != url)
        assert service.call(object, "GET", "/me")
        with pytest.raises(Refused, match="KINMUL_URL"):
            ask(url, token)


@pytest.mark.parametrize("page", [b"<html>", b"{}", None])
def test_so_is_one_behind_tls(monkeypatch, page):
    """N368. There no challenge comes first. None is a certificate that is not trusted."""
    service = ServiceConnection("https://web.invalid,https://kinmul.invalid", "token", ca=None, timeout_s=60)
    service._urls.sort(reverse=True)

    def answer(method, url, **_):
        if (body := page if "web" in url else b'{"key": "ours"}') is None:
            raise httpx.ConnectError("CERTIFICATE_VERIFY_FAILED")
        return httpx.Response(200, content=body, request=httpx.Request(method, url))

    monkeypatch.setattr(service.http, "request", answer)
    assert service.call(models.IssuedKey, "POST", "/keys").key == "ours"


def test_an_address_that_once_answered_404_is_tried_again(monkeypatch):
    """N248. A proxy may answer so while its backend is away."""
    urls = ["http://one.invalid", "http://two.invalid"]
    service = ServiceConnection(",".join(urls), "token", ca=None, timeout_s=60)
    for away in urls * 2:

        def answer(method, url, away=away, **_):
            request = httpx.Request(method, url)
            return httpx.Response(404 if url.startswith(away) else 200, json=url, request=request)

        monkeypatch.setattr(service.http, "request", answer)
        assert not service.call(str, "GET", "/me").startswith(away)


def test_a_wrong_url_that_serves_a_page_is_named():
    with listening(agreeing([])) as url, pytest.raises(httpx.ConnectError, match="KINMUL_URL"):
        ask_once(url, "token")


def test_the_ports_of_a_dead_head_hear_neither_rays_token_nor_the_pools_key(cluster):
    """Ray's nodes, their supervisors and the coordinators all call there. Each must begin with TLS."""
    [head], first = cluster.role("head"), {}

    def note(connection: socket.socket) -> None:
        if data := connection.recv(1 << 16):
            first.setdefault(connection.getsockname()[1], set()).add(data[:2])

    head.kill()
    try:
        with listening(note, head.ports[0]), listening(note, head.ports[1]):
            wait_until(lambda: len(first) == 2, "calls to Ray's head and to the driver")
    finally:
        cluster.revive()
    assert first == {port: {b"\x16\x03"} for port in head.ports[:2]}


def test_a_certificate_from_another_key_is_not_trusted(cluster):
    config, [head] = cluster.config, cluster.config.nodes_of("head")
    other = replace(config, secrets=replace(config.secrets, pool_key="guess"))
    wait_until(lambda: Drivers(config).status(head), "the driver")
    with (
        socket.create_connection((head.host, head.driver_ports[0]), 60) as connection,
        pytest.raises(OSError, match="CERTIFICATE_VERIFY_FAILED"),
    ):
        tls.pool_context(other).wrap_socket(connection)
