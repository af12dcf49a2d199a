"""Looks new people up in a stored panel, from their first byte until their pairs are on disk: lines of JSON.

It takes KINMUL_URL and KINMUL_TOKEN. Each lookup has new people, of whom the first has a parent in the panel.
The first lookup is cold, unless an earlier one has left the panel in the workers' caches.
"""

import argparse
import contextlib
import random
import tempfile
import time
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

import kinmul
from benchmarks import biobank
from benchmarks.biobank import Biobank
from benchmarks.many_machines import Laps, discard, say
from benchmarks.related_pairs import judge
from kinmul.data.packing import pack


@dataclass(frozen=True)
class Masked(Biobank):
    """The same people without calls at some markers. Their counts are those of an aligned lookup."""

    mask: bytes = b""

    def packed(self, people: ArrayLike) -> NDArray[np.uint8]:
        return super().packed(people) | np.frombuffer(self.mask, np.uint8)


def look_up(panel: kinmul.Cohort, bank: Biobank, count: int, asked: argparse.Namespace, path: Path) -> bool:
    samples = panel.shape[0]
    pairs = biobank.planted(samples, 2 * samples)
    is_child = pairs[:, 1] // biobank.EVERY % len(biobank.COPIED) == 1
    first = random.choice(pairs[is_child & (pairs[:, 0] < samples), 1].tolist())
    source, how = bank.source(first, first + count), dict[str, Any]()
    if asked.lacking:
        lacked = np.random.default_rng().random(bank.markers) < asked.lacking
        source, how = source.take(np.flatnonzero(~lacked).tolist()), {"align": True, "absent": "missing"}
        bank = Masked(**asdict(bank), mask=pack(3 * lacked[None].astype(np.int8)).tobytes())
    began, laps, client = time.time(), Laps(), kinmul.connect()
    job = kinmul.kinship(panel, source, bank.minimum, "pairwise", client, detach=True, **how)
    with contextlib.ExitStack() as made:
        for cohort in {job.info.a, job.info.b} - {panel.id}:  # the newcomers, and any view of the panel
            made.callback(lambda cohort=cohort: discard(client.cohort(cohort)))
        made.callback(discard, job)
        laps.end("upload")
        result = job.result(asked.timeout)
        laps.end("job")
        result.save(path)
        laps.end("rest")
        report = job.report()
    verdict = judge(bank, path, bank.minimum, range(samples), range(first, first + count))
    say(
        case=f"{count} against {samples}",
        right=verdict["right"],
        found=verdict["found"],
        began=began,
        seconds=sum(laps.values()),
        **laps,
        plan="{p}x{q}/{workers} x{teams} {grain}".format(**report["plan"]),
        cpu_s={name: round(s, 2) for name, s in report["cpu_s"].items()},
    )
    return verdict["right"]


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.lookups", description=__doc__)
    add = parser.add_argument
    add("samples", type=int)
    add("--markers", type=int, default=175_000)
    add("--missing", type=float, default=0.01, help="the share of calls")
    add("--lacking", type=float, default=0, help="the share of markers that newcomers lack, such as 0.1")
    add("--newcomers", type=int, nargs="+", default=[94], help="in each lookup of a round")
    add("--rounds", type=int, default=10)
    add("--seed", type=int, default=0, help="finds the panel that `benchmarks.main_job --keep` has left")
    add("--timeout", type=float, default=300, help="seconds for each job")
    asked, client = parser.parse_args(), kinmul.connect()
    bank = Biobank(asked.markers, asked.seed, asked.missing)
    with contextlib.ExitStack() as made:
        name, path = (
            bank.name(asked.samples),
            Path(made.enter_context(tempfile.TemporaryDirectory()), "a.kin0"),
        )
        if not (panel := next((each for each in client.cohorts() if each.name == name), None)):
            made.callback(discard, panel := client.upload(bank.source(0, asked.samples), name))
        return sum(not look_up(panel, bank, count, asked, path) for count in asked.newcomers * asked.rounds)


if __name__ == "__main__":
    raise SystemExit(main())
