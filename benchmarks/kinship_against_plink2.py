"""From two cohorts' bed files to the related pairs between them: kinmul, upload included, against plink2.

Both get the cores that this process may use, so pin it with taskset. They take turns, each round has new
genotypes so that no cache helps, and their answers must agree.

plink2 takes one fileset, so it is given the two merged, at no charge. Of its triangle it skips A with A
(--parallel 1 4), but it cannot skip B with B. "pro rata" is two thirds of its time, as if it could.
"""

import argparse
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from benchmarks import options as shared
from benchmarks.cohorts import Cohort, Population
from benchmarks.on_kinmul import Kinmul, open_kinmul
from benchmarks.service import folder, say
from kinmul.data.formats.bed import MAGIC
from kinmul.data.packing import pack, transpose

CORES = len(os.sched_getaffinity(0))
KINMUL = Path(sys.executable).with_name("kinmul")
_STEP = 512  # markers at a time

Pairs = dict[tuple[str, str], tuple[str, ...]]


def write_bed(path: Path, cohorts: dict[str, Cohort], *, blanked: float = 0) -> None:
    """One cohort under the other, their samples named after them. `blanked` of the calls are missing."""
    markers = next(iter(cohorts.values())).shape[1]
    names = (f"{name}{row}" for name, cohort in cohorts.items() for row in range(cohort.samples))
    path.with_suffix(".fam").write_text("".join(f"{name} {name} 0 0 0 -9\n" for name in names))
    path.with_suffix(".bim").write_text("".join(f"1 m{m} 0 {m + 1} A G\n" for m in range(markers)))
    with path.open("wb") as file:
        file.write(MAGIC)
        for first in range(0, markers, _STEP):
            codes = np.vstack([_codes(cohort, first, blanked) for cohort in cohorts.values()])
            rows = transpose(pack(codes), codes.shape[1])
            rows[:, -1] &= 0xFF >> 2 * (-len(codes) % 4)
            file.write(rows.data)


def _codes(cohort: Cohort, first: int, blanked: float) -> np.ndarray:
    calls = cohort[:, first : first + _STEP]
    codes = 3 - calls - (calls >> 1)  # PLINK writes 0, 1 and 2 copies as 3, 2 and 0, and a missing call as 1
    places = np.random.default_rng((*cohort.seed, first)).integers(calls.size, size=int(blanked * calls.size))
    codes.reshape(-1)[places] = 1
    return codes


def run(argv: Sequence[object], environment: dict[str, str] | None = None) -> tuple[float, float]:
    """Seconds of wall time, and of the command's CPU."""
    began, before = time.monotonic(), os.times()
    done = subprocess.run(list(map(str, argv)), env=os.environ | (environment or {}), capture_output=True)
    if done.returncode:
        raise RuntimeError(f"{argv[0]} failed:\n{(done.stdout + done.stderr).decode()[-2000:]}")
    return time.monotonic() - began, sum(os.times()[2:4]) - sum(before[2:4])


def write_inputs(directory: Path, options: argparse.Namespace, seed: int) -> None:
    population = Population(options.markers, options.values)
    a, b = (Cohort(population, options.samples, (seed, side)) for side in range(2))
    spacer = Cohort(population, 4, (seed, 2))  # so that plink2's first quarter ends before B begins
    for name, cohorts in {"a": {"a": a}, "b": {"b": b}, "both": {"a": a, "x": spacer, "b": b}}.items():
        write_bed(directory / f"{name}.bed", cohorts, blanked=options.missing)


def with_kinmul(directory: Path, options: argparse.Namespace, service: Kinmul) -> tuple[float, Pairs]:
    argv = [KINMUL, "kinship", directory / "a.bed", directory / "b.bed", "--out", directory / "ours.kin0"]
    argv += ["--min", options.min, "--missing", "pairwise" if options.missing else "refuse"]
    seconds, client_cpu_s = run(argv, {"KINMUL_URL": service.url, "KINMUL_TOKEN": service.token})
    (job,) = service.administrator.jobs(limit=1)
    info = job.info
    say(
        f"  kinmul's job took {(info.ended_at - info.accepted_at).total_seconds():.1f} s of {seconds:.1f}; "
        f"CPU: client {client_cpu_s:.1f} s, {', '.join(f'{k} {s:.1f} s' for k, s in info.cpu_s.items())}"
    )
    job.delete()
    for cohort in (info.a, info.b):
        service.administrator.cohort(cohort).delete()
    return seconds, read_pairs([directory / "ours.kin0"])


def with_plink2(directory: Path, options: argparse.Namespace) -> tuple[float, Pairs]:
    argv = [options.plink2, "--bfile", directory / "both", "--out", directory / "theirs", "--threads", CORES]
    argv += ["--make-king-table", "counts", "--king-table-filter", options.min]
    seconds = sum(run([*argv, "--parallel", part, 4])[0] for part in (2, 3, 4))
    return seconds, read_pairs([directory / f"theirs.kin0.{part}" for part in (2, 3, 4)])


def read_pairs(paths: Sequence[Path]) -> Pairs:
    """Those between A and B."""
    rows = (line.split() for path in paths for line in path.read_text().splitlines())
    pairs = {(min(row[1], row[3]), max(row[1], row[3])): tuple(row[4:8]) for row in rows}
    return {pair: counts for pair, counts in pairs.items() if (pair[0][0], pair[1][0]) == ("a", "b")}


def compare(ours: Pairs, theirs: Pairs) -> str:
    """Version 2.00a3.5 of plink2 gives a few pairs with missing calls an NSNP that is one too high."""
    if not ours or {p: row[1:] for p, row in ours.items()} != {p: row[1:] for p, row in theirs.items()}:
        some = sorted(set(ours.items()) ^ set(theirs.items()))[:4]
        raise SystemExit(f"kinmul found {len(ours)} pairs and plink2 {len(theirs)}; they differ in {some}")
    odd = sum(ours[pair][0] != theirs[pair][0] for pair in ours)
    return f"the same {len(ours):,} pairs" + (f", {odd} of them with another NSNP" if odd else "")


def add_race_options(parser: argparse.ArgumentParser) -> None:
    """Those of every race against plink2."""
    parser.add_argument("--missing", type=float, default=0, help="the share of calls to blank")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--plink2", default="plink2")
    shared.add_cluster(parser, workers=min(8, CORES))
    shared.add_data(parser)


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.kinship_against_plink2", description=__doc__)
    parser.add_argument("--samples", type=int, default=16_000, help="in each cohort")
    parser.add_argument("--min", type=float, default=0.25, help="0.25 keeps about 3 pairs in a million")
    add_race_options(parser)
    options = parser.parse_args(argv)
    times = []
    with open_kinmul(options) as service, folder(options.scratch, keep=options.keep) as directory:
        for seed in range(options.rounds):
            write_inputs(directory, options, seed)
            ours_s, ours = with_kinmul(directory, options, service)
            theirs_s, theirs = with_plink2(directory, options)
            print(f"kinmul {ours_s:.1f} s, plink2 {theirs_s:.1f} s, {compare(ours, theirs)}", flush=True)
            times.append((ours_s, theirs_s))
    ours_s, theirs_s = map(statistics.median, zip(*times, strict=True))
    print(
        f"two cohorts of {options.samples:,} x {options.markers:,} on {CORES} cores, medians: "
        f"kinmul {ours_s:.1f} s, plink2 {theirs_s:.1f} s (pro rata {theirs_s * 2 / 3:.1f} s); "
        f"plink2 / kinmul = {theirs_s / ours_s:.2f}"
    )


if __name__ == "__main__":
    main()
