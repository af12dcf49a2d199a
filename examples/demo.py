"""`make demo`: starts a cluster, multiplies two cohorts while a whole worker node is paused, and stops."""

import json
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import psutil

import kinmul
from kinmul.cli.display import print_facts
from kinmul.client import facts

WORKERS, P, Q = 5, 2, 2
SAMPLES, MARKERS = (2000, 1500), 20_000
DEADLINE_S = 300
ENDINGS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def main() -> None:
    step(f"Starting a ledger, a store, a coordinator and {WORKERS} workers, each a process of its own")
    with tempfile.TemporaryDirectory(prefix="kinmul-demo-") as folder, cluster(Path(folder, "cluster")) as up:
        client = kinmul.connect(up["url"], token=up["token"])

        step(f"Uploading cohorts of {SAMPLES[0]:,} and {SAMPLES[1]:,} samples by {MARKERS:,} markers")
        a, b = simulate_cohorts()
        york, leeds = client.upload(a, "york"), client.upload(b, "leeds")

        victim = next(node for node in up["nodes"] if node["role"] == "worker")
        step(
            f"Pausing {victim['name']} and multiplying: any {P * Q} of the {WORKERS} workers' replies suffice"
        )
        with paused(victim["pid"]):
            job = client.submit(york, leeds, p=P, q=Q, workers=WORKERS)
            table = np.asarray(job.result(timeout=DEADLINE_S))
        print_facts(facts.of_job(job.info))

        step("The table was made and checked without the paused worker. It begins")
        print(table[:4, :8])
        if not np.array_equal(table, a.astype(np.float32) @ b.astype(np.float32).T):  # exact below 2²⁴
            sys.exit("It differs from numpy's product.")
        print(f"All {table.size:,} entries equal numpy's.")
        step("Stopping the cluster")


def step(text: str) -> None:
    print(f"\n== {text}", flush=True)


def simulate_cohorts() -> list[np.ndarray]:
    random = np.random.default_rng(0)
    frequencies = np.exp(random.uniform(np.log(0.01), np.log(0.5), MARKERS))
    alleles = (random.random((2, samples, MARKERS), np.float32) < frequencies for samples in SAMPLES)
    return [pair.sum(axis=0, dtype=np.int8) for pair in alleles]


@contextmanager
def cluster(directory: Path) -> Iterator[dict]:
    """Runs `kinmul up`, and gives what it writes to cluster.json."""
    command = [Path(sys.executable).with_name("kinmul"), "up", "--dir", directory, "--workers", str(WORKERS)]
    log, description = directory.with_name("up.log"), directory / "cluster.json"
    with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output) as process:
        try:
            deadline = time.monotonic() + DEADLINE_S
            while not description.exists():
                if process.poll() is not None or time.monotonic() > deadline:
                    sys.exit(f"The cluster did not start:\n{log.read_text()}")
                time.sleep(0.1)
            yield json.loads(description.read_text())
        finally:
            process.terminate()


@contextmanager
def paused(pid: int) -> Iterator[None]:
    """A node is a process and all its descendants."""
    supervisor = psutil.Process(pid)
    tree = [supervisor, *supervisor.children(recursive=True)]
    try:
        for process in tree:
            process.suspend()
        yield
    finally:
        for process in tree:
            process.resume()


def interrupt(*_: object) -> None:
    """Unwinds once: a second signal must not cut short the stopping of the cluster."""
    for number in ENDINGS:
        signal.signal(number, signal.SIG_IGN)
    sys.exit("Interrupted.")


if __name__ == "__main__":
    for ending in ENDINGS:
        signal.signal(ending, interrupt)
    main()
