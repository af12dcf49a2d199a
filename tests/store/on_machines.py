"""A cluster with TLS whose three store nodes each have a network namespace and a disk of their own.

test_on_machines.py runs this as root, in a new network namespace. It prints what each fault cost in time.
"""

import asyncio
import contextlib
import json
import logging
import os
import random
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import psutil

from kinmul.bundled.ceph import reports, rules
from kinmul.config import MIB
from kinmul.errors import Unavailable
from kinmul.store.client import DEADLINE_S, Store
from tests import matrices
from tests.cluster import KINMUL, Cluster, Node, free_segments, wait_until
from tests.store.images import Image, mounted
from tests.store.rig import chunk

SERVICES = "10.92.0.1"
STORES = ["10.92.0.21", "10.92.0.22", "10.92.0.23"]
WORKERS = ["10.92.0.11", "10.92.0.12", "10.92.0.13"]
NOBODY = "02:00:00:00:00:ff"

log = logging.getLogger("on_machines")


class Network:
    """This process's namespace has a bridge, and every node other than the store's."""

    def __init__(self, hosts: list[str] = STORES) -> None:
        self._holders: dict[str, subprocess.Popen[bytes]] = {}  # they end with this process
        self._ip(SERVICES, "link set dev lo up", "link add name net type bridge", "link set dev net up")
        self._ip(SERVICES, *(f"address add {host}/24 dev net" for host in (SERVICES, *WORKERS)))
        for number, host in enumerate(hosts):
            argv = ["unshare", "--net", "sh", "-c", "echo; read _"]
            holder = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            holder.stdout.readline()
            self._holders[host], wire = holder, f"wire-{number}"
            add = f"link add name {wire} type veth peer name net netns {holder.pid}"
            self._ip(SERVICES, add, f"link set dev {wire} master net up")
            self._ip(host, "link set dev lo up", "link set dev net up", f"address add {host}/24 dev net")

    def on(self, host: str) -> list[str]:
        """What to put before a command to run it there."""
        return ["nsenter", "--net", "--target", str(self._holders[host].pid)] if host in self._holders else []

    @contextlib.contextmanager
    def cut(self, host: str, others: list[str]) -> Iterator[None]:
        """Packets go to a card that does not exist, so their senders are told nothing."""
        ways = {(host, other) for other in others}
        ways |= {(other if other in STORES else SERVICES, host) for other in others}
        for here, there in ways:
            self._ip(here, f"neighbour replace {there} dev net lladdr {NOBODY}")
        yield
        for here, there in ways:
            self._ip(here, f"neighbour delete {there} dev net")

    def _ip(self, host: str, *commands: str) -> None:
        subprocess.run([*self.on(host), "ip", "-batch", "-"], input="\n".join(commands).encode(), check=True)


@contextlib.contextmanager
def started(root: Path, network: Network, images: list[Image]) -> Iterator[Cluster]:
    cluster, file = Cluster(root), root / "cluster.toml"
    places = ["--host", SERVICES, "--store", ",".join(STORES)]
    settings = ["--set", "worker.cores=1", "--set", "worker.memory_bytes=6e8"]
    subprocess.run([*KINMUL, "init", "--out", file, *places, *settings], check=True, capture_output=True)
    config = cluster.config
    (authority := root / "authority.pem").write_text(config.tls.authority)
    [coordinator] = config.nodes_of("coordinator")
    cluster.url, cluster.ca = f"https://{coordinator.host}:{coordinator.port}", str(authority)
    cluster.token = config.secrets.admin_token
    wanted = [(node.role, node.name, node.host, []) for node in config.nodes]
    for number, host in enumerate(WORKERS):
        wanted.append(
            ("worker", f"worker-{number}", host, ["--host", host, "--port", str(7500 + 30 * number)])
        )
    try:
        for role, name, host, more in wanted:
            folder = (images[STORES.index(host)].point if role == "store" else root) / name
            (folder.parent / "logs").mkdir(exist_ok=True)
            argv = [*KINMUL, "node", role, "--name", name, "--config", str(file), "--dir", str(folder), *more]
            argv = [*network.on(host), *argv]
            with (folder.parent / "logs" / f"{name}.log").open("ab") as output:
                process = psutil.Popen(argv, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
            hosted = [name] if role == "worker" else []
            cluster.nodes.append(Node(name, role, folder, [], argv, process, os.environ, hosted))
        cluster.await_healthy()
        yield cluster
    finally:
        cluster.kill()
        free_segments()
        for number, image in enumerate(images):  # the images do not outlast this process
            (kept := root / f"store-{number}").mkdir()
            subprocess.run(["cp", "-r", *image.point.glob("store-*/logs"), image.point / "logs", kept])


class Traffic:
    """Researchers who upload and multiply. A call of theirs may fail only while `may_wait` is set."""

    def __init__(self, cluster: Cluster) -> None:
        self.saved: list[tuple[np.ndarray, str, str]] = []
        self.longest_s: dict[str, float] = {}  # from an upload's start until its table was archived
        self.may_wait, self.unavailable = False, 0
        self._cluster, self._over = cluster, threading.Event()
        self._rounds: list[tuple[float, float]] = []
        self._last_began: dict[int, float] = {}  # by thread, of its last round that has ended

    @contextlib.contextmanager
    def running(self, researchers: int) -> Iterator[None]:
        with ThreadPoolExecutor(researchers) as threads:
            self._researchers = [threads.submit(self._research) for _ in range(researchers)]
            try:
                yield
            finally:
                self._over.set()
        for each in self._researchers:
            each.result()

    @contextlib.contextmanager
    def timing(self, fault: str, *, may_wait: bool = False) -> Iterator[None]:
        began, self.may_wait = time.monotonic(), may_wait
        log.info("striking: %s", fault)
        yield
        log.info("over: %s", fault)
        self.longest_s[fault] = round(max(end - start for start, end in self._rounds if end > began), 1)

    def await_progress(self) -> None:
        """Until each researcher has uploaded a cohort since this call, and its table is archived."""
        now = time.monotonic()

        def progressed() -> bool:
            for each in self._researchers:
                if each.done():
                    each.result()
            return sum(start > now for start in list(self._last_began.values())) == len(self._researchers)

        wait_until(progressed, "new tables to be archived")

    def _research(self) -> None:
        with self._cluster.connect() as client:
            while not self._over.wait(1):
                began, calls = time.monotonic(), matrices.cohort(200, 2000, random.getrandbits(48))
                try:
                    job = client.submit(cohort := client.upload(calls))
                except Unavailable:
                    if not self.may_wait:
                        raise
                    self.unavailable += 1
                    continue
                job.result(240, archived=True)
                self.saved.append((calls, cohort.id, job.id))
                self._rounds.append((began, time.monotonic()))
                self._last_began[threading.get_ident()] = began


def await_three_copies(cluster: Cluster) -> None:
    config = cluster.config
    wait_until(
        lambda: not list(rules.problems(config.nodes_of("store"), reports.of_all(config))), "three copies"
    )
    wait_until(lambda: all(node.ready.exists() for node in cluster.role("store")), "the store to be ready")


async def longest_request(cluster: Cluster) -> float:
    """Of some writes and reads. Each must end, with the right answer or as unavailable."""
    store, took = Store(cluster.config), [0.0]

    async def write_and_read(key: str, data: bytes) -> None:
        for call, answer in (partial(store.put, key, data), None), (partial(store.get, key), data):
            began = time.monotonic()
            try:
                assert await asyncio.wait_for(call(), 2 * DEADLINE_S) == answer
            except Unavailable:
                return log.info("a request ended as unavailable")
            finally:
                took.append(time.monotonic() - began)
        return None

    await asyncio.gather(*(write_and_read(*chunk("past-a-cut-link")) for _ in range(12)))
    return round(max(took), 1)


def cut_power(stores: list[Node], images: list[Image]) -> None:
    for node in stores:
        node.freeze()
    for image in images:
        image.cut_power()
    for node, image in zip(stores, images, strict=True):
        node.kill()
        image.remount()
    for node in stores:
        node.restart()


def strike(cluster: Cluster, network: Network, images: list[Image], traffic: Traffic) -> None:
    stores = cluster.role("store")
    one, other, third = random.sample(range(3), 3)
    log.info("store-%d will be cut off, and store-%d emptied", one, third)
    everyone = [SERVICES, *WORKERS, STORES[other], STORES[third]]
    traffic.await_progress()
    with traffic.timing("a node cut off"), network.cut(STORES[one], everyone):
        traffic.await_progress()
    await_three_copies(cluster)
    with traffic.timing("a link cut", may_wait=True):
        with network.cut(STORES[one], [STORES[other]]):
            traffic.longest_s["one request past a cut link"] = asyncio.run(longest_request(cluster))
        traffic.await_progress()
    await_three_copies(cluster)
    with traffic.timing("a power cut", may_wait=True):
        cut_power(stores, images)
        traffic.await_progress()
    await_three_copies(cluster)
    with traffic.timing("an emptied node"):
        stores[third].wipe()
        stores[third].restart()
        traffic.await_progress()
        await_three_copies(cluster)


def read_back(cluster: Cluster, saved: list[tuple[np.ndarray, str, str]]) -> None:
    """The tables are read while no worker could compute a lost tile again."""
    for worker in cluster.workers:
        worker.wipe()
    with cluster.connect() as client:
        for calls, _, job in saved:
            assert np.array_equal(client.job(job).result(120)[:], matrices.product(calls, calls))
        for worker in cluster.workers:
            worker.restart()
        cluster.await_healthy()
        for calls, cohort, _ in saved:
            table = client.submit(client.cohort(cohort), reuse=False).result(120)
            assert np.array_equal(table[:], matrices.product(calls, calls))


def main(root: Path) -> None:
    with contextlib.ExitStack() as stack:
        network, images = Network(), []
        for number in range(3):
            (disk := root / f"disk-{number}").mkdir()
            images.append(stack.enter_context(mounted(disk, "ext4", 2048 * MIB)))
        traffic = Traffic(cluster := stack.enter_context(started(root, network, images)))
        with traffic.running(2):
            strike(cluster, network, images, traffic)
        log.info("reading %d tables back", len(traffic.saved))
        read_back(cluster, traffic.saved)
        log.info("all are exact")
    print(
        json.dumps(
            {"tables": len(traffic.saved), "unavailable": traffic.unavailable, "longest_s": traffic.longest_s}
        )
    )


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s")
    log.setLevel(logging.INFO)
    main(Path(sys.argv[1]))
