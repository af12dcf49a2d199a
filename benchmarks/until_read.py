"""Warm jobs on common variants, timed until their answers are read: median and worst seconds.

It uses only the public client, so any version's Python can run it from this folder's parent.
"""

import argparse
import contextlib
import statistics
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from multiprocessing import get_context
from typing import Any

import numpy as np
import psutil

import kinmul
from benchmarks import service
from benchmarks.service import Cluster

MARKERS, TWINS = 60_000, 100


def genotypes(samples: int, markers: int = MARKERS, missing: float = 0) -> np.ndarray:
    """The last `TWINS` samples repeat the first."""
    frequencies = np.random.default_rng(markers).integers(13, 243, markers, np.uint8)  # in 256ths
    calls = np.empty((samples, markers), np.int8)

    def fill(top: int) -> None:
        rows, draw = calls[top : top + 256], np.random.default_rng()
        rows[:] = (draw.integers(0, 256, (2, *rows.shape), np.uint8) < frequencies).sum(0, np.int8)
        rows.reshape(-1)[draw.integers(0, rows.size, int(missing * rows.size))] = -1

    with ThreadPoolExecutor() as threads:
        list(threads.map(fill, range(0, samples, 256)))
    calls[-TWINS:] = calls[:TWINS]
    return calls


@contextlib.contextmanager
def started(workers: int, settings: Sequence[str] = ()) -> Iterator[Cluster]:
    options = "--workers", workers, "--worker-nodes", workers, *(f"--set={each}" for each in settings)
    with service.folder() as home, service.running(home, *options) as cluster:
        yield cluster


def processes(cluster: Cluster, role: str | None = None) -> list[psutil.Process]:
    nodes = [psutil.Process(node["pid"]) for node in cluster["nodes"] if role in (None, node["role"])]
    return [each for node in nodes for each in (node, *node.children(recursive=True))]


def cpu_s(cluster: Cluster, role: str | None = None) -> float:
    total = 0.0
    for each in processes(cluster, role):
        with contextlib.suppress(psutil.Error):
            total += sum(each.cpu_times()[:4])
    return total


def connect(cluster: Cluster) -> Any:
    return kinmul.connect(cluster["url"], token=cluster["token"])


def report(
    name: str, cluster: Cluster, submit: Callable[[], Any], read: Callable[[Any], None], runs: int
) -> None:
    """The first run warms the workers, and does not count."""
    rows = []
    for _ in range(1 + runs):
        before, began = cpu_s(cluster), time.perf_counter()
        (job := submit()).wait()
        done_s = time.perf_counter() - began
        read(job.result())
        read_s = time.perf_counter() - began
        job.wait(archived=True)
        rows.append((done_s, read_s, cpu_s(cluster) - before))
        job.delete()
    done, whole, cpu = zip(*rows[1:], strict=True)
    print(
        f"{name}: done {statistics.median(done):.3g}, read {statistics.median(whole):.3g} "
        f"({max(whole):.3g}), CPU {statistics.median(cpu):.3g}",
        flush=True,
    )


def block_reader(a: np.ndarray, b: np.ndarray) -> Callable[[Any], None]:
    top, left = (np.random.default_rng().integers(len(each) - 63) for each in (a, b))
    rows, columns = slice(top, top + 64), slice(left, left + 64)
    right = a[rows].astype(float) @ b[columns].astype(float).T

    def read(table: Any) -> None:
        assert np.array_equal(table[rows, columns], right)

    return read


def dense(cluster: Cluster, rows: int, columns: int, runs: int) -> None:
    client, a, b = connect(cluster), genotypes(rows), genotypes(columns)
    cohorts, read = (client.upload(a), client.upload(b)), block_reader(a, b)
    for scheme in "polynomial", "uncoded":
        submit = partial(client.submit, *cohorts, reuse=False, scheme=scheme)
        report(f"{rows} x {columns} {scheme}", cluster, submit, read, runs)


def kinship(cluster: Cluster) -> None:
    client = connect(cluster)
    cohort = client.upload(genotypes(50_000, missing=0.01), missing="pairwise")

    def read(pairs: Any) -> None:
        assert pairs.read()["row"].tolist() == list(range(TWINS))

    report(
        "kinship of 50000",
        cluster,
        lambda: client.kinship(cohort, min=0.0442, missing="pairwise", reuse=False),
        read,
        1,
    )


def above(cluster: Cluster) -> None:
    client, a, b = connect(cluster), genotypes(200_000, 512), genotypes(200_000, 512)
    cohorts, band = (client.upload(a), client.upload(b)), a[:500].astype("f4") @ b.astype("f4").T
    threshold = float(np.quantile(band, 1 - 5e-6))

    def read(table: Any) -> None:
        assert np.count_nonzero(table.read()["row"] < len(band)) == expected

    expected = np.count_nonzero(band > threshold)
    submit = partial(client.above, *cohorts, threshold=threshold, reuse=False)
    report("200000 x 200000 x 512 above", cluster, submit, read, 1)


def register(cluster: Cluster) -> None:
    client, animals = connect(cluster), genotypes(300_000, 3552)
    cohorts = client.upload(animals), client.upload(animals[1000:2000])

    def read(pairs: Any) -> None:
        assert pairs.read()["row"].tolist() == list(range(1000, 2000))

    report(
        "1000 x 300000 x 3552", cluster, partial(client.kinship, *cohorts, min=0.125, reuse=False), read, 3
    )


def frozen_store(cluster: Cluster) -> None:
    client, a, b = connect(cluster), genotypes(2000), genotypes(2000)
    cohorts, read, times = (client.upload(a), client.upload(b)), block_reader(a, b), []
    client.submit(*cohorts).wait(archived=True)
    for each in (store := processes(cluster, "store")):
        each.suspend()
    with ThreadPoolExecutor(1) as thread:
        try:
            for _ in range(8):
                began = time.perf_counter()
                thread.submit(lambda: read(client.submit(*cohorts, reuse=False).result())).result(15)
                times.append(time.perf_counter() - began)
            print(f"2000 x 2000, store frozen: read {statistics.median(times):.3g} ({max(times):.3g})")
        except TimeoutError:
            print("2000 x 2000, store frozen: not read in 15 s")
        finally:
            for each in store:
                each.resume()


def _tiny_jobs(cluster: Cluster, seconds: float) -> list[tuple[float, float, float]]:
    """For each job, the seconds until it was accepted, done and read."""
    client, a = (
        kinmul.connect(cluster["url"], token=connect(cluster).add_user(f"u{uuid.uuid4().hex}")),
        genotypes(128, 1000),
    )
    cohort, read, times = client.upload(a), block_reader(a, a), []
    end = time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        job, accepted = client.submit(cohort, reuse=False), time.monotonic()
        table, done = job.result(), time.monotonic()
        read(table)
        times.append((accepted - began, done - began, time.monotonic() - began))
    return times


def tiny(cluster: Cluster, users: int = 12, seconds: float = 8) -> None:
    before = {role: cpu_s(cluster, role) for role in ("coordinator", "ledger", "worker", "store")}
    with ProcessPoolExecutor(users, get_context("spawn")) as pool:
        times = np.concatenate(list(pool.map(_tiny_jobs, [cluster] * users, [seconds] * users)))
    cpu = (f"{role} {1000 * (cpu_s(cluster, role) - s) / len(times):.1f}" for role, s in before.items())
    accepted, done, read = 1000 * np.median(times, axis=0)
    print(
        f"tiny jobs: {len(times) / seconds:.0f} a second by {users} users; ms: accepted {accepted:.0f}, "
        f"done {done:.0f}, read {read:.0f} (p99 {1000 * np.quantile(times[:, 2], 0.99):.0f}); "
        f"CPU {', '.join(cpu)}"
    )


CASES: dict[str, Callable[[Cluster], None]] = {
    "small": partial(dense, rows=2000, columns=2000, runs=7),
    "large": partial(dense, rows=16_000, columns=16_000, runs=3),
    "lookup": partial(dense, rows=200, columns=50_000, runs=5),
    "kinship": kinship,
    "above": above,
    "register": register,
    "tiny": tiny,
    "tiny-alone": partial(tiny, users=1, seconds=4),
    "tiny-many": partial(tiny, users=32),
    "frozen-store": frozen_store,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--set", action="append", default=[], help="as for `kinmul up`")
    asked = parser.parse_args()
    with started(asked.workers, asked.set) as running:
        for case in asked.cases:
            CASES[case](running)
