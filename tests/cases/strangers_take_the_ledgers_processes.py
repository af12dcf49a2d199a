"""Each connection to the ledger takes a process before it has shown a password, and none gives way to a user.

Expected: strangers get a small share of the ledger's 1,100 connections. Seen: all that they ask for, here 400.
"""

import contextlib
import socket
import sys
import traceback

from rig import Cluster, until

STRANGERS = 400


def main():
    with Cluster("--workers", 2, "--set", "worker.cores=1") as cluster, contextlib.ExitStack() as held:
        [ledger] = cluster.role("ledger")
        before = len(ledger.tree())
        for _ in range(STRANGERS):
            held.enter_context(socket.create_connection(("127.0.0.1", ledger.ports[0]), 30)).sendall(b"\0")
        with contextlib.suppress(TimeoutError):
            until(lambda: len(ledger.tree()) - before > 0.9 * STRANGERS, 8)
        taken = len(ledger.tree()) - before
    print(f"{STRANGERS} connections without a password hold {taken} of the ledger's processes")
    return int(taken > STRANGERS / 2)


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
