"""Times `kinmul kinship` from a bed to a .kin0, on simulated cohorts with the troubles of real releases.

Once the clock has stopped, every planted pair, every pair of the file and a block of strangers are recounted
from the bed. --kinmul may be of any version, and with the same --seed all must print the same digest.
"""

import argparse
import hashlib
import json
import os
import secrets
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from benchmarks import service
from benchmarks.biobank import COPIED, EVERY, planted
from benchmarks.commands import CORES, KINMUL, Shell

BLOCKS = 1000  # of linked markers. A relative copies ten at a time, and ancestry changes after five
HAPLOTYPES = 16  # in each block of each ancestry
FIXATION = 0.05  # between the ancestries' frequencies. With so few haplotypes, Fst comes to 0.11
ANCESTRIES = 0.6, 0.2, 0.1, 0.1  # the last are mixed
BATCHES = 5
STRANGERS = 64  # all of whose pairs are recounted
_STEP = 16  # markers at a time, so that the temporaries stay in the cache

Codes = NDArray[np.uint8]


@dataclass(frozen=True)
class Release:
    """Every twentieth person has a relative, from a duplicate to the third degree.

    In a "common" one, frequencies are uniform from 0.05 to 0.95 and 1% of the calls are missing.
    "ancestries" is the same, but has three ancestries, mixed people and strong linkage.
    In a "rare" one, frequencies are log-uniform from 0.001 to 0.5, and five batches lack 1% to 5% of their
    calls. Half of those are markers that failed in the whole batch.
    """

    kind: str
    samples: int
    markers: int
    seed: int

    def write(self, path: Path) -> None:
        path.with_suffix(".fam").write_text("".join(f"0 p{row} 0 0 0 -9\n" for row in range(self.samples)))
        lines = (f"{1 + 22 * m // self.markers}\tm{m}\t0\t{m + 1}\tA\tG\n" for m in range(self.markers))
        path.with_suffix(".bim").write_text("".join(lines))
        random = self._random(0)
        groups = random.choice(len(ANCESTRIES), self.samples, p=ANCESTRIES)
        mixtures = np.where(
            groups[:, None] < 3, np.eye(4, 3)[groups], random.dirichlet([1] * 3, self.samples)
        )
        bounds = mixtures.cumsum(axis=1).T[:2]
        with (part := path.with_suffix(".part")).open("wb") as file, ThreadPoolExecutor(CORES) as threads:
            file.write(b"\x6c\x1b\x01")
            file.writelines(threads.map(lambda block: self._block(block, bounds), range(BLOCKS)))
        part.rename(path)

    def _random(self, *purpose: int) -> np.random.Generator:
        return np.random.default_rng((self.seed, *purpose))

    def _block(self, block: int, bounds: NDArray[np.float64]) -> bytes:
        random, shape = self._random(1, block), (2, self.samples)
        markers = (block + 1) * self.markers // BLOCKS - block * self.markers // BLOCKS
        spread = random.random((markers, 1, 1))
        frequencies = 0.001 * 500**spread if self.kind == "rare" else 0.05 + 0.9 * spread
        originals, relatives = planted(0, self.samples).T
        shares = COPIED[relatives // EVERY % len(COPIED)].T
        copy, pair = np.nonzero(self._random(2, block // 10).random(shares.shape) < shares)
        ancestry = (self._random(3, block // 5).random(shape) > bounds[:, None]).sum(axis=0)
        chosen, parts = HAPLOTYPES * ancestry + random.integers(HAPLOTYPES, size=shape), []
        for some in np.split(frequencies, range(_STEP, markers, _STEP)) if markers else ():
            if self.kind == "ancestries":
                own = random.beta(*(np.array([some, 1 - some]) * (1 / FIXATION - 1)), (len(some), 3, 1))
                pool = random.random((len(some), 3, HAPLOTYPES)) < own
                alleles = pool.reshape(len(some), -1).take(chosen, axis=1, mode="wrap")
            else:
                alleles = _uniform(random, (len(some), *shape)) < (65536 * some).astype(np.uint16)
            alleles[:, copy, relatives[pair]] = alleles[:, copy, originals[pair]]
            parts.append(self._lines(random, alleles.view(np.uint8)))
        return b"".join(parts)

    def _lines(self, random: np.random.Generator, alleles: Codes) -> bytes:
        calls = alleles[:, 0] + alleles[:, 1]
        codes = 3 - calls - (calls == 2)  # PLINK writes 0, 1 and 2 copies as 3, 2 and 0, and none as 1
        for number, batch in enumerate(np.array_split(codes, BATCHES, axis=1), start=1):
            share = number / 200 if self.kind == "rare" else 0.01
            count = random.binomial(batch.size, share)
            batch[random.integers(len(batch), size=count), random.integers(batch.shape[1], size=count)] = 1
            if self.kind == "rare":
                batch[random.random(len(batch)) < share] = 1
        words = np.pad(codes, ((0, 0), (0, -self.samples % 4))).view("<u4")
        return (words * np.uint32(0x01041040) >> 24).astype(np.uint8).tobytes()


def _uniform(random: np.random.Generator, shape: tuple[int, ...]) -> NDArray[np.uint16]:
    count = int(np.prod(shape))
    return random.bit_generator.random_raw(-(-count // 4)).view(np.uint16)[:count].reshape(shape)


def recount(bed: Path, samples: int, pairs: NDArray[np.int64]) -> list[tuple[int, int, int, float]]:
    """NSNP, HETHET, IBS0 and the kinship of each pair."""
    lines = np.memmap(bed, np.uint8, "r", 3).reshape(-1, -(-samples // 4))
    places, shifts = pairs.T // 4, (pairs.T % 4 * 2).astype(np.uint8)

    def count(first: int) -> NDArray[np.uint8]:
        a, b = (lines[first : first + 128].take(places[s], axis=1) >> shifts[s] & 3 for s in (0, 1))
        both = (a != 1) & (b != 1)
        found = both, (a == 2) & (b == 2), both & (a ^ b == 3), both & (a == 2), both & (b == 2)
        return np.array([each.view(np.uint8).sum(axis=0, dtype=np.uint8) for each in found])

    with ThreadPoolExecutor(CORES) as threads:
        counts = sum(threads.map(count, range(0, len(lines), 128)), np.zeros((5, len(pairs)), np.int64))
    _, hethet, ibs0, first, second = counts
    fewer, distance = np.minimum(first, second), 4 * ibs0 + first + second - 2 * hethet
    return list(zip(*counts[:3].tolist(), ((2 * fewer - distance) / (4 * fewer)).tolist(), strict=True))


def faults(bed: Path, samples: int, answer: Path, minimum: float) -> dict[str, int]:
    """How many pairs are missed, false or miscounted."""
    listed, lines = {}, [line.split("\t") for line in answer.read_text().splitlines()[1:]]
    for _, one, _, other, *counts, kinship, _ in lines:
        listed[tuple(sorted((int(one[1:]), int(other[1:]))))] = (*map(int, counts), float(kinship))
    some = np.random.default_rng().permutation(samples)[:STRANGERS].tolist()
    strangers = ((a, b) for a in some for b in some if a < b)
    pairs = sorted({*map(tuple, planted(0, samples).tolist()), *listed, *strangers})
    truth = zip(pairs, recount(bed, samples, np.array(pairs)), strict=True)
    due = {pair: counts for pair, counts in truth if counts[3] >= minimum}
    return {
        "missed": len(due.keys() - listed),
        "false": len(listed.keys() - due) + len(lines) - len(listed),
        "miscounted": sum(
            listed[pair][:3] != due[pair][:3] or abs(listed[pair][3] - due[pair][3]) > 1e-6
            for pair in due.keys() & listed
        ),
    }


def time_one(shell: Shell, bed: Path, minimum: float, options: argparse.Namespace) -> float:
    answer, more = (
        shell.folder / f"{bed.stem}-{minimum}.kin0",
        ["--screen", options.screen] * bool(options.screen),
    )
    os.sync()
    words = "kinship", bed, "--missing", "pairwise", "--min", minimum, "--out", answer, "--json", *more
    job = json.loads((run := shell.run(options.kinmul, *words)).output)
    service.delete(shell, options.kinmul, job)
    if any((found := faults(bed, options.samples, answer, minimum)).values()):
        raise SystemExit(f"{bed.stem} at {minimum}: the answer is wrong: {found}")
    stages, text = " + ".join(f"{each:.1f}" for each in service.stages(run, job)), answer.read_bytes()
    pairs, digest = len(text.splitlines()) - 1, hashlib.sha256(text).hexdigest()[:12]
    cpu_s = ", ".join(f"{name} {each:.0f}" for name, each in job["cpu_s"].items())
    print(f"{bed.stem} at {minimum}: {run.seconds:.1f} s ({stages}); CPU seconds: {cpu_s}")
    print(f"  {pairs:,} pairs, recounted and right, digest {digest}", flush=True)
    return run.seconds


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.releases", description=__doc__)
    add = parser.add_argument
    add("kinds", nargs="+", choices=["common", "ancestries", "rare"])
    add("--samples", type=int, default=100_000)
    add("--markers", type=int, default=175_000)
    add("--min", type=float, nargs="+", default=[0.0442], help="each has a run, with its own upload")
    add("--screen", help="is passed on to the command")
    add("--seed", type=int, default=secrets.randbits(30), help="by default new people each time")
    add("--workers", type=int, default=6)
    add("--kinmul", type=os.path.abspath, default=KINMUL)
    add("--keep", type=os.path.abspath, metavar="DIR", help="keeps the beds, for a run with the same --seed")
    options, total = parser.parse_args(argv), 0.0
    for kind in options.kinds:
        with service.folder() as scratch:
            bed = Path(
                options.keep or scratch, f"{kind}-{options.samples}-{options.markers}-{options.seed}.bed"
            )
            bed.parent.mkdir(parents=True, exist_ok=True)
            if not bed.exists():
                Release(kind, options.samples, options.markers, options.seed).write(bed)
            for minimum in options.min:
                with service.for_commands(options.kinmul, options.workers) as variables:
                    total += time_one(Shell(scratch, variables), bed, minimum, options)
    print(f"{total:.1f} s in all, on {CORES} cores")


if __name__ == "__main__":
    main()
