"""A coordinator and some workers are cut off, while a store node is down and that coordinator runs a large
job.

It needs root. The cluster runs in network namespaces of its own, and the cut lasts until the end.
Researchers go on uploading and multiplying small cohorts, and every table is checked.
It uses only the public interface, so it also runs against 3f03ce4.
"""

import argparse
import contextlib
import itertools
import json
import os
import statistics
import subprocess
import sys
import threading
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import kinmul
from benchmarks import cohorts, nodes
from benchmarks.cohorts import Cohort, Population
from benchmarks.nodes import Node
from benchmarks.service import folder

KINMUL = [sys.executable, "-m", "kinmul"]
SERVICES, NEAR, FAR = "10.91.0", "10.91.1", "10.91.2"
NOBODY = "02:00:00:00:00:ff"
WAIT_S = 300
INSIDE = "KINMUL_IN_NAMESPACE"


class Network:
    """This process's namespace has the services, and routes between the two sides, which have the workers."""

    def __init__(self, machines: int) -> None:
        self._holders: dict[str, subprocess.Popen[bytes]] = {}  # they end with this process
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self._ip(SERVICES, "link set dev lo up", f"address add {SERVICES}.1/32 dev lo")
        for side in NEAR, FAR:
            argv, wire = ["unshare", "--net", "sh", "-c", "echo; read _"], f"wire-{side}"
            holder = self._holders[side] = subprocess.Popen(
                argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            holder.stdout.readline()
            self._ip(
                SERVICES,
                f"link add name {wire} type veth peer name {wire} netns {holder.pid}",
                f"link set dev {wire} up",
                f"address add {side}.254/24 dev {wire}",
            )
            addresses = (f"address add {side}.{number}/24 dev {wire}" for number in range(1, machines + 1))
            self._ip(side, "link set dev lo up", f"link set dev {wire} up", *addresses)
            self._ip(side, f"route add default via {side}.254")

    def on(self, side: str) -> list[str]:
        """What to put before a command to run it there."""
        return [] if side == SERVICES else ["nsenter", "--net", "--target", str(self._holders[side].pid)]

    def cut(self, one: str, other: str) -> None:
        """Packets go to a router that does not exist, so their senders are told nothing."""
        for here, there in (one, other), (other, one):
            side = there if here == SERVICES else here
            self._ip(
                here,
                f"neighbour replace {side}.253 dev wire-{side} lladdr {NOBODY}",
                f"route replace {there}.0/25 via {side}.253 dev wire-{side}",
            )

    def _ip(self, side: str, *commands: str) -> None:
        subprocess.run([*self.on(side), "ip", "-batch", "-"], input="\n".join(commands).encode(), check=True)


@contextlib.contextmanager
def cluster(network: Network, directory: Path, workers: dict[str, int]) -> Iterator[dict[str, Node]]:
    config, here = directory / "cluster.toml", f"{SERVICES}.1"
    places = ["--host", here, "--coordinator", f"{here},{FAR}.1", "--store", ",".join([here] * 3), "--no-tls"]
    settings = ["--set", "worker.cores=1", "--set", "worker.memory_bytes=6e8"]
    subprocess.run([*KINMUL, "init", "--out", config, *places, *settings], check=True, capture_output=True)
    wanted = [(each["role"], each["name"], each["host"], []) for each in _read(config)["nodes"]]
    for side, count in workers.items():
        for number in range(1, count + 1):
            host, port = f"{side}.{number}", str(7500 + 30 * number)
            wanted.append(
                ("worker", f"worker-{host.replace('.', '-')}", host, ["--host", host, "--port", port])
            )
    started, environment = {}, {**os.environ, "KINMUL_HOLD": str(directory)}
    try:
        for role, name, host, more in wanted:
            argv = [*KINMUL, "node", role, "--name", name, "--config", str(config), *more]
            argv = [*network.on(host.rpartition(".")[0]), *argv, "--dir", str(directory / name)]
            started[name] = Node(role, argv, directory / f"{name}.log", environment=environment)
        yield started
    finally:
        for node in started.values():
            if node.role != "ledger":  # PostgreSQL, if killed, would leave its shared memory behind
                node.kill()
        nodes.stop(list(started.values()))


def _read(config: Path) -> dict[str, Any]:
    return tomllib.loads(config.read_text())


def wait_until(ready: Callable[[], object]) -> None:
    deadline = time.monotonic() + WAIT_S
    while not ready():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {WAIT_S} s")
        time.sleep(0.1)


def require_exact(job: Any, a: Cohort, b: Cohort) -> None:
    table = job.result(timeout=WAIT_S)
    for rows in cohorts.split(a.samples, -(-a.samples // 4096)):
        if cohorts.wrong_entries(table[rows], a, b, rows, slice(None)):
            raise AssertionError(f"job {job.id} has wrong entries")


def small_job(client: Any, population: Population) -> tuple[float, float]:
    """When a new cohort's upload began, and when its table was done."""
    cohort, began = Cohort(population, 500, (time.time_ns(),)), time.monotonic()
    job = client.submit(stored := client.upload(cohort), stored)
    job.result(timeout=WAIT_S)
    done = time.monotonic()
    require_exact(job, cohort, cohort)
    return began, done


def large_job(far: Any, sides: Sequence[Any]) -> Any:
    """One that the far coordinator runs. The other may have been first to claim it."""
    while True:
        job = far.submit(*sides, reuse=False)
        wait_until(lambda job=job: job.report()["workers"])
        if job.report()["owner"] == "coordinator-1":
            return job
        job.cancel()


def run(asked: argparse.Namespace, directory: Path) -> dict[str, Any]:
    network, population = Network(max(asked.near, asked.far)), Population(asked.markers)
    a, b = (Cohort(population, asked.samples, (side,)) for side in (0, 1))
    with cluster(network, directory, {NEAR: asked.near, FAR: asked.far}) as started:
        token = _read(directory / "cluster.toml")["secrets"]["admin_token"]
        urls = [f"http://{side}.1:7000" for side in (SERVICES, FAR)]
        near, far = (kinmul.connect(url, token=token) for url in urls)
        for client in near, far:
            wait_until(
                lambda it=client: sum(w.state != "down" for w in it.workers()) == asked.near + asked.far
            )
        wait_until(lambda: all((directory / f"store-{n}" / "ready").exists() for n in range(3)))
        sides = near.upload(a), near.upload(b)
        users = [kinmul.connect(",".join(urls), token=near.add_user(f"user-{n}")) for n in range(asked.users)]
        before = [small_job(user, population) for user in users]
        started["store-2"].kill()
        (directory / "check").touch()  # so that the job cannot end before the cut
        job = near.job(large_job(far, sides).id)
        network.cut(FAR, NEAR)
        if not asked.partial:
            network.cut(FAR, SERVICES)
        cut_at, over = time.monotonic(), threading.Event()
        (directory / "check").unlink()

        def researcher(client: Any) -> list[tuple[float, float]]:
            jobs = [small_job(client, population)]
            while not over.wait(0.5):
                jobs.append(small_job(client, population))
            return jobs

        with ThreadPoolExecutor(len(users)) as threads:
            during = threads.map(researcher, users)
            try:
                job.result(timeout=WAIT_S)
                large_s = time.monotonic() - cut_at
                time.sleep(max(0, asked.seconds - large_s))
            finally:
                over.set()
        require_exact(job, a, b)
        jobs = [each for own in during for each in own]
        took, ends = sorted(end - began for began, end in jobs), sorted([cut_at, *(end for _, end in jobs)])
        return {
            "small_before_s": statistics.median(end - began for began, end in before),
            "small_jobs": len(jobs),
            "small_median_s": statistics.median(took),
            "small_worst_s": took[-1],
            "longest_with_none_done_s": max(later - end for end, later in itertools.pairwise(ends)),
            "large_s": large_s,
            "large_owner": job.report()["owner"],
        }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.cut_off", description=__doc__)
    add = parser.add_argument
    add("--near", type=int, default=8, help="workers that stay")
    add("--far", type=int, default=8, help="workers that are cut off")
    add("--partial", action="store_true", help="they lose only the other workers, and keep the services")
    add("--users", type=int, default=4)
    add("--samples", type=int, default=16_000, help="of each of the large job's cohorts")
    add("--markers", type=int, default=60_000)
    add("--seconds", type=float, default=35, help="for which small jobs go on after the cut, at least")
    add("--scratch", help="where the cluster keeps its folder")
    add("--keep", action="store_true", help="keep that folder, for its logs")
    asked = parser.parse_args(argv)
    if INSIDE not in os.environ:
        again = [sys.executable, "-m", "benchmarks.cut_off", *(sys.argv[1:] if argv is None else argv)]
        os.execvpe("unshare", ["unshare", "--net", *again], {**os.environ, INSIDE: "1", "no_proxy": "*"})
    with folder(asked.scratch, keep=asked.keep) as directory:
        found = run(asked, directory)
    print(json.dumps({name: round(it, 2) if isinstance(it, float) else it for name, it in found.items()}))


if __name__ == "__main__":
    main()
