"""Without TLS and without `kinmul up` running, whoever takes a store's port hears requests that it can repeat.

Expected: nothing that it hears opens anything. Seen: once the store is back, the request reads the object.
"""

import asyncio
import contextlib
import socket
import sys
import tempfile
import traceback
from pathlib import Path

from rig import Cluster

from kinmul.config import load
from kinmul.errors import Unavailable
from kinmul.store.client import Store

KEY, SECRET = "probes/private", b"genotypes"


def main():
    flags, root = ("--workers", 2, "--set", "worker.cores=1"), Path(tempfile.mkdtemp(prefix="k"))
    with Cluster(*flags, root=root) as cluster:
        config, address = load(Path(cluster.config)), ("127.0.0.1", cluster.role("store")[0].ports[0])
        asyncio.run(Store(config).put(KEY, SECRET))
    with socket.create_server(address) as server:
        with contextlib.suppress(Unavailable):
            asyncio.run(Store(config, deadline_s=2).get(KEY))
        server.settimeout(5)
        with server.accept()[0] as caller:
            heard = caller.recv(1 << 16)
    with Cluster(*flags, root=root), socket.create_connection(address, 60) as again:
        again.sendall(heard.replace(b"\r\n", b"\r\nConnection: close\r\n", 1))
        opened = SECRET in again.makefile("rb").read()
    print(f"the impostor read the object with the request that it heard: {opened}")
    return int(opened)


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
