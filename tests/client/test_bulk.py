"""The transport for downloads and uploads, against a server that misbehaves."""

import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest

from kinmul.client.transport.bulk import BulkTransport
from kinmul.client.transport.service import Connections

BODY = bytes(range(256)) * 10_000


@pytest.fixture
def server():
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            server.peers.append(self.client_address)
            self.send_response(200)
            self.send_header("Content-Length", str(len(BODY) + (self.path == "/short")))
            self.end_headers()
            self.close_connection = self.path in ("/short", "/last")
            self.wfile.write(BODY)

        def do_PUT(self):
            server.peers.append(self.client_address)
            self.close_connection = refused = self.path == "/refused"
            self.send_response(403 if refused else 200 if self.rfile.read(len(BODY)) == BODY else 400)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.peers, server.url = [], f"http://127.0.0.1:{server.server_port}"
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def http(server):
    with httpx.Client(transport=BulkTransport(ssl.create_default_context()), base_url=server.url) as client:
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


def test_a_users_proxy_is_not_passed_by(server, monkeypatch):
    for name in "http_proxy", "no_proxy":
        monkeypatch.delenv(name.upper(), raising=False)
    monkeypatch.setenv("http_proxy", server.url)
    monkeypatch.delenv("no_proxy", raising=False)
    connections = Connections(ssl.create_default_context())
    assert connections.trusting("").get("http://127.0.0.1:9/").content == BODY
    connections.close()
