"""From one cohort's vcf.gz or BCF file to its related pairs: kinmul, upload included, against plink2.

Both get the cores that this process may use, so pin it with taskset. They take turns, each round has new
genotypes so that no cache helps, and their answers must agree. plink2 writes the file.
"""

import argparse
import statistics
import time
from collections.abc import Sequence
from pathlib import Path

from benchmarks.cohorts import Cohort, Population
from benchmarks.kinship_against_plink2 import CORES, KINMUL, Pairs, add_race_options, compare, run, write_bed
from benchmarks.on_kinmul import Kinmul, open_kinmul
from benchmarks.service import folder


def write_input(directory: Path, options: argparse.Namespace, seed: int) -> Path:
    cohort = Cohort(Population(options.markers, options.values), options.samples, (seed, 0))
    write_bed(directory / "a.bed", {"a": cohort}, blanked=options.missing)
    export = ["vcf", "bgz"] if options.format == "vcf.gz" else ["bcf"]
    run(
        [
            options.plink2,
            "--bfile",
            directory / "a",
            "--export",
            *export,
            "id-paste=iid",
            "--out",
            directory / "a",
        ]
    )
    return directory / f"a.{options.format}"


def with_kinmul(path: Path, options: argparse.Namespace, service: Kinmul) -> tuple[float, str]:
    """The seconds, and where they went."""
    argv = [KINMUL, "kinship", path, "--out", path.with_name("ours.kin0"), "--min", options.min]
    argv += ["--missing", "pairwise" if options.missing else "refuse"]
    began = time.time()
    seconds, client_cpu_s = run(argv, {"KINMUL_URL": service.url, "KINMUL_TOKEN": service.token})
    (job,) = service.administrator.jobs(limit=1)
    accepted_s, ended_s = (moment.timestamp() - began for moment in (job.info.accepted_at, job.info.ended_at))
    job.delete()
    service.administrator.cohort(job.info.a).delete()
    return (
        seconds,
        f"accepted at {accepted_s:.1f} s, done at {ended_s:.1f} s, client's CPU {client_cpu_s:.1f} s",
    )


def with_plink2(path: Path, options: argparse.Namespace) -> float:
    argv = [options.plink2, "--vcf" if options.format == "vcf.gz" else "--bcf", path, "--threads", CORES]
    argv += ["--make-king-table", "counts", "--king-table-filter", options.min]
    return run([*argv, "--out", path.with_name("theirs")])[0]


def read_pairs(path: Path) -> Pairs:
    header, *rows = (line.lstrip("#").split() for line in path.read_text().splitlines())
    named = (dict(zip(header, row, strict=True)) for row in rows)
    return {
        tuple(sorted((row["IID1"], row["IID2"]))): tuple(
            row[c] for c in ("NSNP", "HETHET", "IBS0", "KINSHIP")
        )
        for row in named
    }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.vcf_against_plink2", description=__doc__)
    parser.add_argument("--samples", type=int, default=10_000)
    parser.add_argument("--format", choices=["vcf.gz", "bcf"], default="vcf.gz")
    parser.add_argument("--min", type=float, default=0.25)
    add_race_options(parser)
    options = parser.parse_args(argv)
    times = []
    with open_kinmul(options) as service, folder(options.scratch, keep=options.keep) as directory:
        for seed in range(options.rounds):
            path = write_input(directory, options, seed)
            (ours_s, phases), theirs_s = with_kinmul(path, options, service), with_plink2(path, options)
            same = compare(*(read_pairs(directory / f"{whose}.kin0") for whose in ("ours", "theirs")))
            print(f"kinmul {ours_s:.2f} s ({phases}), plink2 {theirs_s:.2f} s, {same}", flush=True)
            times.append((ours_s, theirs_s))
    ours_s, theirs_s = map(statistics.median, zip(*times, strict=True))
    print(
        f"{options.format} of {options.samples:,} x {options.markers:,} on {CORES} cores, medians: "
        f"kinmul {ours_s:.2f} s, plink2 {theirs_s:.2f} s; plink2 / kinmul = {theirs_s / ours_s:.2f}"
    )


if __name__ == "__main__":
    main()
