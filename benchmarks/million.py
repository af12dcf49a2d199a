"""A new cohort on a running cluster, from its first byte to its related pairs on disk: lines of JSON.

It takes KINMUL_URL and KINMUL_TOKEN. The cohort is made as it is read (see biobank.py). Once the clock has
stopped, every planted pair, every pair of the file and some random blocks are recounted. Whatever was made is
deleted at the end, also after an error, a timeout, SIGINT or SIGTERM.
"""

import argparse
import contextlib
import os
import random
import resource
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

import kinmul
from benchmarks import biobank
from benchmarks.biobank import Biobank
from benchmarks.many_machines import phases, say
from kinmul.client.requests import Computing, Monitor, request_kinship
from kinmul.data.cohorts.reading import Reading
from kinmul.errors import KinmulError

NEWCOMERS, REGISTER_MARKERS = 1000, 3552
BLOCKS, BLOCK = 8, 32
RECOUNTED_BYTES = 1 << 19  # of rows at a time
SAY_EVERY_S = 10


class Laps(dict[str, float]):
    """The seconds that each step took."""

    def __init__(self) -> None:
        self.began = self._last = self._said = time.perf_counter()

    def end(self, step: str) -> None:
        self[step], self._last = (now := time.perf_counter()) - self._last, now

    def watch(self, job: Any) -> None:
        waiting = job.waiting_for or job.slow_because
        self.now_and_then(stripes=job.stripes_done, of=job.stripes, left=job.seconds_left, why=waiting)

    def now_and_then(self, **progress: Any) -> None:
        if (now := time.perf_counter()) > self._said + SAY_EVERY_S:
            self._said = now
            say(at=now - self.began, **progress)


class Trial:
    """One resident cohort, and the jobs on it."""

    def __init__(self, bank: Biobank, samples: int, asked: argparse.Namespace, made: contextlib.ExitStack):
        self.client, self.bank, self.people = kinmul.connect(), bank, range(samples)
        self.asked, self.made, self.right = asked, made, True
        self.minimum, self.missing = asked.min or bank.minimum, "pairwise" if bank.missing else "refuse"
        self.path = Path(made.enter_context(tempfile.TemporaryDirectory()), "pairs.kin0")

    def upload(self) -> Laps:
        name = f"biobank-{len(self.people)}-{self.bank.markers}-{self.bank.seed}-{self.bank.missing}"
        with contextlib.suppress(kinmul.Refused):
            self.cohort = self._unless_kept(self.client.cohort(name))
            return Laps()
        source, cpu_s, laps = self.bank.source(0, len(self.people)), time.process_time(), Laps()

        def progress(sent: int, chunks: int) -> None:
            laps.now_and_then(sent=sent, of=chunks, client_cpu_s=time.process_time() - cpu_s)
            if sent == 1:
                laps.end("first_chunk")
            if sent == chunks:
                laps.end("upload")
            if time.perf_counter() > laps.began + self.asked.timeout:
                raise kinmul.Refused("no-room", "the upload takes too long")  # which also deletes it

        self.cohort = self._unless_kept(self.client.upload(source, name, progress=progress))
        laps.end("completion")
        rate = len(self.people) * self.bank.markers / 4e6 / (laps["first_chunk"] + laps["upload"])
        say(stored=name, **laps, packed_mb_s=rate, client_cpu_s=time.process_time() - cpu_s)
        return laps

    def all_pairs(self, case: str, laps: Laps) -> None:
        options = {"min": self.minimum, "missing": self.missing, "scheme": self.asked.scheme}
        self._finish(case, self.client.kinship(self.cohort, reuse=False, **options), laps, self.people)

    def look_up_all(self) -> None:
        for run in range(2 * self.asked.lookups):
            self.look_up(1 if run % 2 else NEWCOMERS, run)

    def look_up(self, count: int, run: int) -> None:
        """As `kinmul.kinship(newcomers, cohort)`, upload included. The first has a parent in the cohort."""
        pairs = biobank.planted(start := len(self.people) + 2 * NEWCOMERS * run, start + NEWCOMERS)
        children = pairs[pairs[:, 1] // biobank.EVERY % len(biobank.COPIED) == 1]
        first = int(children[children[:, 0].argmin(), 1])
        source, laps = self.bank.source(first, first + count), Laps()
        how = Reading(missing=self.missing), Computing(reuse=False, scheme=self.asked.scheme), Monitor()
        request = request_kinship(
            self.client, source, self.cohort, *how, minimum=self.minimum, all_chromosomes=False
        )
        for cohort in request.uploaded:
            self.made.callback(_delete, cohort)
        laps.end("upload")
        self._finish(
            f"{count} against {len(self.people)}", request.submit(), laps, range(first, first + count)
        )

    def _unless_kept(self, cohort: Any) -> Any:
        if not self.asked.keep:
            self.made.callback(_delete, cohort)
        return cohort

    def _finish(self, case: str, job: Any, laps: Laps, later: range) -> None:
        try:
            laps.end("accepting")
            pairs = job.result(self.asked.timeout, watch=laps.watch)
            laps.end("computing")
            pairs.read()  # an answer of this size is downloaded only once
            laps.end("reading")
            pairs.save(self.path)
            laps.end("writing")
            report, peak_mb = job.report(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
            say(
                case=case,
                total=sum(laps.values()),
                **laps,
                plan="{p}x{q}/{workers} x{teams} {grain}".format(**report["plan"]),
                tiles=report["tiles"],
                cpu_s={name: round(s, 1) for name, s in report["cpu_s"].items()},
                client_peak_mb=peak_mb,
            )
            if self.asked.tasks:
                say(tasks=phases(job))
        finally:
            _delete(job)
        verdict = judge(self.bank, self.path, self.minimum, self.people, later)
        self.right &= verdict["right"]
        say(case=case, **verdict)


def judge(bank: Biobank, path: Path, minimum: float, earlier: range, later: range) -> dict[str, Any]:
    """Recounts a .kin0 file of the pairs between two ranges of people, or within one."""
    listed, lines = {}, [line.split("\t") for line in path.read_text().splitlines()[1:]]
    for _, one, _, other, *counts, kinship, _ in lines:
        listed[tuple(sorted(map(biobank.person_of, (one, other))))] = (*map(int, counts), float(kinship))
    planted = {(a, b) for a, b in biobank.planted(later.start, later.stop).tolist() if a in earlier}
    blocks = set()
    for _ in range(BLOCKS):
        rows, columns = (side[(at := random.randrange(len(side))) : at + BLOCK] for side in (earlier, later))
        blocks |= {(min(a, b), max(a, b)) for a in rows for b in columns if a != b}
    pairs, step = sorted({*planted, *listed, *blocks}), max(1, 4 * RECOUNTED_BYTES // bank.markers)
    with ThreadPoolExecutor(min(8, len(os.sched_getaffinity(0)))) as threads:
        parts = (np.array(pairs[at : at + step]).T for at in range(0, len(pairs), step))
        truth = np.concatenate(list(threads.map(lambda part: bank.recount(*part), parts))).tolist()
    due = {pair: counts for pair, counts in zip(pairs, truth, strict=True) if counts[3] >= minimum}
    faults = {
        "missed": len(due.keys() - listed),
        "false": len(listed.keys() - due) + len(lines) - len(listed),
        "miscounted": sum(
            listed[pair][:3] != due[pair][:3] or abs(listed[pair][3] - due[pair][3]) > 1e-6
            for pair in due.keys() & listed
        ),
    }
    return {
        "right": not any(faults.values()),
        "min": minimum,
        "planted": len(planted),
        "planted_below_min": len(planted - due.keys()),
        "found": len(planted & listed.keys()),
        "strangers_above_min": len(due.keys() - planted),
        "recounted": len(pairs),
        **faults,
    }


def _delete(thing: Any) -> None:
    with contextlib.suppress(KinmulError):
        thing.delete()


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.million", description=__doc__)
    add = parser.add_argument
    add("samples", type=int)
    add("--markers", type=int, default=175_000, help=f"a register of animals has {REGISTER_MARKERS:,}")
    add("--missing", type=float, default=0, help="the share of calls, such as 0.01")
    add("--min", type=float, help="by default the third degree, or more if the markers are too few for that")
    add("--runs", type=int, default=1, help="of all pairs. The first is cold, and timed with the upload")
    add("--lookups", type=int, default=0, help=f"runs of {NEWCOMERS:,} newcomers, and of one, after that")
    add("--scheme", default="polynomial")
    add("--seed", type=int, default=random.getrandbits(30), help="by default new people each time")
    add("--keep", action="store_true", help="leave the cohort stored, for a later run with the same --seed")
    add("--timeout", type=float, default=600, help="seconds for the upload, and for each job")
    add("--tasks", action="store_true", help="also say when each kind of task ran")
    asked = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as made:
        trial = Trial(Biobank(asked.markers, asked.seed, asked.missing), asked.samples, asked, made)
        laps = trial.upload()
        for run in range(asked.runs):
            trial.all_pairs(*(("new", laps) if laps and not run else ("again", Laps())))
        trial.look_up_all()
    return not trial.right


if __name__ == "__main__":
    raise SystemExit(main())
