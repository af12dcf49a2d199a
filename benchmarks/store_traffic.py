"""The bytes that workers send to the store through an outage under load, against those that are due."""

import argparse
import asyncio
import json
import time
from collections import Counter

import numpy as np

from kinmul.config import Config
from kinmul.ledger.records import members
from kinmul.net import http, tls
from kinmul.net.policy import Attempt
from tests import matrices
from tests.cluster import Cluster, running, wait_until


def traffic(config: Config) -> Counter[str]:
    """The sums of `bytes_sent` and `bytes_confirmed` over the workers, since each of them started.

    With TLS, `config.pool_tls` must hold a certificate of the pool.
    """

    async def ask(endpoints: list[str]) -> Counter[str]:
        client, sums = http.HttpClient(config.secrets.pool_key, tls.client_context(config)), Counter[str]()
        for endpoint in endpoints:
            reply = await client.request(Attempt(endpoint), "GET", "/store-traffic", silence_s=30)
            sums.update(json.loads(bytes(reply.body)))
        await client.close()
        return sums

    return asyncio.run(ask([f"{member.host}:{member.port}" for member in members.registered(config)]))


def interrupt(cluster: Cluster, fault: str, seconds: float) -> None:
    if fault == "kill":
        nodes = [node for node in cluster.nodes if node.role not in ("worker", "head")]
        for node in nodes:
            node.kill()
        time.sleep(seconds)
        for node in nodes:
            node.restart()
    elif fault == "freeze":
        for node in cluster.role("store"):
            node.freeze()
        time.sleep(seconds)
        for node in cluster.role("store"):
            node.thaw()


def measure(cluster: Cluster, fault: str, options: argparse.Namespace) -> None:
    client, calls = cluster.connect(), matrices.cohort(options.samples, 2000, 1)
    a, b = client.upload(calls), client.upload(calls[::-1])
    before, began = traffic(cluster.config), time.monotonic()
    jobs = [client.submit(a, b, reuse=False) for _ in range(options.jobs)]
    wait_until(lambda: (traffic(cluster.config) - before)["bytes_confirmed"] > 2e7, "the first tiles")
    interrupt(cluster, fault, options.seconds)
    tables = [job.result(timeout=600) for job in jobs]
    took_s, counts = time.monotonic() - began, traffic(cluster.config) - before
    exact = matrices.product(calls, calls[::-1])
    assert all(np.array_equal(table[:], exact) for table in tables)
    due = sum(job.report()["table_bytes"] for job in jobs)
    sent, confirmed = counts["bytes_sent"] / due, counts["bytes_confirmed"] / due
    decodes = sum(span.kind == "decode" for job in jobs for span in job.timeline())
    tiles = sum(len(table.manifest.chunks) for table in tables)
    print(f"{fault}: {decodes / tiles:.2f} decode tasks for each of {tiles} tiles")
    print(f"{fault}: {due / 1e6:.0f} MB due, {sent:.2f}x sent, {confirmed:.2f}x confirmed, in {took_s:.0f} s")
    for job in jobs:
        job.delete()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="+", choices=["none", "kill", "freeze"])
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--jobs", type=int, default=6)
    parser.add_argument("--samples", type=int, default=10_000)
    parser.add_argument("--seconds", type=float, default=20, help="how long the outage lasts")
    parser.add_argument("--replicated", action="store_true")
    options = parser.parse_args()
    with running(workers=options.workers, worker_nodes=4, replicated=options.replicated) as started:
        for each in options.faults:
            measure(started, each, options)
