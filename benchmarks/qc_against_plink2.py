"""From a bed file to its quality reports: `kinmul qc` and `kinmul.qc`, in turn with plink2.

All get the cores that this process may use, so pin it with taskset. Their reports must agree.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd

import kinmul
from benchmarks.file_to_file import write_bed
from benchmarks.kinship_against_plink2 import CORES, KINMUL, run

ENDINGS = ("smiss", "vmiss", "het", "afreq", "hardy")


def race(folder: Path, samples: int, markers: int, rounds: int) -> dict[str, list[float]]:
    write_bed(bed := folder / "a.bed", samples, markers, 0.01, seed=samples)
    plink2 = [
        "plink2",
        "--bfile",
        folder / "a",
        "--threads",
        CORES,
        "--missing",
        "--het",
        "--freq",
        "--hardy",
    ]
    seconds: dict[str, list[float]] = {"command": [], "Python": [], "plink2": []}
    for _ in range(rounds):
        seconds["command"].append(run([KINMUL, "qc", bed, "-o", folder / "ours"])[0])
        began = time.monotonic()
        kinmul.qc(bed).save(folder / "python")
        seconds["Python"].append(time.monotonic() - began)
        seconds["plink2"].append(run([*plink2, "--out", folder / "theirs"])[0])
    for ending in ENDINGS:
        ours, theirs = (
            pd.read_table(folder / f"{name}.{ending}").select_dtypes("number") for name in ("ours", "theirs")
        )
        if not np.allclose(ours, theirs, rtol=2e-5, atol=1e-10):
            sys.exit(f"the two .{ending} files differ")
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="*", default=["20000x60000", "1000000x10000"], help="SAMPLESxMARKERS")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    for size in options.sizes:
        samples, markers = map(int, size.split("x"))
        with tempfile.TemporaryDirectory() as folder:
            for name, times in race(Path(folder), samples, markers, options.rounds).items():
                print(size, name, *(f"{each:.2f}" for each in times))


if __name__ == "__main__":
    main()
