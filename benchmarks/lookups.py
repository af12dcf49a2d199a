"""Aligned lookups in a resident panel on a running cluster, until the pairs are read: lines of JSON.

It takes KINMUL_URL and KINMUL_TOKEN. Each lookup has new people, who lack other markers than the last did.
The first of them has a parent in the panel, and that pair's counts are checked.
"""

import argparse
import contextlib
import random

import numpy as np

import kinmul
from benchmarks import biobank
from benchmarks.many_machines import say
from benchmarks.million import Laps
from kinmul.client.requests import Computing, Monitor, request_kinship
from kinmul.data.cohorts.reading import Reading
from kinmul.data.packing import unpack


def look_up(panel: kinmul.Cohort, bank: biobank.Biobank, count: int, asked: argparse.Namespace) -> bool:
    client, samples = kinmul.connect(), panel.shape[0]
    pairs = biobank.planted(samples, 2 * samples)
    is_child = pairs[:, 1] // biobank.EVERY % len(biobank.COPIED) == 1
    parent, first = random.choice(pairs[is_child & (pairs[:, 0] < samples)].tolist())
    kept = np.flatnonzero(np.random.default_rng().random(bank.markers) >= asked.lacking)
    source = bank.source(first, first + count).take(kept.tolist())
    before, laps = sum(each.info.size_bytes for each in client.cohorts()), Laps()
    how = Reading(missing="pairwise", align=True, absent="missing"), Computing(), Monitor()
    request = request_kinship(client, panel, source, *how, minimum=bank.minimum, all_chromosomes=False)
    with contextlib.ExitStack() as made:
        made.callback(request.uploaded[0].delete)
        laps.end("aligning")
        made.callback((job := request.submit()).delete)
        laps.end("accepting")
        result = job.result(asked.timeout)
        laps.end("computing")
        found = result.read()
        laps.end("reading")
        stored, report = sum(each.info.size_bytes for each in client.cohorts()) - before, job.report()
    one, other = unpack(bank.packed([parent, first]), bank.markers)[:, kept]
    due = parent, 0, ((one < 3) & (other < 3)).sum(), ((one == 1) & (other == 1)).sum()
    say(
        case=f"{count} against {samples}",
        right=(right := due in found[["row", "column", "nsnp", "hethet"]].tolist()),
        total=sum(laps.values()),
        **laps,
        stored_mb=stored / 1e6,
        plan="{p}x{q}/{workers} x{teams} {grain}".format(**report["plan"]),
        cpu_s={name: round(s, 2) for name, s in report["cpu_s"].items()},
    )
    return right


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.lookups", description=__doc__)
    parser.add_argument("samples", type=int)
    parser.add_argument("--markers", type=int, default=175_000)
    parser.add_argument("--missing", type=float, default=0, help="the share of calls")
    parser.add_argument("--lacking", type=float, default=0.1, help="the share of markers that newcomers lack")
    parser.add_argument("--newcomers", type=int, nargs="+", default=[1, 1, 1, 1000, 1000, 30, 1])
    parser.add_argument("--seed", type=int, default=0, help="finds what `benchmarks.million --keep` has left")
    parser.add_argument("--timeout", type=float, default=300, help="seconds for each job")
    asked, client = parser.parse_args(), kinmul.connect()
    bank = biobank.Biobank(asked.markers, asked.seed, asked.missing)
    name = f"biobank-{asked.samples}-{bank.markers}-{bank.seed}-{bank.missing}"
    with contextlib.ExitStack() as made:
        if not (panel := next((each for each in client.cohorts() if each.name == name), None)):
            made.callback((panel := client.upload(bank.source(0, asked.samples), name)).delete)
        return sum(not look_up(panel, bank, count, asked) for count in asked.newcomers)


if __name__ == "__main__":
    raise SystemExit(main())
