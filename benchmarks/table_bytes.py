"""What a large table costs from two beds to a .npy: the wait, each role's CPU, and the bytes written.

It then times the rest of the archiving, a second download, and what the disk takes for a gigabyte. The whole
answer is tested against the beds by Freivalds' test. Set TMPDIR to choose the disk.
"""

import argparse
import json
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from benchmarks import service
from benchmarks.commands import CORES, KINMUL, Run, Shell
from benchmarks.inputs import write_bed
from benchmarks.until_read import connect, cpu_s

COPIES = np.array([2.0, 0, 1, 0])[np.arange(256)[:, None] >> np.arange(0, 8, 2) & 3]  # for a bed's each byte
STEP = 64  # rows of a file that are weighed at a time


def is_product(folder: Path, table: Path) -> bool:
    entries = np.load(table, mmap_mode="r")
    left, right = (np.random.default_rng().integers(256, size=size).astype(float) for size in entries.shape)

    def weighed(rows: np.ndarray, weights: np.ndarray, *, packed: bool) -> np.ndarray:
        def part(first: int) -> np.ndarray:
            some = rows[first : first + STEP]
            some = COPIES[some].reshape(len(some), -1)[:, : len(weights)] if packed else some
            return np.einsum("ij,j->i", some, weights)  # exact, since each sum is under 2⁵³

        with ThreadPoolExecutor(CORES) as threads:
            sums = np.concatenate(list(threads.map(part, range(0, len(rows), STEP))))
        return sums.astype(np.int64).astype(object)

    a, b = (
        weighed(np.memmap(folder / name, "u1", "r", 3).reshape(-1, -(-len(each) // 4)), each, packed=True)
        for name, each in (("a.bed", left), ("b.bed", right))
    )
    return a @ b == left.astype(np.int64).astype(object) @ weighed(entries, right, packed=False)


def timed(name: str, cluster: service.Cluster, shell: Shell, *command: object) -> Run:
    roles = dict.fromkeys(node["role"] for node in cluster["nodes"])
    before, written = {role: cpu_s(cluster, role) for role in roles}, psutil.disk_io_counters().write_bytes
    run = shell.run(KINMUL, *command)
    used = Counter({role: cpu_s(cluster, role) - before[role] for role in roles} | {"client": run.cpu_s})
    written = psutil.disk_io_counters().write_bytes - written
    by_role = ", ".join(f"{role} {seconds:.1f}" for role, seconds in used.most_common(4))
    print(f"{name}: {run.seconds:.2f} s, CPU {used.total():.1f} ({by_role}), {written / 1e9:.1f} GB written")
    return run


def seconds_for_a_gigabyte(path: Path) -> float:
    data, began = os.urandom(10**7), time.monotonic()
    with path.open("wb") as file:
        file.writelines([data] * 100)
        os.fsync(file.fileno())
    return time.monotonic() - began


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.table_bytes", description=__doc__)
    parser.add_argument("--samples", type=int, default=40_000)
    parser.add_argument("--markers", type=int, default=60_000)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--once", action="store_true", help="without the second download")
    asked = parser.parse_args()
    with service.folder() as folder, service.running(folder, "--workers", asked.workers) as cluster:
        shell = Shell(folder, {"KINMUL_URL": cluster["url"], "KINMUL_TOKEN": cluster["token"]})
        for name in "a.bed", "b.bed":
            write_bed(folder / name, asked.samples, asked.markers)
        os.sync()
        run = timed("multiply", cluster, shell, "multiply", "a.bed", "b.bed", "--out", "c.npy", "--json")
        job = json.loads(run.output)
        print("stages:", " + ".join(f"{each:.2f}" for each in service.stages(run, job)))
        connect(cluster).job(job["id"]).wait(archived=True)
        print(f"archived {time.time() - run.began - run.seconds:.1f} s later")
        if not asked.once:
            (folder / "c.npy").unlink()
            timed("fetch", cluster, shell, "fetch", job["id"], "--out", "c.npy")
        if not is_product(folder, folder / "c.npy"):
            raise SystemExit("the table is wrong")
        print(f"the disk takes {seconds_for_a_gigabyte(folder / 'probe'):.2f} s for a gigabyte")


if __name__ == "__main__":
    main()
