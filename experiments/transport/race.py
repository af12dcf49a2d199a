"""Races servers and clients for the bytes between two workers. See journal/cheap-bytes-between-workers.md.

    python experiments/transport/race.py [SERVER/CLIENT ...]

It needs granian 3, pyqwest and rtls. Each client streams, as the retry policy needs signs of progress.
With BUSY=1 each process also has a thread that wants the interpreter for a fifth of the time.
"""

import asyncio
import os
import socket
import statistics
import subprocess
import sys
import threading
import time
from functools import partial
from pathlib import Path

import aiohttp
import httptools
import msgspec
import numpy as np
import uvloop
from aiohttp import web

from kinmul.config import Config
from kinmul.net import http, tls
from kinmul.net.bulk import BulkClient
from kinmul.net.policy import Attempt
from kinmul.ops import configure
from kinmul.worker.resources.heap import Heap

os.environ.setdefault("TOKIO_WORKER_THREADS", "2")
MIB, AT_ONCE, VOLUME, HOST = 1 << 20, 6, 600_000_000, "127.0.0.1"
PAIRS = [
    "aiohttp/aiohttp",
    "aiohttp/pyqwest",
    "aiohttp/direct",
    "aiohttp/kinmul",
    "granian/pyqwest",
    "rtls/rtls",
]
BODIES = {size: os.urandom(size) for size in (100, 2 * MIB, 8 * MIB)}
CASES = [("GET", 100), ("GET", 2 * MIB), ("GET", 8 * MIB), ("PUT", 2 * MIB)]
PARTS, BUSY_S = [0], [0.0]


def rustls_context(config, *, server=False):
    """rtls stands in for the `ssl` module, so that it could keep aiohttp and `Listener`."""
    import rtls

    own, context = (
        tls.for_ray(config),
        rtls.SSLContext(rtls.PROTOCOL_TLS_SERVER if server else rtls.PROTOCOL_TLS_CLIENT),
    )
    context.check_hostname, context.verify_mode = False, rtls.CERT_REQUIRED
    context.load_verify_locations(cadata=own.authority)
    context.load_cert_chain(own.certificate.encode(), own.key.encode())
    return context


async def serve_aiohttp(config, port, secure, context=tls.pool_context):
    async def get(request):
        return await http.send(request, http.Reply(200, BODIES[int(request.match_info["size"])]))

    async def put(request):
        await http.receive(request)
        return web.Response()

    (app := web.Application()).add_routes([web.get("/{size}", get), web.put("/{size}", put)])
    await (runner := http.app_runner(app)).setup()
    trust = context(config, server=True) if secure else None
    await web.TCPSite(runner, HOST, port, ssl_context=trust).start()


async def serve_granian(config, port, secure, **options):
    from granian.server.embed.asyncio import Server

    async def app(scope, protocol):
        if scope.method == "PUT":
            await protocol.read()
        protocol.write_bytes(200, [], b"" if scope.method == "PUT" else BODIES[int(scope.path[1:])])

    def in_memory(text):
        os.write(file := os.memfd_create("pem"), text.encode())
        return Path(f"/proc/self/fd/{file}")

    if secure:
        own = tls.for_ray(config)
        files = {"ssl_cert": own.certificate, "ssl_key": own.key, "ssl_ca": own.authority}
        options |= {name: in_memory(text) for name, text in files.items()} | {"ssl_client_verify": True}
    options |= {"websockets": False, "log_enabled": False, "runtime_blocking_threads": 1}
    serving = asyncio.create_task(Server(app, HOST, port, http="1", backlog=2048, **options).serve())
    await asyncio.sleep(0.3)
    return serving


def call_aiohttp(config, port, secure, context=tls.pool_context):
    connector = aiohttp.TCPConnector(ssl=context(config))
    session = aiohttp.ClientSession(connector=connector, read_bufsize=MIB)

    async def call(method, size, body):
        async with session.request(method, f"http{'s' * secure}://{HOST}:{port}/{size}", data=body) as reply:
            parts = [part async for part, _ in reply.content.iter_chunks()] if not body else []
            PARTS[0] += len(parts)
            return b"".join(parts)

    return call


serve_rtls, call_rtls = (partial(each, context=rustls_context) for each in (serve_aiohttp, call_aiohttp))


def call_pyqwest(config, port, secure):
    import pyqwest

    own = tls.for_ray(config)
    transport = pyqwest.HTTPTransport(
        tls_ca_cert=own.authority.encode(),
        tls_key=own.key.encode(),
        tls_cert=own.certificate.encode(),
        http_version=pyqwest.HTTPVersion.HTTP1,
        pool_max_idle_per_host=16,
        enable_otel=False,
    )

    async def call(method, size, body):
        request = pyqwest.Request(method, f"http{'s' * secure}://{HOST}:{port}/{size}", content=body)
        async with await transport.execute(request) as reply:
            whole, at = np.empty(int(reply.headers.get("content-length", 0)), np.uint8).data, 0
            async for part in reply.content:
                whole[at : (at := at + len(part))] = memoryview(part).cast("B")
                PARTS[0] += 1
            return whole

    return call


def call_kinmul(config, port, secure):
    """Whatever `net/bulk.py` has in this checkout."""
    client = BulkClient("key", tls.pool_context(config) if secure else None)

    async def call(method, size, body):
        return (await client.request(Attempt(f"{HOST}:{port}"), method, f"/{size}", body, 30)).body

    return call


class Direct(asyncio.BufferedProtocol):
    """The least that a client on the event loop could cost: the body goes straight into its final buffer."""

    def __init__(self):
        self.head = memoryview(bytearray(4096))

    def ask(self, transport, method, size, body):
        transport.write(
            f"{method} /{size} HTTP/1.1\r\nHost: w\r\nContent-Length: {len(body)}\r\n\r\n".encode()
        )
        transport.write(body)
        self.body, self.at, self.parser = None, 0, httptools.HttpResponseParser(self)
        self.done = asyncio.get_running_loop().create_future()
        return self.done

    def on_header(self, name, value):
        if name.lower() == b"content-length":
            self.body = np.empty(int(value), np.uint8).data

    def on_body(self, part):
        self.body[: len(part)], self.at = part, len(part)

    def get_buffer(self, _):
        return self.head if self.body is None or self.done.done() else self.body[self.at :]

    def buffer_updated(self, count):
        PARTS[0] += 1
        if self.body is None:
            self.parser.feed_data(self.head[:count])
        else:
            self.at += count
        if self.at == len(self.body):
            self.done.set_result(self.body)


def call_direct(config, port, secure):
    idle, trust = [], tls.pool_context(config) if secure else None

    async def call(method, size, body):
        loop = asyncio.get_running_loop()
        transport, reader = (
            idle.pop() if idle else await loop.create_connection(Direct, HOST, port, ssl=trust)
        )
        whole = await reader.ask(transport, method, size, body or b"")
        idle.append((transport, reader))
        return whole

    return call


def contend():
    while True:
        until = time.thread_time() + 0.0002
        while time.thread_time() < until:
            sum(range(100))
        BUSY_S[0] += 0.0002
        time.sleep(0.0008)


async def end(role, name, port, secure):
    """One of the two processes. It answers each line with its clocks."""
    Heap(8 << 30)
    config = msgspec.json.decode(sys.stdin.readline(), type=Config)
    made = globals()[f"{role}_{name}"](config, int(port), secure == "tls")
    made = await made if role == "serve" else made
    if os.environ.get("BUSY"):
        threading.Thread(target=contend, daemon=True).start()

    async def drain(method, size, turns):
        for _ in turns:
            whole = await made(method, size, BODIES[size] if method == "PUT" else None)
            assert len(whole) == size * (method == "GET")

    while line := await asyncio.to_thread(sys.stdin.readline):
        method, size, count = line.split()
        turns = iter(range(int(count)))
        await asyncio.gather(*(drain(method, int(size), turns) for _ in range(AT_ONCE)))
        print(time.process_time() - BUSY_S[0], time.thread_time(), time.monotonic(), PARTS[0], flush=True)
    os._exit(0)


def free_port():
    with socket.create_server((HOST, 0)) as server:
        return server.getsockname()[1]


def race(pair, secure, config):
    def tell(process, order="GET 0 0"):
        print(order, file=process.stdin, flush=True)
        return np.array(process.stdout.readline().split(), float)

    ends, port = [], free_port()
    try:
        for role, name in zip(("serve", "call"), pair.split("/"), strict=True):
            command = [sys.executable, __file__, role, name, str(port), secure]
            variables = os.environ | {"MALLOC_ARENA_MAX": "1", "_RJEM_MALLOC_CONF": "oversize_threshold:0"}
            ends.append(subprocess.Popen(command, stdin=-1, stdout=-1, text=True, env=variables))
            print(msgspec.json.encode(config).decode(), file=ends[-1].stdin, flush=True)
            assert len(tell(ends[-1])), f"{name} did not start"
        for method, size in CASES:
            count = min(1000, VOLUME // size)
            before = tell(ends[1], f"{method} {size} 12"), tell(ends[0])
            after = tell(ends[1], f"{method} {size} {count}"), tell(ends[0])
            client, server = (np.array(after) - before) / (count * size / 1e9 if size > 100 else 1)
            parts = (after[0][3] - before[0][3]) / count
            yield f"{method} {size}", (server[0] + client[0], *server[:2], *client[:3], parts)
    finally:
        for process in ends:
            process.kill()
            process.wait()


def main(pairs):
    config, rows = configure.fresh([]), {}
    for _ in range(int(os.environ.get("RUNS", 3))):
        for secure in "tls", "plain":
            for pair in pairs:
                for case, row in race(pair, secure, config):
                    rows.setdefault((secure, case, pair), []).append(row)
    print(
        "s/GB, or ms for a small request: both; server, its loop; client, its loop; wall; parts; worst both"
    )
    for key, runs in sorted(rows.items()):
        figures = *map(statistics.median, zip(*runs, strict=True)), max(runs)[0]
        print(f"{' '.join(key):38}", *(f"{each:7.2f}" for each in figures))


if __name__ == "__main__":
    if sys.argv[1:2] in (["serve"], ["call"]):
        uvloop.run(end(*sys.argv[1:]))
    else:
        main(sys.argv[1:] or PAIRS)
