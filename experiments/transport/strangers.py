"""Holds silent connections to our own server, as `tests/ops/test_strangers.py` does, and asks it something.

    python experiments/transport/strangers.py

The server may have 1,024 descriptors. `Listener` leaves three quarters of them free, and serves a new caller.
"""

import asyncio
import resource
import socket
import subprocess
import sys
import time

import msgspec
import psutil
import race
import uvloop

from kinmul.config import Config
from kinmul.net import http, tls
from kinmul.net.listener import Listener
from kinmul.ops import configure

SILENT = 1500


async def serve(name, port):
    config = msgspec.json.decode(sys.stdin.readline(), type=Config)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    if name == "listener":
        (app := race.web.Application()).router.add_get(
            "/100", lambda _: asyncio.sleep(0, race.web.Response())
        )
        await (runner := http.app_runner(app)).setup()
        Listener().start(race.HOST, int(port), runner.server, tls.pool_context(config, server=True))
    else:
        await race.serve_granian(config, int(port), True, backpressure=int(name.partition("-")[2]))
    print(flush=True)
    await asyncio.Event().wait()


async def main():
    config = configure.fresh([])
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    for name in "listener", "granian-256", "granian-2048":
        port = race.free_port()
        with subprocess.Popen([sys.executable, __file__, name, str(port)], stdin=-1, stdout=-1) as server:
            server.stdin.write(msgspec.json.encode(config) + b"\n")
            server.stdin.flush()
            assert server.stdout.readline(), f"{name} did not start"
            silent = [socket.create_connection((race.HOST, port)) for _ in range(SILENT)]
            await asyncio.sleep(1)
            held, began = psutil.Process(server.pid).num_fds(), time.monotonic()
            asking = asyncio.create_task(race.call_pyqwest(config, port, True)("GET", 100, None))
            await asyncio.wait([asking], timeout=25)
            outcome = repr(asking.exception() or "served") if asking.done() else "no answer"
            print(f"{name}: {held} descriptors in use; {outcome} after {time.monotonic() - began:.1f} s")
            server.kill()
            for each in silent:
                each.close()


uvloop.run(serve(*sys.argv[1:]) if sys.argv[1:] else main())
