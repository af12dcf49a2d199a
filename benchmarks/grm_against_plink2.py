"""From a bed file to the standardised relationship matrix's files: kinmul, upload included, against plink2.

Both get the cores that this process may use, so pin it with taskset. They take turns, each round has new
genotypes so that no cache helps, and their answers must agree.

plink2 spends its time in BLAS, and Debian installs it with the reference BLAS, which is over ten times slower
than OpenBLAS. So install libopenblas0 first. If that is older than your CPU, name a kernel, as in
OPENBLAS_CORETYPE=SkylakeX.
"""

import argparse
import statistics
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from benchmarks.cohorts import Cohort, Population
from benchmarks.kinship_against_plink2 import CORES, KINMUL, add_race_options, run, write_bed
from benchmarks.on_kinmul import Kinmul, open_kinmul
from benchmarks.service import folder, say


def with_kinmul(directory: Path, options: argparse.Namespace, service: Kinmul) -> float:
    argv = [KINMUL, "grm", directory / "a.bed", "--out", directory / "ours"]
    argv += ["--missing", "pairwise" if options.missing else "refuse"]
    began = time.time()
    seconds, client_cpu_s = run(argv, {"KINMUL_URL": service.url, "KINMUL_TOKEN": service.token})
    (job,) = service.administrator.jobs(limit=1)
    info = job.info
    say(
        f"  kinmul's job of {info.tiles.total} tiles ran from {info.accepted_at.timestamp() - began:.1f} to "
        f"{info.ended_at.timestamp() - began:.1f} s of {seconds:.1f}; "
        f"CPU: client {client_cpu_s:.1f} s, {', '.join(f'{k} {s:.1f} s' for k, s in info.cpu_s.items())}"
    )
    job.wait(archived=True)  # or the archiving would take cores from plink2
    job.delete()
    service.administrator.cohort(info.a).delete()
    return seconds


def with_plink2(directory: Path, options: argparse.Namespace) -> float:
    argv = [options.plink2, "--bfile", directory / "a", "--out", directory / "theirs", "--threads", CORES]
    return run([*argv, "--make-grm-bin"])[0]


def compare(directory: Path) -> str:
    entries, counts = (
        [np.fromfile(directory / f"{name}.grm.{ending}", "<f4") for name in ("ours", "theirs")]
        for ending in ("bin", "N.bin")
    )
    difference, odd = np.abs(entries[0] - entries[1]).max(), np.count_nonzero(counts[0] != counts[1])
    if not difference <= 1e-6 or odd:
        raise SystemExit(f"the entries differ by up to {difference:.1e}, and {odd:,} counts differ")
    return f"entries within {difference:.1e}, the same counts"


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.grm_against_plink2", description=__doc__)
    parser.add_argument("--samples", type=int, default=10_000)
    add_race_options(parser)
    options = parser.parse_args(argv)
    times = []
    with open_kinmul(options) as service, folder(options.scratch, keep=options.keep) as directory:
        for seed in range(options.rounds):
            cohort = Cohort(Population(options.markers, options.values), options.samples, (seed, 0))
            write_bed(directory / "a.bed", {"a": cohort}, blanked=options.missing)
            times.append((with_kinmul(directory, options, service), with_plink2(directory, options)))
            print(
                f"kinmul {times[-1][0]:.1f} s, plink2 {times[-1][1]:.1f} s, {compare(directory)}", flush=True
            )
    ours_s, theirs_s = map(statistics.median, zip(*times, strict=True))
    print(
        f"{options.samples:,} x {options.markers:,} {options.values}, {options.missing:.0%} missing, "
        f"on {CORES} cores, medians: kinmul {ours_s:.1f} s, plink2 {theirs_s:.1f} s; "
        f"plink2 / kinmul = {theirs_s / ours_s:.2f}"
    )


if __name__ == "__main__":
    main()
