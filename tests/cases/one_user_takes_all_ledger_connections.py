"""One user, within the limit of 2,048 open requests, makes a coordinator answer 503 to everybody else.

Expected (docs/promises.md): "one user starves no other". The surplus should wait, or be refused, on that user's account.

What happens: only submissions and large answers take a user's turns. All other requests queue first come, first served
for the coordinator's 8 connections to the ledger, and the wait counts against each call's 5 s. Changes of shares also take
one lock in turn, with a sync each. So other users' requests run into the deadline for as long as the flood lasts.

The control has 4 connections instead of 2,000.
"""

import asyncio
import contextlib
import multiprocessing
import re
import resource
import sys
import time
import traceback
from urllib.parse import urlsplit

import httpx
import numpy as np
from rig import Cluster

CONNECTIONS, WATCH_S, ALLOWED_S = 2000, 25, 5


def flood(port, token, cohort, connections):
    """Shares one cohort and takes it back, again and again."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    rest = f" /v1/shares/{cohort}/admin HTTP/1.1\r\nHost: kinmul\r\nAuthorization: Bearer {token}\r\n\r\n"

    async def one():
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            for method in ["PUT", "DELETE"] * 10_000:
                writer.write((method + rest).encode())
                head = await reader.readuntil(b"\r\n\r\n")
                if length := re.search(rb"content-length: (\d+)", head):
                    await reader.readexactly(int(length[1]))
                    await asyncio.sleep(1)  # as the refusal's Retry-After asks

    async def all_of_them():
        await asyncio.wait([asyncio.create_task(one()) for _ in range(connections)], timeout=WATCH_S + 10)

    asyncio.run(all_of_them())


def bystander(cluster, bobs_token, arguments, seconds):
    """Whether all went well for another user who lists cohorts meanwhile, and what they got."""
    flooding = multiprocessing.get_context("spawn").Process(target=flood, args=arguments, daemon=True)
    flooding.start()
    time.sleep(5)
    headers, statuses, slowest = {"Authorization": f"Bearer {bobs_token}"}, [], 0.0
    deadline = time.time() + seconds
    while (began := time.time()) < deadline:
        statuses.append(
            httpx.get(f"{cluster.url}/v1/cohorts", headers=headers, timeout=60, trust_env=False).status_code
        )
        slowest = max(slowest, time.time() - began)
        time.sleep(0.2)
    flooding.kill()
    flooding.join()
    failed = sum(status != 200 for status in statuses)
    said = (
        f"{failed} of the bystander's {len(statuses)} requests failed, and the slowest took {slowest:.1f} s"
    )
    return not failed and slowest < ALLOWED_S, said


def main():
    with Cluster("--workers", 2) as cluster:
        token, bobs_token = cluster.admin.add_user("mal"), cluster.admin.add_user("bob")
        own = urlsplit(cluster.url).port, token, cluster.connect(token).upload(np.ones((4, 4), np.int8)).id
        well, said = bystander(cluster, bobs_token, (*own, 4), 5)
        print("control:", said)
        if not well:
            return 2
        well, said = bystander(cluster, bobs_token, (*own, CONNECTIONS), WATCH_S)
    print(f"beside {CONNECTIONS:,} connections of one user, {said}")
    return int(not well)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc(file=sys.stdout)
        sys.exit(2)
