"""Small stored jobs beside large cold ones, on machines whose workers share one link.

It needs root. Each machine is a network namespace, whose link the kernel limits in both directions. The store
and the coordinator have a fast link. Every small table is checked whole, and a block of every large one.
It uses only the public interface, so any version's Python can run it from this folder's parent.
"""

import argparse
import os
import statistics
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

import kinmul
from benchmarks.cut_off import INSIDE, wait_until
from benchmarks.results import percentile
from benchmarks.service import folder
from benchmarks.slow_links import NETWORK, Machine, cluster
from benchmarks.until_read import genotypes

SMALL_COHORTS, SMALL_SAMPLES = 60, (200, 1200)
MTU = 9000

Stages = tuple[
    float, float, float
]  # seconds until a job is accepted, then until it is done, then until it is read


class Switch:
    """Machine 0 is this process's own namespace. Each port queues packets for up to `queue_ms`."""

    def __init__(self, machines: int, bytes_s: float, queue_ms: float) -> None:
        self._namespaces: list[subprocess.Popen[bytes]] = []  # they end with this process
        self._limit = f"root tbf rate {bytes_s:.0f}bps burst 256k latency {queue_ms}ms".split()
        _ip([], "link add switch type bridge", *_up("switch", f"{NETWORK}.1"))
        self.machines = [Machine(f"{NETWORK}.1", -1, []), *map(self._add, range(1, machines + 1))]

    def _add(self, number: int) -> Machine:
        argv, port = ["unshare", "--net", "sh", "-c", "echo; read _"], f"port{number}"
        self._namespaces.append(own := subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        own.stdout.readline()
        machine = Machine(f"{NETWORK}.{number + 1}", -1, ["nsenter", "--net", "--target", str(own.pid)])
        _ip(
            [],
            f"link add {port} type veth peer name wire netns {own.pid}",
            f"link set {port} up mtu {MTU} master switch",
        )
        _ip(machine.enter, *_up("wire", machine.host))
        for enter, device in ([], port), (machine.enter, "wire"):
            subprocess.run([*enter, "tc", "qdisc", "add", "dev", device, *self._limit], check=True)
        return machine

    def received(self) -> int:
        """The bytes that have gone to the workers' machines."""
        rows = (line.split() for line in Path("/proc/net/dev").read_text().splitlines())
        return sum(int(row[9]) for row in rows if row[0].startswith("port"))


def _up(device: str, host: str) -> list[str]:
    return ["link set lo up", f"link set {device} up mtu {MTU}", f"address add {host}/24 dev {device}"]


def _ip(enter: list[str], *commands: str) -> None:
    subprocess.run([*enter, "ip", "-batch", "-"], input="\n".join(commands).encode(), check=True)


class Traffic:
    """Every cohort is a different run of rows of one new matrix, so no two share a chunk."""

    def __init__(self, asked: argparse.Namespace, admin: Any, url: str) -> None:
        self._asked, self._draw = asked, np.random.default_rng(asked.seed)
        self._calls = genotypes(asked.large + 128)
        self._small, self._large = (kinmul.connect(url, token=admin.add_user(name)) for name in "sl")
        sizes = self._draw.integers(*SMALL_SAMPLES, SMALL_COHORTS)
        tops = 128 * self._draw.integers(0, (asked.large - sizes) // 128) + 127 - np.arange(SMALL_COHORTS)
        self.small = [self._upload(self._small, top, size) for top, size in zip(tops, sizes, strict=True)]
        self.large = [self._upload(self._large, top, asked.large) for top in range(2 * asked.large_jobs)]
        self._tables: list[tuple[range, range, np.ndarray]] = []

    def _upload(self, client: Any, top: int, size: int) -> tuple[Any, range]:
        return client.upload(self._calls[top : top + size]), range(top, top + size)

    def run_large(self) -> list[float]:
        """One after the other, each on cohorts that no job has read."""
        seconds = []
        for (a, rows), (b, columns) in zip(self.large[::2], self.large[1::2], strict=True):
            began = time.monotonic()
            (job := self._large.submit(a, b)).wait()
            seconds.append(time.monotonic() - began)
            self._tables.append((rows[-200:], columns[:200], job.result()[-200:, :200]))
        return seconds

    def run_small(self, goes_on: Any) -> list[Stages]:
        """They come at random times, without waiting for each other. A few cohorts are much the busiest."""
        shares, jobs = 1 / np.arange(1, SMALL_COHORTS + 1), []
        with ThreadPoolExecutor(32) as threads:
            while goes_on():
                a, b = self._draw.choice(SMALL_COHORTS, 2, p=shares / shares.sum())
                jobs.append(threads.submit(self._one_small, *self.small[a], *self.small[b]))
                time.sleep(self._draw.exponential(1 / self._asked.small_per_s))
        return [each.result() for each in jobs]

    def _one_small(self, a: Any, rows: range, b: Any, columns: range) -> Stages:
        began, job, accepted = time.monotonic(), self._small.submit(a, b, reuse=False), time.monotonic()
        job.wait()
        done = time.monotonic()
        self._tables.append((rows, columns, job.result()[:]))
        return accepted - began, done - accepted, time.monotonic() - done

    def check(self) -> None:
        """By Freivalds' test."""
        for rows, columns, table in self._tables:
            probe = self._draw.integers(0, 1 << 10, len(columns))
            middle = np.einsum("j,jm->m", probe, self._calls[columns.start : columns.stop])
            if (np.einsum("im,m->i", self._calls[rows.start : rows.stop], middle) != table @ probe).any():
                raise SystemExit("a table is wrong")


def _summary(jobs: list[Stages]) -> str:
    seconds, slowest = list(map(sum, jobs)), sorted(jobs, key=sum)[-1 - len(jobs) // 10 :]
    figures = statistics.median(seconds), percentile(seconds, 0.9), percentile(seconds, 0.99)
    form = "{} jobs, median {:.2f} p90 {:.2f} p99 {:.2f}; slowest tenth: accept {:.2f} run {:.2f} read {:.2f}"
    return form.format(len(jobs), *figures, *np.mean(slowest, axis=0))


def run(asked: argparse.Namespace, config: Path) -> None:
    switch = Switch(asked.machines, asked.mb_s * 1e6, asked.queue_ms)
    with cluster(switch, config, asked.workers_each):
        url, token = f"http://{NETWORK}.1:7000", tomllib.loads(config.read_text())["secrets"]["admin_token"]
        admin, count = kinmul.connect(url, token=token), asked.machines * asked.workers_each
        wait_until(lambda: sum(each.state == "live" for each in admin.workers()) == count)
        traffic = Traffic(asked, admin, url)
        time.sleep(3)  # in which the last chunks reach their second homes
        until = time.monotonic() + asked.alone_s
        if alone := traffic.run_small(lambda: time.monotonic() < until):
            print("small, alone:", _summary(alone))
        began, received = time.time(), switch.received()
        with ThreadPoolExecutor(1) as thread:
            large = thread.submit(traffic.run_large)
            beside = traffic.run_small(lambda: asked.small_per_s and not large.done())
        if beside:
            print("small, beside:", _summary(beside))
        each, gigabytes = ", ".join(f"{s:.1f}" for s in large.result()), (switch.received() - received) / 1e9
        print(f"large: {sum(large.result()):.1f} s ({each}); {gigabytes:.2f} GB came to the workers")
        sys.stdout.flush()
        if asked.waits:
            logs, window = config.parent.rglob("waits.jsonl"), f"--window={began}:{time.time()}"
            argv = [sys.executable, "-m", "benchmarks.waits", "--slowest=0.1", window, *logs]
            subprocess.run(argv, check=True)
    traffic.check()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.shared_links", description=__doc__)
    parser.add_argument("--machines", type=int, default=6, help="of workers")
    parser.add_argument("--workers-each", type=int, default=4, help="of one core")
    parser.add_argument("--mb-s", type=float, default=60, help="of each machine, each way")
    parser.add_argument("--queue-ms", type=float, default=30, help="the most that a packet waits at a port")
    parser.add_argument("--large", type=int, default=16_000, help="the people of a large cohort")
    parser.add_argument("--large-jobs", type=int, default=2)
    parser.add_argument("--small-per-s", type=float, default=3)
    parser.add_argument(
        "--alone-s", type=float, default=5, help="for which small jobs run by themselves first"
    )
    parser.add_argument("--seed", type=int, default=1, help="of the traffic. The genotypes are always new")
    parser.add_argument("--dir", help="for the nodes' folders, such as /dev/shm")
    parser.add_argument("--waits", action="store_true", help="what the slowest small jobs' tasks waited for")
    asked = parser.parse_args()
    if INSIDE not in os.environ:
        again = [sys.executable, "-m", "benchmarks.shared_links", *sys.argv[1:]]
        os.execvpe("unshare", ["unshare", "--net", *again], os.environ | {INSIDE: "1", "no_proxy": "*"})
    if asked.waits:
        os.environ["PYTHONPATH"] = str(Path(__file__).with_name("traced"))
    with folder(asked.dir) as directory:
        run(asked, directory / "cluster.toml")


if __name__ == "__main__":
    main()
