"""Seconds until a command's cohorts are stored, and the CPU-seconds that each role spends on a gigabyte.

It imports nothing of kinmul, so --kinmul may be of any version. Set TMPDIR to choose the service's disk.
"""

import argparse
import contextlib
import json
import os
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import bed_reader
import numpy as np
import psutil

from benchmarks import service
from benchmarks.commands import KINMUL, Shell
from benchmarks.inputs import write_bed

# For each case: its files, their samples and markers, and the share of calls that are missing.
CASES = {
    "two": (2, 40_000, 60_000, 0.0),
    "wide": (1, 100_000, 175_000, 0.01),
    "odd": (1, 33_333, 300_001, 0.01),
    "small": (2, 2000, 60_000, 0.0),
}
ROLES = {
    "programs gateway": "gateways",
    "folder.server": "store",
    "ray::Worker": "workers",
    "postgres": "ledger",
}
SETTLING_S = 1.5  # for what the workers still do for an upload once it has been confirmed


def cpu_by_process() -> dict[int, tuple[str, float]]:
    """The role and the CPU-seconds of each process that this one has started."""
    found = {}
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            command = " ".join(process.cmdline())
            role = next((role for sign, role in ROLES.items() if sign in command), "rest")
            found[process.pid] = role, sum(process.cpu_times()[:2])
    return found


def is_intact(shell: Shell, kinmul: Path, cohort: str, path: Path) -> bool:
    """Whether the product of the stored cohort and three made-up people agrees with another reader's."""
    with bed_reader.open_bed(path) as bed:
        rows = np.linspace(0, bed.iid_count - 1, 40).astype(int)
        some = np.nan_to_num(bed.read(np.s_[rows, :], "float64"))
    np.save(shell.folder / "probe.npy", probe := np.random.default_rng().integers(3, size=(3, some.shape[1])))
    product = "multiply", cohort, "probe.npy", "--missing", "pairwise", "--out", f"{cohort}.npy"
    shell.run(kinmul, *product)
    return np.array_equal(np.load(shell.folder / f"{cohort}.npy")[rows], some @ probe.T)


def measure(name: str, shell: Shell, kinmul: Path) -> None:
    count, samples, markers, missing = CASES[name]
    paths = [shell.folder / f"{letter}.bed" for letter in "ab"[:count]]
    for path in paths:
        write_bed(path, samples, markers, missing)
    command = ["multiply", *paths, "--dry-run"] if count == 2 else ["upload", *paths, "--missing", "pairwise"]
    os.sync()
    before, run = cpu_by_process(), shell.run(kinmul, *command)
    time.sleep(SETTLING_S)
    spent = Counter({"client": run.cpu_s})
    for pid, (role, seconds) in cpu_by_process().items():
        spent[role] += seconds - before.get(pid, (role, 0))[1]
    stored = json.loads(shell.run(kinmul, "cohorts", "--json").output)[:count]
    for cohort in stored:
        if not is_intact(shell, kinmul, cohort["id"], shell.folder / cohort["source"]):
            raise SystemExit(f"{name}: the stored cohort differs from {cohort['source']}")
        shell.run(kinmul, "cohorts", "delete", cohort["id"])
    gigabytes = sum(path.stat().st_size for path in paths) / 1e9
    roles = ", ".join(f"{role} {spent[role] / gigabytes:.1f}" for role in ("client", *ROLES.values(), "rest"))
    print(f"{name}: {run.seconds:.2f} s, {spent.total() / gigabytes:.1f} CPU-s/GB ({roles})", flush=True)


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.upload_cost", description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--kinmul", type=os.path.abspath, default=KINMUL)
    options = parser.parse_args(argv)
    with service.for_commands(options.kinmul, options.workers) as variables, service.folder() as scratch:
        for name in options.cases:
            measure(name, Shell(scratch, variables), options.kinmul)


if __name__ == "__main__":
    main()
