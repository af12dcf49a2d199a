"""The transport for downloads and uploads, against a server that misbehaves."""

import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest

from kinmul.client.transport.bulk import BulkTransport
from kinmul.client.transport.service import Connections
from kinmul.client.transport.transfer import Transfer
from kinmul.net import certificates

BODY = bytes(range(256)) * 10_000


@pytest.fixture(params=["http", "https"])
def server(request, tmp_path):
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            server.peers.append(self.client_address)
            self.send_response(200)
            self.send_header("Content-Length", str(len(BODY) + (self.path == "/short")))
            if self.path == "/closing":
                self.send_header("Connection", "close")
            self.end_headers()
            self.close_connection = self.path in ("/short", "/last", "/closing")
            self.wfile.write(BODY[:50_000])
            if self.path == "/stalling":
                server.goes_on.wait(60)
            self.wfile.write(BODY[50_000:])

        def do_PUT(self):
            server.peers.append(self.client_address)
            self.close_connection = refused = self.path == "/refused"
            self.send_response(403 if refused else 200 if self.rfile.read(len(BODY)) == BODY else 400)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.peers, server.url = [], f"{request.param}://127.0.0.1:{server.server_port}"
        tls, server.goes_on = certificates.new_authority("test", ["127.0.0.1"]), threading.Event()
        server.trust = ssl.create_default_context(cadata=tls.authority)
        if request.param == "https":
            (own := tmp_path / "own.pem").write_text(tls.certificate + tls.key)
            (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(own)
            server.socket = context.wrap_socket(server.socket, server_side=True)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.goes_on.set()
        server.shutdown()


@pytest.fixture
def http(server):
    with httpx.Client(transport=BulkTransport(server.trust), base_url=server.url) as client:
        yield client


def test_a_connection_is_used_again_until_its_server_closes_it(server, http):
    assert [http.get(path).content for path in ("/", "/last", "/")] == [BODY] * 3
    assert server.peers[0] == server.peers[1] != server.peers[2]


def test_a_body_is_sent_again_if_its_connection_had_been_closed(server, http):
    http.get("/last")
    assert [http.put("/", content=BODY).status_code for _ in range(2)] == [200, 200]
    assert server.peers[0] != server.peers[1] == server.peers[2]


def test_a_refusal_is_heard_although_the_body_was_not_taken(http):
    assert http.put("/refused", content=10 * BODY).status_code == 403


def test_the_rest_of_an_abandoned_answer_is_not_taken_for_the_next(server, http):
    with http.stream("GET", "/") as answer:
        next(answer.iter_bytes())
    assert http.get("/").content == BODY and len(set(server.peers)) == 2


def test_an_answer_that_is_cut_short_is_an_error(http):
    with pytest.raises(httpx.RemoteProtocolError):
        http.get("/short")


def test_an_answer_that_ends_its_connection_comes_whole(http):
    assert [http.get("/closing").content for _ in range(2)] == [BODY] * 2


def test_a_stalled_answer_yields_what_has_come_and_holds_up_no_other(server, http):
    with http.stream("GET", "/stalling", timeout=60) as answer, ThreadPoolExecutor() as threads:
        parts, came = answer.iter_bytes(), b""
        while len(came) < 50_000:
            came += next(parts)
        rest = threads.submit(b"".join, parts)
        assert list(threads.map(lambda _: http.get("/", timeout=60).content, range(8))) == [BODY] * 8
        assert not rest.done()
        server.goes_on.set()
        assert came + rest.result() == BODY


def test_an_answer_that_stalls_halfway_times_out(http):
    with pytest.raises(httpx.TransportError, match="timed out"):
        http.get("/stalling", timeout=0.5)


def test_a_request_that_ends_after_its_transport_leaves_no_connection_open(server):
    transport = BulkTransport(server.trust)
    with httpx.Client(transport=transport) as client, client.stream("GET", server.url) as answer:
        transport.close()
        assert answer.read() == BODY and not any(transport._idle.values())


def test_the_bundles_of_one_read_go_to_each_gateway_in_turn(monkeypatch):
    reading, first = Transfer(None, ""), []
    monkeypatch.setattr(reading, "_request", lambda urls, _: first.append(urls[0]) or sorted(urls))
    assert [reading.bundle(["a", "b", "c"]) for _ in range(4)] == [["a", "b", "c"]] * 4
    assert first == ["a", "b", "c", "a"]


@pytest.mark.parametrize("server", ["http"], indirect=True)
def test_a_users_proxy_is_not_passed_by(server, monkeypatch):
    for name in "http_proxy", "no_proxy":
        monkeypatch.delenv(name.upper(), raising=False)
    monkeypatch.setenv("http_proxy", server.url)
    monkeypatch.delenv("no_proxy", raising=False)
    connections = Connections(ssl.create_default_context())
    assert connections.trusting("").get("http://127.0.0.1:9/").content == BODY
    connections.close()
