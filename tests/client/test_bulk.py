"""The transport for downloads and uploads, against a server that misbehaves."""

import os
import signal
import socket
import ssl
import struct
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest

from kinmul.client.transport import native
from kinmul.client.transport.bulk import BulkTransport
from kinmul.client.transport.native import NativeTransport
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
            server.is_native.append("Accept-Encoding" not in self.headers)
            self.send_response(200)
            self.send_header("Content-Length", str(len(BODY) + (self.path == "/short")))
            if self.path == "/closing":
                self.send_header("Connection", "close")
            self.end_headers()
            self.close_connection = self.path in ("/short", "/last", "/closing")
            self.wfile.write(BODY[:50_000])
            if self.path == "/stalling":
                server.goes_on.wait(60)
            if self.path.startswith("/reset"):
                server.goes_on.wait(60)
                self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                self.rfile.close()
                self.connection.close()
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
        server.trust, server.is_native = ssl.create_default_context(cadata=tls.authority), []
        (tmp_path / "authority.pem").write_text(tls.authority)
        if request.param == "https":
            (own := tmp_path / "own.pem").write_text(tls.certificate + tls.key)
            server.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            server.context.load_cert_chain(own)
            server.socket = server.context.wrap_socket(server.socket, server_side=True)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.goes_on.set()
        server.shutdown()


@pytest.fixture(params=[BulkTransport, NativeTransport])
def http(request, server, monkeypatch):
    monkeypatch.setattr(native, "LONG_BYTES", 0)
    with httpx.Client(transport=request.param(server.trust), base_url=server.url) as client:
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


over_tls = pytest.mark.parametrize("server", ["https"], indirect=True)
READER = """
import os, sys, httpx
from kinmul.client.transport import native, service

def connect():
    return service.ServiceConnection(url, "token", ca=os.environ.get("KINMUL_CA"), timeout_s=30)

def read(connection, times):
    for _ in range(times):
        assert connection.connections.trusting("").get(url).content == bytes(range(256)) * 10_000

url, native.LONG_BYTES = sys.argv[1], 4_000_000
"""


def reader(server, tmp_path, program, **variables):
    """Starts a program on a machine that has no proxies and no authorities but those in `variables`."""
    plain = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    absent = dict.fromkeys(("SSL_CERT_FILE", "SSL_CERT_DIR"), str(tmp_path / "absent"))
    variables = variables or {"KINMUL_CA": str(tmp_path / "authority.pem")}
    argv = [sys.executable, "-c", READER + program, server.url]
    return subprocess.Popen(argv, env=plain | absent | variables, stdout=subprocess.PIPE, text=True)


@over_tls
@pytest.mark.parametrize("variable", ["KINMUL_CA", "SSL_CERT_FILE", "SSL_CERT_DIR"])
def test_only_a_long_download_imports_pyqwest_and_it_has_the_same_authority(server, tmp_path, variable):
    subprocess.run(["openssl", "rehash", tmp_path], check=True)
    place = tmp_path if variable == "SSL_CERT_DIR" else tmp_path / "authority.pem"
    program = "read(own := connect(), 2); assert 'pyqwest' not in sys.modules; read(own, 2)"
    with reader(server, tmp_path, program, **{variable: str(place)}) as process:
        assert process.wait(60) == 0
    assert server.is_native == [False, False, True, True]


@over_tls
def test_a_long_download_works_without_pyqwest(server, tmp_path):
    with reader(server, tmp_path, "sys.modules['pyqwest'] = None; read(connect(), 4)") as process:
        assert process.wait(60) == 0


@over_tls
def test_a_child_that_is_forked_after_a_long_download_reads_too_and_so_does_its_parent(server, tmp_path):
    program = """
read(own := connect(), 3)
if not os.fork():
    read(own, 3), read(connect(), 3)
    sys.exit()
assert os.wait()[1] == 0
read(own, 1)
"""
    with reader(server, tmp_path, program) as process:
        assert process.wait(60) == 0
    assert server.is_native == [False, False, True, *[False] * 6, True]


@over_tls
def test_ctrl_c_ends_a_program_whose_long_downloads_are_under_way(server, tmp_path):
    program = """
import signal, threading, time
signal.signal(signal.SIGINT, signal.default_int_handler)
read(own := connect(), 3)
threading.Thread(target=own.connections.trusting("").get, args=[url + "/stalling"], daemon=True).start()
for _ in range(4):
    threading.Thread(target=read, args=[own, 10_000], daemon=True).start()
try:
    read(own, 3), print(flush=True), time.sleep(60)
except KeyboardInterrupt:
    sys.exit(130)
"""
    with reader(server, tmp_path, program) as process:
        process.stdout.readline()
        process.send_signal(signal.SIGINT)
        assert process.wait(30) == 130


@over_tls
def test_a_certificate_that_only_python_accepts_serves_a_long_download(server, tmp_path, monkeypatch):
    """This command makes a certificate that is its own authority, which pyqwest refuses for a server."""
    monkeypatch.setattr(native, "LONG_BYTES", 0)
    key_kind = "-newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes"
    made = f"-x509 {key_kind} -subj /CN=own -addext subjectAltName=IP:127.0.0.1"
    files = ["-out", own := tmp_path / "self.pem", "-keyout", key := tmp_path / "self.key"]
    subprocess.run(["openssl", "req", *made.split(), *files], check=True, capture_output=True)
    server.context.load_cert_chain(own, key)
    (trust := ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)).load_verify_locations(own)
    with httpx.Client(transport=NativeTransport(trust)) as client:
        assert [client.get(server.url).content for _ in range(2)] == [BODY] * 2
    assert server.is_native == [False, False]


@over_tls
def test_a_long_download_trusts_no_other_authority(server, tmp_path, monkeypatch):
    monkeypatch.setattr(native, "LONG_BYTES", 0)
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "authority.pem"))  # which pyqwest could read by itself
    other = ssl.create_default_context(cadata=certificates.new_authority("other", ["127.0.0.1"]).authority)
    for trust in other, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT):
        refusal = pytest.raises(httpx.ConnectError, match="CERTIFICATE_VERIFY_FAILED")
        with httpx.Client(transport=NativeTransport(trust)) as client, refusal:
            client.get(server.url)
    assert not server.peers


@over_tls
@pytest.mark.parametrize("http", [NativeTransport], indirect=True)
def test_a_reset_is_not_taken_for_a_damaged_tile_and_shows_no_signature(server, http):
    with http.stream("GET", "/reset?signature=secret") as answer, pytest.raises(httpx.ReadError) as raised:
        for _ in answer.iter_bytes():
            server.goes_on.set()
    assert "reset" in str(raised.value) and "secret" not in str(raised.value)


@over_tls
def test_a_users_debugging_log_shows_no_signature(server, tmp_path):
    program = """
import logging
from kinmul.client.transport import transfer
logging.basicConfig(level=logging.DEBUG, stream=sys.stdout)
own, url = connect(), url + "/?signature=secret"
read(own, 4)
"""
    with reader(server, tmp_path, program) as process:
        assert "secret" not in process.communicate(timeout=60)[0]
    assert server.is_native == [False, False, True, True]
