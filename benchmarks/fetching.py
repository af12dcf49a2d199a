"""What a worker's inputs cost: the workers' CPU in a cold job, less that in the same job when it is warm.

Each round has new people. It counts all bytes on loopback, so the machine must be otherwise idle.
It uses only the public client, so any version's Python can run it from this folder's parent.
"""

import argparse
import statistics
import time

import psutil

from benchmarks.service import Cluster
from benchmarks.until_read import block_reader, connect, cpu_s, genotypes, started

PAUSE_S = 2  # before and after a job, so that what a worker puts off is counted with the right one


def measure(cluster: Cluster, rows: int, columns: int, p: int, q: int) -> list[tuple[float, float, float]]:
    """The seconds, the workers' CPU-seconds and the gigabytes on loopback, of a cold job and a warm one."""

    def counters() -> tuple[float, float]:
        time.sleep(PAUSE_S)
        return cpu_s(cluster, "worker"), psutil.net_io_counters(pernic=True)["lo"].bytes_sent / 1e9

    client, a, b = connect(cluster), genotypes(rows), genotypes(columns)
    cohorts, read, before, figures = (client.upload(a), client.upload(b)), block_reader(a, b), counters(), []
    for _ in "cold", "warm":
        began = time.monotonic()
        (job := client.submit(*cohorts, p=p, q=q, reuse=False)).wait()
        seconds, after = time.monotonic() - began, counters()
        figures.append((seconds, after[0] - before[0], after[1] - before[1]))
        read(job.result())
        before = after
    return figures


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m benchmarks.fetching", description=__doc__)
    parser.add_argument("--shape", default="16000x16000", help="the people of each side")
    parser.add_argument("--code", default="3x3")
    parser.add_argument("--workers", type=int, default=12, help="of one core each")
    parser.add_argument("--shared", action="store_true", help="they share their caches, and fetch nothing")
    parser.add_argument("--rounds", type=int, default=3)
    asked = parser.parse_args()
    settings = "worker.cores=1", f"worker.share_cache={str(asked.shared).lower()}"
    numbers = [int(each) for each in f"{asked.shape}x{asked.code}".split("x")]
    with started(asked.workers, settings) as pool:
        measure(pool, 200, 200, *numbers[2:])
        costs = []
        for _ in range(asked.rounds):
            cold, warm = measure(pool, *numbers)
            cpu, gigabytes = cold[1] - warm[1], cold[2] - warm[2]
            costs.append(cpu if asked.shared else cpu / gigabytes)
            print(f"{cold[0]:.2f} s, then {warm[0]:.2f}; CPU {warm[1]:.1f} + {cpu:.1f}; {gigabytes:.2f} GB")
    print(f"{statistics.median(costs):.2f} CPU-s", "more" if asked.shared else "for a gigabyte")
