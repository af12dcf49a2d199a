"""The main job on a running cluster, from a command's first byte until its whole answer is on this disk.

It takes KINMUL_URL and KINMUL_TOKEN, and appends each run to runs.jsonl for `benchmarks.time_table`. Every
run has new people. A table is tested against its beds by Freivalds' test, and pairs are recounted.
The kinds of case are `dense` for a table, `pairs` for related pairs with 1% of the calls missing, and
`batches` for related pairs among ten batches that lack 1% to 5%.
"""

import argparse
import json
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np

import kinmul
from benchmarks import machine_log
from benchmarks.biobank import BATCHES, Biobank
from benchmarks.commands import CORES, KINMUL, PROGRAMS, Run, Shell
from benchmarks.inputs import write_bed
from benchmarks.many_machines import say
from benchmarks.related_pairs import judge

COPIES = np.array([2.0, 0, 1, 0])[np.arange(256)[:, None] >> np.arange(0, 8, 2) & 3]  # for a bed's each byte
STEP = 64  # rows of a file that are weighed at a time
BED_HEADER = 3


def is_product(beds: list[Path], table: Path) -> bool:
    entries = np.load(table, mmap_mode="r")
    left, right = (np.random.default_rng().integers(256, size=size).astype(float) for size in entries.shape)

    def weighed(rows: np.ndarray, weights: np.ndarray, *, packed: bool) -> np.ndarray:
        def part(first: int) -> np.ndarray:
            some = rows[first : first + STEP]
            some = COPIES.take(some, axis=0).reshape(len(some), -1)[:, : len(weights)] if packed else some
            return np.einsum("ij,j->i", some, weights)  # exact, since each sum is under 2⁵³

        with ThreadPoolExecutor(CORES) as threads:
            sums = np.concatenate(list(threads.map(part, range(0, len(rows), STEP))))
        return sums.astype(np.int64).astype(object)

    a, b = (
        weighed(np.memmap(bed, "u1", "r", BED_HEADER).reshape(-1, -(-len(each) // 4)), each, packed=True)
        for bed, each in zip(beds, (left, right), strict=True)
    )
    return a @ b == left.astype(np.int64).astype(object) @ weighed(entries, right, packed=False)


def new_beds(folder: Path, samples: int, markers: int) -> list[Path]:
    """Drawing people is slow, so existing beds are only turned by some markers. That changes each chunk."""
    beds = [folder / f"{side}{samples}x{markers}.bed" for side in "ab"]
    turn = random.randrange(1, markers) * -(-samples // 4)
    for bed in beds:
        if bed.exists():
            calls = np.memmap(bed, "u1", "r+", BED_HEADER)
            calls[:] = np.roll(calls, turn)
        else:
            write_bed(bed, samples, markers)
    return beds


class Dense:
    def __init__(self, folder: Path, samples: int, markers: int) -> None:
        self._beds, self.answer = new_beds(folder, samples, markers), folder / "table.npy"
        self.command = KINMUL, "multiply", *self._beds, "--out", self.answer, "--json"
        self.packed_bytes = 2 * samples * markers / 4

    def is_right(self) -> bool:
        return is_product(self._beds, self.answer)


class Pairs:
    """The client makes the rows, which takes about a core for 700 MB/s."""

    def __init__(self, folder: Path, samples: int, bank: Biobank) -> None:
        self._bank, self._people = bank, range(samples)
        self.answer = folder / "pairs.kin0"
        program = PROGRAMS / "biobank_pairs.py"
        self.command = sys.executable, program, samples, json.dumps(asdict(bank)), self.answer
        self.packed_bytes = samples * bank.markers / 4

    def is_right(self) -> bool:
        return judge(self._bank, self.answer, self._bank.minimum, self._people, self._people)["right"]


def timed(case: Dense | Pairs, folder: Path) -> tuple[Run, list[Any]]:
    """Runs the case's command, and also returns its requests."""
    log, here = folder / "requests.jsonl", Path(__file__).resolve().parent
    log.write_text("")
    path = os.pathsep.join(map(str, (here / "traced", here.parent)))
    run = Shell(folder, {"PYTHONPATH": path, "BENCHMARK_REQUESTS": str(log)}).run(*case.command)
    return run, [json.loads(line) for line in log.read_text().splitlines()]


def case_of(name: str, asked: argparse.Namespace) -> Dense | Pairs:
    kind, _, shape = name.partition(":")
    samples, markers = map(int, shape.split("x"))
    if kind == "dense":
        return Dense(asked.folder, samples, markers)
    batch = {"pairs": 0, "batches": samples // BATCHES}[kind]
    return Pairs(asked.folder, samples, Biobank(markers, asked.seed or random.getrandbits(30), 0.01, batch))


def measure(name: str, asked: argparse.Namespace) -> bool:
    case = case_of(name, asked)
    if asked.prepare:
        return True
    os.sync()
    limits = machine_log.link_rates(asked.hosts.split(",")) if asked.hosts else {}
    time.sleep(max(0, asked.start_at - time.time()))
    run, requests = timed(case, asked.folder)
    with case.answer.open("rb") as file:
        os.fsync(file.fileno())  # the command has done so, and this shows it if it has not
    ended, report, client = time.time(), json.loads(run.output), kinmul.connect()
    began, job = report.pop("began", run.began), client.job(report["id"])
    accepted, started, done = (
        datetime.fromisoformat(report[f"{step}_at"]).timestamp() for step in ("accepted", "started", "ended")
    )
    with ThreadPoolExecutor(1) as thread:
        timeline, right = thread.submit(job.timeline), case.is_right()
    record = {
        "case": name,
        "label": asked.label,
        "right": right,
        "began": began,
        "ended": ended,
        "accepted": accepted,
        "done": done,
        "client_cpu_s": run.cpu_s,
        "limits": limits,
        "packed_bytes": case.packed_bytes,
        "answer_bytes": case.answer.stat().st_size,
        "job": report,
        "requests": requests,
        "tasks": [
            (task.worker, task.kind, started + task.start_s, started + task.end_s, task.outcome)
            for task in timeline.result()
        ],
    }
    with (asked.out / "runs.jsonl").open("a") as runs:
        print(json.dumps(record), file=runs)
    stages = {"upload": accepted - began, "job": done - accepted, "rest": ended - done}
    megabytes = {name: round(rate / 1e6) for name, rate in limits.items()}
    say(case=name, label=asked.label, right=right, began=began, seconds=ended - began, **stages, **megabytes)
    case.answer.unlink()
    if not asked.keep:
        job.delete()
        for cohort in {report["a"], report["b"]}:
            client.cohort(cohort).delete()
    return right


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.main_job", description=__doc__)
    add = parser.add_argument
    add("cases", nargs="+", help="KIND:SAMPLESxMARKERS, such as dense:60000x60000 or pairs:1000000x175000")
    add("--folder", type=Path, required=True, help="for the beds and the answer")
    add("--out", type=Path, default=Path(), help="this machine's folder of logs")
    add("--hosts", help="machines that run machine_log, with commas. The client's link is measured to them")
    add("--label", default="", help="names the runs, such as by their version or their fault")
    add("--start-at", type=float, default=0, help="a Unix time, to meet a planned fault")
    add("--seed", type=int, help="of the people. With --keep, `benchmarks.lookups` finds them by it")
    add("--prepare", action="store_true", help="only draw the beds")
    add("--keep", action="store_true", help="leave the cohorts and the result stored")
    asked = parser.parse_args()
    asked.folder = asked.folder.absolute()
    asked.folder.mkdir(parents=True, exist_ok=True)
    return sum(not measure(name, asked) for name in asked.cases)


if __name__ == "__main__":
    raise SystemExit(main())
