"""Jobs on whole genomes with the default memory: seconds until read, and the workers' peak memory."""

import argparse
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import kinmul
from benchmarks.until_read import connect, started
from kinmul.config import WorkerSettings
from kinmul.data.cohorts.source import Source
from kinmul.data.packing import pack, unpack

HAPLOTYPES, SEGMENTS = 64, 250


def genomes(samples: int, markers: int) -> Source:
    """Mosaics of a few haplotypes, with one call in a hundred missing. The last repeats the first."""
    draw = np.random.default_rng()
    frequencies = draw.uniform(0.05, 0.95, markers).astype("f")
    drawn = [pack(draw.random((1, markers), "f") < frequencies) for _ in range(HAPLOTYPES)]
    haplotypes = np.concatenate(drawn).reshape(HAPLOTYPES, SEGMENTS, -1)
    chosen = draw.integers(0, HAPLOTYPES, (samples, 2, SEGMENTS))
    chosen[-1] = chosen[0]

    def read(lo: int, hi: int) -> Any:
        rows = haplotypes[chosen[lo:hi], np.arange(SEGMENTS)].sum(1, np.uint8).reshape(hi - lo, markers // 4)
        for number, row in enumerate(rows, lo):
            row[number % 97 :: 97] = 0xFF
        return rows

    return Source(name="genomes", samples=samples, markers=markers, read=read, missing="pairwise")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.genomes", description=__doc__)
    parser.add_argument("jobs", nargs="*", default=["table", "kinship", "grm"])
    parser.add_argument("--samples", type=int, default=2000)
    parser.add_argument("--markers", type=int, default=5_000_000, help="a multiple of 1,000")
    parser.add_argument("--workers", type=int, default=4, help="which share the machine's cores")
    asked = parser.parse_args()
    source, last = genomes(asked.samples, asked.markers), asked.samples - 1
    one, other = (unpack(source.read(row, row + 1), asked.markers)[0].astype(int) for row in (0, last))
    with started(asked.workers, [f"worker.memory_bytes={WorkerSettings().memory_bytes}"]) as cluster:
        cohort = (client := connect(cluster)).upload(source)
        counts = cohort.counts()
        mean = counts[:, :3] @ [0, 1, 2] / counts[:, :3].sum(axis=1)
        used = (one < 3) & (other < 3) & (mean % 2 > 0)
        related = np.mean(((one - mean) * (other - mean))[used] / (mean * (1 - mean / 2))[used])
        options: dict[str, Any] = {"client": client, "missing": "pairwise", "reuse": False}
        jobs: dict[str, Callable[[], Any]] = {
            "table": lambda: kinmul.multiply(cohort, **options)[:1][0, last] == (one % 3) @ (other % 3),
            "kinship": lambda: kinmul.kinship(cohort, min=0.1, **options).read()["column"].tolist() == [last],
            "grm": lambda: abs(kinmul.grm(cohort, **options)[:1][0, last] - related) < 1e-7,
        }
        for name in asked.jobs:
            began = time.perf_counter()
            assert jobs[name]()
            took_s, report = time.perf_counter() - began, client.jobs()[0].report()
            states = (Path(f"/proc/{worker.pid}/status").read_text() for worker in client.workers())
            peak_mb = max(int(state.partition("VmHWM:")[2].split()[0]) for state in states) >> 10
            cpu_s = {kind: round(s) for kind, s in report["cpu_s"].items()}
            print(
                f"{name}: {took_s:.1f} s, {peak_mb} MB {report['plan']['grain']} {report['tiles']} {cpu_s}",
                flush=True,
            )


if __name__ == "__main__":
    main()
