"""The whole of PC-Relate on an admixed cohort, on a running cluster, stage by stage: lines of JSON.

It takes KINMUL_URL and KINMUL_TOKEN. The cohort is made as it is read. Once the clock has stopped, the pairs
are held against those that were planted, and some people's kinships against float64. Whatever was made is
deleted at the end, also after an error, a timeout, SIGINT or SIGTERM.
"""

import argparse
import contextlib
import random
import signal
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import kinmul
from benchmarks import biobank
from benchmarks.biobank import HAPLOTYPE_BITS, Biobank
from benchmarks.many_machines import Laps, discard, say
from kinmul.client.pc_relate import Adjusting, request_pairs
from kinmul.client.requests import AskedJob, Computing, Monitor
from kinmul.data.cohorts.reading import Reading
from kinmul.data.packing import unpack

FIXATION = 0.1
# Each population's haplotypes lie between two of these shares of all.
EDGES = np.array([0, 0.5, 0.75, 1])
# A person takes haplotypes from one range of those shares: of one population, or of two or three.
RANGES = np.array(
    [(0, 0.5)] * 7 + [(0.5, 0.75), (0.75, 1)] * 2 + [(0.45, 0.75), (0.4, 0.7), (0.3, 0.6), (0, 1), (0.6, 0.9)]
)
COMPARED = 150  # planted pairs, all of whose people are compared with each other


@dataclass(frozen=True)
class Admixed(Biobank):
    """Three populations and their mixtures. A relative's other ancestors may be from any of them."""

    def _draws(self, hashes: NDArray[np.uint64]) -> NDArray[np.uint64]:
        low, high = (
            (RANGES * 2**HAPLOTYPE_BITS).astype(np.uint64)[(hashes >> 20) % len(RANGES)].T[:, :, None, None]
        )
        draws, rest = super()._draws(hashes), 64 - HAPLOTYPE_BITS
        return low + ((draws >> 48) * (high - low) >> 16) << rest | draws % 2**rest

    def _limits(self, random: np.random.Generator, markers: int) -> list[NDArray[np.uint8]]:
        base, alike = random.uniform(0.05, 0.95, markers), 1 / FIXATION - 1
        own = np.rint(255 * random.beta(base * alike, (1 - base) * alike, (3, markers))).astype(np.uint8)
        return [own[each] for each in np.repeat(range(3), (np.diff(EDGES) * 2**HAPLOTYPE_BITS).astype(int))]


class Stages(Monitor):
    """Times each job."""

    def __init__(self, made: contextlib.ExitStack, timeout: float) -> None:
        self.made, self.timeout, self.laps, self.jobs = made, timeout, Laps(), list[Any]()

    def follow(self, job: Any) -> None:
        self.made.callback(discard, job)
        self.jobs.append(job)
        self.laps.end(f"before_{job.info.reducer}")
        job.wait(self.timeout)
        self.laps.end(kind := job.info.reducer)
        report = job.info.model_dump(mode="json")
        say(
            job=kind,
            seconds=self.laps[kind],
            plan="{p}x{q}/{workers} x{teams} {grain}".format(**report["plan"]),
            tiles=report["tiles"],
            cpu_s={name: round(s, 1) for name, s in report["cpu_s"].items()},
        )


def judge(bank: Admixed, pairs: Any, model: Any) -> dict[str, Any]:
    """The slopes are the job's own. `kinmul verify` would fit them again, and compare all pairs."""
    listed = {
        (row, column): value for row, column, value in pairs.read()[["row", "column", "kinship"]].tolist()
    }
    planted = list(map(tuple, biobank.planted(0, pairs.shape[0]).tolist()))
    lost, false = sorted(set(planted) - listed.keys()), sorted(listed.keys() - set(planted))
    people = np.unique([*random.sample(planted, min(COMPARED, len(planted))), *lost[:50], *false[:50]])
    calls = unpack(bank.packed(people), bank.markers)
    own = np.column_stack([np.ones(len(people)), model.by_sample[people, 1:]]) @ model.by_marker.T / 2
    counts = (calls < 3) & (own > 0.01) & (own < 0.99)
    residuals, deviations = (calls - 2 * own) * counts, np.sqrt(own * (1 - own) * counts)
    exact, minimum = residuals @ residuals.T / (4 * deviations @ deviations.T), pairs.outline.minimum
    worst = max(
        abs(listed.get((people[i], people[j]), min(exact[i, j], minimum)) - exact[i, j])
        for i, j in zip(*np.triu_indices(len(people), 1), strict=True)
    )
    return {
        "right": bool(worst < 1e-4),
        "worst_error": f"{worst:.1e}",
        "planted": len(planted),
        "found": len(planted) - len(lost),
        "strangers_above_min": len(false),
        "steps": [
            (step["step"], step["samples"], step["counts"]) for step in pairs.provenance["model"]["steps"]
        ],
    }


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.pc_relate", description=__doc__)
    add = parser.add_argument
    add("samples", type=int)
    add("--markers", type=int, default=60_000)
    add("--missing", type=float, default=0.01, help="the share of calls")
    add("--pcs", type=int, help="by default those that stand out")
    add("--schemes", nargs="+", default=["polynomial"], help="one run of each. The first is cold")
    add("--seed", type=int, default=random.getrandbits(30), help="by default new people each time")
    add("--timeout", type=float, default=300, help="seconds for the upload, and for each job")
    asked, client, right = parser.parse_args(), kinmul.connect(), True
    for each in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(each, signal.default_int_handler)
    with contextlib.ExitStack() as made:
        bank, folder = (
            Admixed(asked.markers, asked.seed, asked.missing),
            made.enter_context(tempfile.TemporaryDirectory()),
        )
        source, laps = bank.source(0, asked.samples), Laps()
        signal.alarm(round(asked.timeout))
        made.callback(discard, cohort := client.upload(source))
        signal.alarm(0)
        laps.end("upload")
        say(**laps)
        for scheme in asked.schemes:
            stages = Stages(made, asked.timeout)
            how = Reading(missing="pairwise"), Computing(scheme=scheme, reuse=False), stages
            adjusting = Adjusting("pc-relate", asked.pcs)
            request = request_pairs(AskedJob(client, cohort, None, *how), adjusting, minimum=bank.minimum)
            made.callback(discard, *request.uploaded)
            stages.follow(job := request.submit())
            (pairs := job.result()).save(Path(folder, "pairs.kin0"))
            stages.laps.end("saving")
            say(scheme=scheme, total=sum(stages.laps.values()), **stages.laps)
            say(**(verdict := judge(bank, pairs, stages.jobs[-2].result()._answer)))
            right &= verdict["right"]
    return not right


if __name__ == "__main__":
    raise SystemExit(main())
