"""Times `kinmul multiply` from files to a file, on shapes, genotypes and formats that the README leaves out.

A random block of each table is multiplied again from the beds. TMPDIR chooses the disk, whose own time
for the table's bytes is printed too. It imports nothing of kinmul, so --kinmul may be of any version.
"""

import argparse
import json
import os
import sys
from dataclasses import dataclass
from pathlib import Path

import bed_reader
import numpy as np
import zarr

from benchmarks import service
from benchmarks.commands import KINMUL, PROGRAMS, Shell
from benchmarks.inputs import write_bed

CHECKED = 200  # rows, and as many columns


@dataclass(frozen=True)
class Case:
    rows: int = 24_000
    columns: int = 24_000
    markers: int = 60_000
    rare: bool = False
    source: str = "bed"
    out: str = "ours.npy"


CASES = {
    "large": Case(40_000, 40_000),
    "common": Case(),
    "rare": Case(rare=True),
    "zarr": Case(out="ours.zarr"),
    "vcf": Case(16_000, 16_000, source="vcf.gz"),
    "tall": Case(150_001, 1003, 60_001),
    "long": Case(5001, 4999, 600_001),
    "short": Case(30_001, 29_999, 3001),
}


def write_inputs(case: Case, shell: Shell, shrink: int) -> None:
    for name, samples in ("a", case.rows), ("b", case.columns):
        write_bed(shell.folder / f"{name}.bed", samples // shrink, case.markers // shrink, rare=case.rare)
        if case.source != "bed":
            shell.run("plink2", "--bfile", name, "--memory", 4000, "--export", "vcf", "bgz", "--out", name)


def is_right(case: Case, folder: Path) -> bool:
    beds = [bed_reader.open_bed(folder / f"{name}.bed") for name in "ab"]
    chosen = [np.unique(np.random.default_rng().integers(bed.iid_count, size=CHECKED)) for bed in beds]
    a, b = (bed.read(np.s_[some, :], "float32") for bed, some in zip(beds, chosen, strict=True))
    path = folder / case.out
    if path.suffix == ".zarr":
        return np.array_equal(zarr.open_array(path, mode="r").oindex[chosen[0], chosen[1]], a @ b.T)
    return np.array_equal(np.load(path, "r")[np.ix_(*chosen)], a @ b.T)


def measure(name: str, shell: Shell, options: argparse.Namespace) -> None:
    case = CASES[name]
    write_inputs(case, shell, options.shrink)
    os.sync()
    words = "multiply", f"a.{case.source}", f"b.{case.source}", "--out", case.out, "--json"
    job = json.loads((run := shell.run(options.kinmul, *words)).output)
    service.delete(shell, options.kinmul, job)
    if not is_right(case, shell.folder):
        raise SystemExit(f"{name}: the table is wrong")
    stages = " + ".join(f"{each:.1f}" for each in service.stages(run, job))
    said = f"{name}: {run.seconds:.1f} s ({stages}; {sum(job['cpu_s'].values()):.0f} CPU-s)"
    if options.disk:
        os.sync()
        blocks = -(-4 * case.rows * case.columns // options.shrink**2 // 2**24)
        probe = shell.run("dd", "if=/dev/zero", "of=probe", "bs=16M", f"count={blocks}", "conv=fsync")
        said += f", the disk {probe.seconds:.1f} s"
    if options.numpy:
        said += f", numpy {shell.run(sys.executable, PROGRAMS / 'with_numpy.py').seconds:.1f} s"
    print(said, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.tables", description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--shrink", type=int, default=1, help="divides every side by this number")
    parser.add_argument("--numpy", action="store_true", help="also times numpy, from the beds")
    parser.add_argument("--disk", action="store_true", help="also times writing and syncing as many bytes")
    parser.add_argument("--kinmul", type=os.path.abspath, default=KINMUL)
    options = parser.parse_args()
    with service.for_commands(options.kinmul, 6) as variables:
        for name in options.cases:
            with service.folder() as folder:
                measure(name, Shell(folder, variables), options)


if __name__ == "__main__":
    main()
