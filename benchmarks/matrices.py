"""Times the matrices that people go on to use, from a .bed file to GCTA's files.

`mean` is VanRaden's matrix with missing calls at their mean, beside numpy. `loco` is all 22 matrices without
one chromosome. `one-of-loco` is one of those by --chr, as any version of kinmul can make it.
"""

import argparse
import json
import os
import sys
from pathlib import Path

import numpy as np

from benchmarks import service
from benchmarks.commands import KINMUL, PROGRAMS, Shell
from benchmarks.inputs import write_bed

MARKERS = 60_000
CASES = {
    "mean": (40_000, "--method vanraden --missing mean"),
    "loco": (10_000, "--missing pairwise --loco"),
    "one-of-loco": (10_000, "--missing pairwise --chr 2-22"),
    "default": (10_000, "--missing pairwise"),
}


def run_case(name: str, shell: Shell, kinmul: Path, samples: int | None) -> None:
    write_bed(shell.folder / "a.bed", samples or CASES[name][0], MARKERS, 0.01)
    lines = (f"{1 + 22 * at // MARKERS}\tm{at}\t0\t{at + 1}\tA\tG\n" for at in range(MARKERS))
    (shell.folder / "a.bim").write_text("".join(lines))

    def grm(options: str, out: str) -> str:
        os.sync()
        run = shell.run(kinmul, "grm", "a.bed", *options.split(), "--out", out, "--json")
        service.delete(shell, kinmul, job := json.loads(run.output))
        stages = " + ".join(f"{each:.1f}" for each in service.stages(run, job))
        return f"{run.seconds:.1f} s ({stages}; {sum(job['cpu_s'].values()):.0f} CPU-seconds)"

    said, ours, error = grm(CASES[name][1], "ours"), "ours", 0.0
    if name == "mean":
        said += f", numpy {shell.run(sys.executable, PROGRAMS / 'with_numpy_matrix.py').seconds:.1f} s"
        error = 1e-4  # of its float32 sums
    elif name == "loco":
        said, ours = f"{said}, one of them {grm(CASES['one-of-loco'][1], 'theirs')}", "ours.not1"
    if name in ("mean", "loco"):
        found, wanted = (np.memmap(shell.folder / f"{each}.grm.bin", "<f4") for each in (ours, "theirs"))
        if not np.abs(found - wanted).max() <= error + 3e-7:
            raise SystemExit(f"{name}: the two answers differ")
    print(f"{name}: {said}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.matrices", description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--samples", type=int, help="instead of the case's own number")
    parser.add_argument("--kinmul", type=os.path.abspath, default=KINMUL)
    options = parser.parse_args()
    with service.for_commands(options.kinmul, 6) as variables:
        for name in options.cases:
            with service.folder() as folder:
                run_case(name, Shell(folder, variables), options.kinmul, options.samples)


if __name__ == "__main__":
    main()
