"""A test in a network namespace leaves the later tests of its process their own network."""

import subprocess
import sys

from tests.ops.sick_ledgers import own_network

PROGRAM = """
import asyncio, socket, pyqwest
from tests.ops.sick_ledgers import own_network, start_pyqwest

async def connect():
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setblocking(False)
        request = pyqwest.Request("GET", f"http://127.0.0.1:{server.getsockname()[1]}")
        asking = asyncio.ensure_future(pyqwest.HTTPTransport().execute(request))
        accepting = asyncio.ensure_future(asyncio.get_running_loop().sock_accept(server))
        await asyncio.wait([asking, accepting], return_when=asyncio.FIRST_COMPLETED)
        print("reached" if accepting.done() else "refused", flush=True)

with own_network():
    start_pyqwest()
asyncio.run(connect())
"""


def test_pyqwests_threads_stay_outside_although_it_is_first_used_within():
    with own_network():  # which also skips the test without root
        ran = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True, timeout=120)
    assert ran.stdout == "reached\n", ran.stderr
