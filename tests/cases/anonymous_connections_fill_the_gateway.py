"""A caller without any key takes any amount of the store machine's memory, with bodies that it never finishes.

Expected (S3, S11: "a caller without a token can use up nothing that others need: no disk, no memory, no descriptors"): bounded.
What happens: if a made-up signature names a service other than s3, the gateway reads up to 10 MiB of the body into memory
before it looks at the key, and keeps it for as long as the connection lasts. This holds only 150 connections.
Control: the same bytes with the service s3. Exits 1 if the store grows by over 1 GiB, 0 if not, 2 if the set-up fails.
"""

import contextlib
import socket
import sys
import time
import traceback

from rig import Cluster


def growth_mib(store, service):
    now, before, body = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), store.rss(), bytes(9 << 20)
    head = (
        f"PUT /kinmul/a HTTP/1.1\r\nHost: s\r\nContent-Length: 99999999\r\nX-Amz-Date: {now}\r\nAuthorization: AWS4-HMAC-SHA256 "
        f"Credential=x/{now[:8]}/us-east-1/{service}/aws4_request, SignedHeaders=host;x-amz-date, Signature=00\r\n\r\n"
    )
    with contextlib.ExitStack() as held:
        for _ in range(150):
            with contextlib.suppress(OSError):
                held.enter_context(socket.create_connection(("127.0.0.1", store.ports[0]), 2)).sendall(
                    head.encode() + body
                )
        time.sleep(8)
        return (store.rss() - before) >> 20


try:
    with Cluster("--workers", 2, "--set", "worker.cores=1") as cluster:
        [store] = cluster.role("store")
        control, grown = growth_mib(store, "s3"), growth_mib(store, "iam")
    print(f"control: +{control} MiB; 150 anonymous connections: +{grown} MiB, 8 s after their last byte")
    status = 2 if control > 500 else int(grown > 1024)
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
