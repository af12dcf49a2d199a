"""Seconds from two cohorts' files to their product's, by the command, Python and HTTP, beside their floors.

Sending includes the program's start. Its floor is one synced write of the packed genotypes, and saving's is
one of the table. Computing's is the products' CPU seconds, spread over the cores. The HTTP program is given
packed rows, since reading formats is no part of that interface.
"""

import argparse
import json
import mmap
import os
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import bed_reader
import numpy as np

from benchmarks import service
from benchmarks.commands import CORES, KINMUL, PROGRAMS, Shell
from benchmarks.inputs import write_bed
from kinmul.data.packing import pack

STEP = 2000  # markers, or rows of the table, that are checked at a time


def write_s(path: Path, size: int) -> float:
    """Times a synced write of so many bytes, past the system's cache."""
    block = mmap.mmap(-1, 8 << 20)
    block.write(os.urandom(len(block)))
    began = time.monotonic()
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT), "wb", buffering=0) as file:
        for _ in range(-(-size // len(block))):
            file.write(block)
        os.fsync(file.fileno())
    seconds = time.monotonic() - began
    path.unlink()
    return seconds


def is_the_product(folder: Path) -> bool:
    """Freivalds' test. Its sums are exact in float64 while samples times markers are under 2³⁵."""
    a, b = (bed_reader.open_bed(folder / name) for name in ("a.bed", "b.bed"))
    table = np.load(folder / "ours.npy", "r")
    weights = np.random.default_rng().integers(1, 1 << 16, b.iid_count).astype(float)
    spans = (np.s_[:, first : first + STEP] for first in range(0, a.sid_count, STEP))
    expected = sum(a.read(span, "float64") @ (weights @ b.read(span, "float64")) for span in spans)
    found = [table[top : top + STEP] @ weights for top in range(0, len(table), STEP)]
    return np.array_equal(np.concatenate(found), expected)


def measure(shell: Shell, interface: str, samples: int, markers: int) -> str:
    for path in shell.folder / "a.bed", shell.folder / "b.bed":
        write_bed(path, samples, markers)
        if interface == "HTTP":
            calls = bed_reader.open_bed(path).read(dtype="int8", order="C")
            np.save(path.with_suffix(".npy"), pack(calls))
    command = {
        "command": (KINMUL, "multiply", "a.bed", "b.bed", "--out", "ours.npy", "--json"),
        "Python": (sys.executable, PROGRAMS / "in_python.py"),
        "HTTP": (sys.executable, PROGRAMS / "over_http.py", markers),
    }[interface]
    os.sync()
    run = shell.run(*command)
    job_id = json.loads(run.output)["id"] if interface == "command" else run.output.strip()
    job = json.loads(shell.run(KINMUL, "status", job_id, "--json").output)
    service.delete(shell, KINMUL, job)
    if not is_the_product(shell.folder):
        raise SystemExit(f"{interface}: the table is wrong")
    os.sync()
    sent_s, saved_s = (write_s(shell.folder / "floor", n) for n in (samples * markers // 2, 4 * samples**2))
    floors = sent_s, job["cpu_s"]["multiply"] / CORES, saved_s
    columns = zip((*service.stages(run, job), run.seconds), (*floors, sum(floors)), strict=True)
    return "".join(f"{took:6.2f} ({floor:.2f})" for took, floor in columns) + f"{run.cpu_s:6.1f}"


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.interfaces", description=__doc__)
    parser.add_argument("--samples", type=int, nargs="+", default=[2000, 16_000])
    parser.add_argument("--markers", type=int, default=60_000)
    parser.add_argument("--workers", type=int, default=6)
    options = parser.parse_args(argv)
    with service.for_commands(KINMUL, options.workers) as variables:
        for samples in options.samples:
            print(f"{samples:,} on {CORES} cores (floor): sending, computing, saving, all; the client's CPU")
            for interface in "command", "Python", "HTTP":
                with service.folder() as folder:
                    line = measure(Shell(folder, variables), interface, samples, options.markers)
                print(f"  {interface:8}{line}", flush=True)


if __name__ == "__main__":
    main()
