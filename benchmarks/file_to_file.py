"""Times the command from files to a file, in turn with the tool that a researcher would use instead.

    table       two .bed files to a .npy, beside bed-reader with float32 numpy
    pairs       a .bed file with missing calls to its related pairs, beside plink2
    vcf-pairs   the same from a vcf.gz
    pca         a .bed file of three populations to ten components, beside plink2 --pca approx
    pc-relate   that file and two components to related pairs, beside sgkit, which --sgkit names

Both get the cores that this process may use, so pin it with taskset. Each round has new genotypes of common
variants, and the two answers must agree. It imports nothing of kinmul, so --kinmul may be of any version.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path

import numpy as np

CORES = len(os.sched_getaffinity(0))
SAMPLES = {"table": 16_000, "pairs": 30_000, "vcf-pairs": 30_000, "pca": 20_000, "pc-relate": 20_000}
STEP = 256  # markers that are drawn at a time
NUMPY = """
import bed_reader, numpy
a, b = (bed_reader.open_bed(name).read(dtype="float32") for name in ("a.bed", "b.bed"))
numpy.save("theirs.npy", a @ b.T)
"""
# Only the blocks on and above the diagonal are computed, and each is thinned at once.
SGKIT = """
import sys, dask, numpy, sgkit, sgkit.io.plink, threadpoolctl
least, markers, side = float(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
data = sgkit.io.plink.read_plink(path="a", bim_sep=" ", chunks=(markers, side, 2))
data["sample_pca_projection"] = ("samples", "components"), numpy.loadtxt("a.eigenvec", usecols=(2, 3))
phi = sgkit.pc_relate(data.chunk(samples=side), merge=False).pc_relate_phi.data.to_delayed()
def thin(block, top, left):
    rows, columns = numpy.nonzero(numpy.triu(block >= least, top - left + 1))
    return numpy.column_stack([rows + top, columns + left, block[rows, columns]])
blocks = [dask.delayed(thin)(phi[i, j], i * side, j * side) for i, j in zip(*numpy.triu_indices(len(phi)))]
threadpoolctl.threadpool_limits(1)
numpy.savetxt("theirs", numpy.unique(numpy.vstack(dask.compute(*blocks)), axis=0))
"""
# Left to itself, OpenBLAS chooses its best kernel.
ENVIRONMENT = {k: v for k, v in os.environ.items() if k not in ("OPENBLAS_CORETYPE", "OPENBLAS_L2_SIZE")}


def write_bed(path: Path, samples: int, markers: int, missing: float, seed: int, drift: int = 0) -> None:
    """Of every hundred samples, the first is a parent of the second.

    With `drift` they are of three populations, whose frequencies differ by up to so many 256ths.
    """
    frequencies = (np.random.default_rng(0).uniform(0.05, 0.95, (markers, 1)) * 256).astype(np.uint8)

    def draw(first: int) -> bytes:
        rng, some = np.random.default_rng((seed, first)), frequencies[first : first + STEP]
        if drift:
            own = (some + rng.integers(-drift, drift + 1, (len(some), 3))).clip(1, 255).astype(np.uint8)
            some = own[:, np.arange(samples) // 100 % 3]
        one, other = rng.integers(256, size=(2, len(some), samples), dtype=np.uint8) < some
        one[:, 1::100] = one[:, :-1:100]
        calls = one.view(np.uint8) + other.view(np.uint8)
        codes = 3 - calls - (calls >> 1)  # PLINK writes 0, 1 and 2 copies as 3, 2 and 0, and none as 1
        codes.reshape(-1)[rng.integers(codes.size, size=int(missing * codes.size))] = 1
        words = np.pad(codes, ((0, 0), (0, -samples % 4))).view("<u4")
        return (words * np.uint32(0x01041040) >> 24).astype(np.uint8).tobytes()

    path.with_suffix(".fam").write_text("".join(f"0 {path.stem}{row} 0 0 0 -9\n" for row in range(samples)))
    path.with_suffix(".bim").write_text("".join(f"1 m{m} 0 {m + 1} A G\n" for m in range(markers)))
    with path.open("wb") as file, ThreadPoolExecutor(CORES) as threads:
        file.write(b"\x6c\x1b\x01")
        file.writelines(threads.map(draw, range(0, markers, STEP)))


class Race:
    def __init__(self, options: argparse.Namespace, folder: Path, service: dict[str, str]) -> None:
        self._options, self._folder, self._service = options, folder, service

    def table(self, samples: int, seed: int) -> tuple[float, float]:
        for side, name in enumerate(("a.bed", "b.bed")):
            write_bed(self._folder / name, samples, self._options.markers, 0, 2 * seed + side)
        ours = self._time_kinmul("multiply", "a.bed", "b.bed", "--out", "ours.npy")
        theirs, _ = self._run(sys.executable, "-c", NUMPY)
        if not np.array_equal(*(np.load(self._folder / name, "r") for name in ("ours.npy", "theirs.npy"))):
            raise SystemExit("the tables differ")
        return ours, theirs

    def pairs(self, samples: int, seed: int, *, vcf: bool) -> tuple[float, float]:
        options = self._options
        plink2 = options.plink2, "--threads", CORES, "--memory", options.plink2_memory
        write_bed(self._folder / "a.bed", samples, options.markers, options.missing, 2 * seed + vcf)
        if vcf:
            self._run(*plink2, "--bfile", "a", "--export", "vcf", "bgz", "id-paste=iid", "--out", "a")
        name, given = ("a.vcf.gz", ("--vcf", "a.vcf.gz")) if vcf else ("a.bed", ("--bfile", "a"))
        ours = self._time_kinmul("kinship", name, "--missing", "pairwise", "--min", options.min, "-o", "ours")
        king = "--make-king-table", "counts", "--king-table-filter", options.min
        theirs, _ = self._run(*plink2, *given, *king, "--out", "theirs")
        found, expected = (read_pairs(self._folder / name) for name in ("ours", "theirs.kin0"))
        if not found or found != expected:
            raise SystemExit(f"kinmul found {len(found):,} pairs and plink2 {len(expected):,}, not the same")
        return ours, theirs

    def pca(self, samples: int, seed: int) -> tuple[float, float]:
        """Only the two components with structure can agree: plink2 stops long before the others converge."""
        options = self._options
        write_bed(self._folder / "a.bed", samples, options.markers, options.missing, seed, drift=40)
        ours = self._time_kinmul("pca", "a.bed", "--missing", "pairwise", "-o", "ours")
        plink2 = options.plink2, "--threads", CORES, "--memory", options.plink2_memory
        theirs, _ = self._run(*plink2, "--bfile", "a", "--pca", "approx", "--out", "theirs")
        a, b = (np.loadtxt(self._folder / f"{n}.eigenvec", usecols=(-10, -9)) for n in ("ours", "theirs"))
        if np.linalg.svd(a.T @ b)[1].min() < 0.9999:
            raise SystemExit("the components differ")
        return ours, theirs

    def pc_relate(self, samples: int, seed: int) -> tuple[float, float]:
        """Both are given the populations as components, and everybody trains, as always in sgkit."""
        options, folder = self._options, self._folder
        write_bed(folder / "a.bed", samples, options.markers, options.missing, seed, drift=40)
        lines = (f"0 a{row} {row // 100 % 3 % 2} {row // 100 % 3 // 2}\n" for row in range(samples))
        (folder / "a.eigenvec").write_text("".join(lines))
        command = "kinship", "a.bed", "--method", "pc-relate", "--missing", "pairwise", "--min", options.min
        ours = self._time_kinmul(*command, "--pcs", "a.eigenvec", "--train", "a.eigenvec", "-o", "ours")
        theirs, _ = self._run(options.sgkit, "-c", SGKIT, options.min, *options.sgkit_chunks)
        lines = (line.replace("a", "") for line in (folder / "ours").read_text().splitlines())
        first = (folder / "ours").read_text().startswith("#FID")
        found, expected = (
            np.loadtxt(lines, usecols=(first + 0, 2 * first + 1, -2)),
            np.loadtxt(folder / "theirs"),
        )
        if found.shape != expected.shape or np.abs(found - expected).max() > 1e-4:
            raise SystemExit("the pairs differ")
        write_bed(folder / "a.bed", samples, options.markers, options.missing, 1000 + seed, drift=40)
        whole, gap = self._time_kinmul(*command, "-o", "whole"), np.abs(found - expected).max()
        print(f"  they differ by at most {gap:.1e}; with no options kinmul takes {whole:.2f} s")
        return ours, theirs

    def _time_kinmul(self, *words: object) -> float:
        """Prints where the time went. Afterwards the service is idle and empty again."""
        os.sync()
        began, before = time.time(), sum(os.times()[2:4])
        seconds, answer = self._run(self._options.kinmul, *words, "--json")
        cpu_s, job = sum(os.times()[2:4]) - before, json.loads(answer)
        accepted, done = (
            datetime.fromisoformat(job[key]).timestamp() - began for key in ("accepted_at", "ended_at")
        )
        print(f"  accepted at {accepted:.2f} s, done at {done:.2f} s; the client's CPU {cpu_s:.1f} s")
        self._run(self._options.kinmul, "delete", job["id"])
        for cohort in {job["a"], job["b"]} - {None}:
            self._run(self._options.kinmul, "cohorts", "delete", cohort)
        os.sync()
        return seconds

    def _run(self, *words: object) -> tuple[float, str]:
        began, argv = time.monotonic(), list(map(str, words))
        done = subprocess.run(
            argv, cwd=self._folder, env=ENVIRONMENT | self._service, capture_output=True, text=True
        )
        if done.returncode:
            raise SystemExit(f"{argv[0]} failed:\n{(done.stdout + done.stderr)[-2000:]}")
        return time.monotonic() - began, done.stdout


def read_pairs(path: Path) -> dict[frozenset[str], list[str]]:
    """Without NSNP, which version 2.00a3.5 of plink2 makes one too high for a few pairs."""
    header, *rows = (line.lstrip("#").split() for line in path.read_text().splitlines())
    named = (dict(zip(header, row, strict=True)) for row in rows)
    return {
        frozenset((row["IID1"], row["IID2"])): [row[c] for c in ("HETHET", "IBS0", "KINSHIP")]
        for row in named
    }


@contextmanager
def running(kinmul: Path, folder: Path, workers: int) -> Iterator[dict[str, str]]:
    """Starts a service, and yields the variables by which commands find it."""
    argv = [kinmul, "up", "--dir", folder, "--workers", str(workers)]
    with subprocess.Popen(argv, stdout=subprocess.DEVNULL, env=ENVIRONMENT) as service:
        try:
            while not (folder / "cluster.json").exists():
                if service.poll() is not None:
                    raise SystemExit("the service did not start")
                time.sleep(0.2)
            cluster = json.loads((folder / "cluster.json").read_text())
            yield {"KINMUL_URL": cluster["url"], "KINMUL_TOKEN": cluster["token"]}
        finally:
            service.terminate()


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cases", nargs="+", choices=SAMPLES, default=["table", "pairs", "vcf-pairs"])
    parser.add_argument("--samples", type=int, help="in each cohort: 16,000 for a table, 30,000 for pairs")
    parser.add_argument("--markers", type=int, default=60_000)
    parser.add_argument("--missing", type=float, default=0.01, help="the share of calls, for pairs")
    parser.add_argument("--min", type=float, default=0.0442)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--kinmul", type=os.path.abspath, default=Path(sys.executable).with_name("kinmul"))
    parser.add_argument("--plink2", default="plink2")
    parser.add_argument("--plink2-memory", type=int, default=16_000, help="megabytes")
    parser.add_argument(
        "--sgkit", default=sys.executable, help="a Python with sgkit[plink] and threadpoolctl"
    )
    parser.add_argument("--sgkit-chunks", type=int, nargs=2, default=[5000, 2000], help="markers and samples")
    options, medians = parser.parse_args(argv), []
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)  # under root, the ledger runs as another user
        with running(options.kinmul, Path(folder, "cluster"), options.workers) as service:
            for case in options.cases:
                medians.append(_rounds(case, options, service))
    print(*medians, sep="\n")


def _rounds(case: str, options: argparse.Namespace, service: dict[str, str]) -> str:
    samples, peer, times = (
        options.samples or SAMPLES[case],
        {"table": "numpy", "pc-relate": "sgkit"}.get(case, "plink2"),
        [],
    )
    for seed in range(options.rounds):
        with tempfile.TemporaryDirectory() as folder:
            race = Race(options, Path(folder), service)
            own = {"table": race.table, "pca": race.pca, "pc-relate": race.pc_relate}.get(case)
            times.append(own(samples, seed) if own else race.pairs(samples, seed, vcf=case != "pairs"))
        print(
            f"{case}: kinmul {times[-1][0]:.2f} s, {peer} {times[-1][1]:.2f} s, the same answer", flush=True
        )
    ours, theirs = map(statistics.median, zip(*times, strict=True))
    return (
        f"{case} of {samples:,} x {options.markers:,} on {CORES} cores, medians: "
        f"kinmul {ours:.2f} s, {peer} {theirs:.2f} s; {peer} / kinmul = {theirs / ours:.2f}"
    )


if __name__ == "__main__":
    main()
