"""Times the command from files to a file, in turn with the tool that a researcher would use instead.

Both get the cores that this process may use. Each round has a new service and new files, and the two answers
must agree. It imports nothing of kinmul, so --kinmul may be of any version.
"""

import argparse
import json
import os
import statistics
import sys
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from benchmarks import answers, service
from benchmarks.commands import CORES, KINMUL, PROGRAMS, Shell
from benchmarks.inputs import write_bed

MISSING = 0.01
REAL_PEOPLE = "/usr/share/doc/bolt-lmm/examples/examples.tar.xz"  # of Debian's bolt-lmm-example

Options = argparse.Namespace


def two_beds(shell: Shell, samples: int, options: Options) -> None:
    for name in "a.bed", "b.bed":
        write_bed(shell.folder / name, samples, options.markers)


def one_bed(shell: Shell, samples: int, options: Options) -> None:
    write_bed(shell.folder / "a.bed", samples, options.markers, MISSING)


def one_vcf(shell: Shell, samples: int, options: Options) -> None:
    one_bed(shell, samples, options)
    shell.run(*plink2(options), "--bfile", "a", "--export", "vcf", "bgz", "id-paste=iid", "--out", "a")


def three_populations(shell: Shell, samples: int, options: Options) -> None:
    """Also writes the populations as two components."""
    write_bed(shell.folder / "a.bed", samples, options.markers, MISSING, drift=40)
    lines = (f"0 a{row} {row // 100 % 3 % 2} {row // 100 % 3 // 2}\n" for row in range(samples))
    (shell.folder / "a.eigenvec").write_text("".join(lines))


def real_people(shell: Shell, samples: int, options: Options) -> None:
    shell.run("tar", "xf", REAL_PEOPLE, *(f"EUR_subset.{ending}" for ending in ("bed", "bim", "fam")))


@dataclass(frozen=True)
class Case:
    samples: int
    write: Callable[[Shell, int, Options], None]
    ours: str
    peer: str
    theirs: str
    agree: Callable[[Path], bool]
    plink2_threads: int = CORES  # with which it is fastest; see journal/the-figures-from-file-to-file.md
    shares_with: str = ""  # another case, with the same files and the same run of the peer


KINSHIP = "--min {min} --out ours.kin0"
KING = "--make-king-table counts --king-table-filter {min}"
TABLE = two_beds, "multiply a.bed b.bed --out ours.npy", "numpy", "", answers.same_table
CASES = {
    "table": Case(16_000, *TABLE),
    "small-table": Case(2000, *TABLE),
    "pairs": Case(
        30_000, one_bed, f"kinship a.bed --missing pairwise {KINSHIP}",
        "plink2", f"--bfile a {KING}", answers.same_pairs,
    ),
    "vcf-pairs": Case(
        30_000, one_vcf, f"kinship a.vcf.gz --missing pairwise {KINSHIP}",
        "plink2", f"--vcf a.vcf.gz {KING}", answers.same_pairs,
    ),
    "example": Case(
        379, real_people, f"kinship EUR_subset.bed {KINSHIP}",
        "plink2", f"--bfile EUR_subset {KING}", answers.same_pairs,
    ),
    "grm": Case(
        10_000, one_bed, "grm a.bed --missing pairwise --out ours",
        "plink2", "--bfile a --make-grm-bin", answers.same_matrix,
    ),
    "qc": Case(
        30_000, one_bed, "qc a.bed --out ours",
        "plink2", "--bfile a --missing --het --freq --hardy", answers.same_reports,
    ),
    "pca": Case(
        20_000, three_populations, "pca a.bed --missing pairwise --out ours",
        "plink2", "--bfile a --pca approx", answers.same_components, min(8, CORES),
    ),
    "pca-approx": Case(
        20_000, three_populations, "pca a.bed --approx --missing pairwise --out ours",
        "plink2", "--bfile a --pca approx", answers.same_components, min(8, CORES), shares_with="pca",
    ),
    # Everybody trains, as always in sgkit.
    "pc-relate": Case(
        20_000, three_populations,
        f"kinship a.bed --method pc-relate --pcs a.eigenvec --train a.eigenvec --missing pairwise {KINSHIP}",
        "sgkit", "{min} {sgkit_chunks[0]} {sgkit_chunks[1]}", answers.same_adjusted_pairs,
    ),
}  # fmt: skip


def plink2(options: Options, threads: int = CORES) -> tuple[object, ...]:
    """Debian's plink2 does not limit OpenBLAS's threads, which then fight its own for the cores."""
    blas = "env", f"OPENBLAS_NUM_THREADS={options.plink2_blas_threads}"
    threads = options.plink2_threads or threads
    return *blas, options.plink2, "--threads", threads, "--memory", options.plink2_memory


def time_kinmul(case: Case, shell: Shell, options: Options) -> tuple[float, str]:
    """Returns the seconds, and how they divide into sending, computing and saving."""
    os.sync()
    run = shell.run(options.kinmul, *case.ours.format(**vars(options)).split(), "--json")
    if "accepted_at" not in (job := json.loads(run.output)):
        return run.seconds, "no job"
    service.delete(shell, options.kinmul, job)
    return run.seconds, " + ".join(f"{each:.2f}" for each in service.stages(run, job))


def time_peer(case: Case, shell: Shell, options: Options) -> float:
    program = {
        "numpy": (sys.executable, PROGRAMS / "with_numpy.py"),
        "plink2": (*plink2(options, case.plink2_threads), "--out", "theirs"),
        "sgkit": (options.sgkit, PROGRAMS / "with_sgkit.py"),
    }[case.peer]
    os.sync()
    return shell.run(*program, *case.theirs.format(**vars(options)).split()).seconds


def race(name: str, shell: Shell, options: Options) -> tuple[float, float]:
    """Returns kinmul's seconds and the peer's. Files and a peer's answer that were kept are used again."""
    case, kept = CASES[name], shell.folder / "theirs.seconds"
    shell.folder.mkdir(parents=True, exist_ok=True)
    if not kept.exists():
        case.write(shell, options.samples or case.samples, options)
    ours, stages = time_kinmul(case, shell, options)
    if not kept.exists():
        kept.write_text(str(time_peer(case, shell, options)))
    theirs = float(kept.read_text())
    if not case.agree(shell.folder):
        raise SystemExit(f"{name}: the answers of kinmul and {case.peer} differ")
    print(f"{name}: kinmul {ours:.2f} s ({stages}), {case.peer} {theirs:.2f} s, the same answer", flush=True)
    for path in shell.folder.glob("ours*"):
        path.unlink()
    return ours, theirs


def arguments(argv: Sequence[str] | None) -> Options:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.file_to_file", description=__doc__)
    add = parser.add_argument
    add("--cases", nargs="+", choices=CASES, default=list(CASES))
    add("--samples", type=int, help="in each cohort, instead of the case's own number")
    add("--markers", type=int, default=60_000)
    add("--min", type=float, default=0.0442, help="the least kinship")
    add("--rounds", type=int, default=3)
    add("--workers", type=int, default=6)
    add("--kinmul", type=os.path.abspath, default=KINMUL)
    add("--keep", type=Path, metavar="DIR", help="keeps the files and the peers' runs, for another --kinmul")
    add("--plink2", default="plink2")
    add("--plink2-threads", type=int, help="instead of the case's own number")
    add("--plink2-blas-threads", type=int, default=1)
    add("--plink2-memory", type=int, default=16_000, help="megabytes")
    add("--sgkit", type=os.path.abspath, default=sys.executable, help="a Python with sgkit[plink]")
    add("--sgkit-chunks", type=int, nargs=2, default=[4000, 4000], help="markers and samples")
    return parser.parse_args(argv)


def main(argv: Sequence[str] | None = None) -> None:
    options, times = arguments(argv), defaultdict(list)
    for number in range(options.rounds):
        with service.for_commands(options.kinmul, options.workers) as variables, service.folder() as scratch:
            for name in options.cases:
                folder = (options.keep or scratch) / f"{CASES[name].shares_with or name}-{number}"
                times[name].append(race(name, Shell(folder, variables), options))
    print(f"\nSeconds on {CORES} cores: median (worst)")
    for name, rounds in times.items():
        both = list(zip(*rounds, strict=True))
        ours, theirs = (f"{statistics.median(each):.2f} ({max(each):.2f})" for each in both)
        ratio = statistics.median(both[1]) / statistics.median(both[0])
        print(f"{name:12} kinmul {ours:15} {CASES[name].peer:6} {theirs:15} {ratio:.2f} times as fast")


if __name__ == "__main__":
    main()
