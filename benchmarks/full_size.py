"""One cohort of the largest size with itself, made as it is uploaded, and its table checked in a stream.

Without --job it uploads, multiplies, prints the job's report, and checks its shard of the table. Other
machines check the other shards, given the same shape and seed, and the job's ID.
"""

import argparse
import json
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from benchmarks import options
from benchmarks.cohorts import Cohort, Population
from benchmarks.on_kinmul import Kinmul, blocks, open_kinmul
from benchmarks.service import say


def arguments(argv: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.full_size", description=__doc__)
    add = parser.add_argument
    add("--samples", type=int, default=200_000)
    add("--seed", type=int, default=1)
    add("--code", default="kinmul", help="options of `submit`, such as p=16,q=16,workers=300")
    add("--cohort", help="the ID of this cohort, if it is uploaded already")
    add("--job", help="only check this job")
    add("--shard", type=options.part, default=(0, 1), metavar="I/N", help="check part I of N, from 0")
    add("--delete", action="store_true", help="delete the table after checking this shard")
    add("--timeout", type=float, default=7200)
    add("--out", type=Path, help="JSON file for the times and the job's report")
    options.add_cluster(parser, workers=16)
    options.add_data(parser)
    return parser.parse_args(argv)


def multiply(service: Kinmul, cohort: Cohort, asked: argparse.Namespace) -> Any:
    client, began = service.administrator, time.time()
    stored = client.cohort(asked.cohort) if asked.cohort else client.upload(cohort)
    submitted = time.time()
    job = client.submit(stored, stored, reuse=False, **options.for_submit(asked.code))
    say(f"cohort {stored.id} was there after {submitted - began:.1f} s; job {job.id} is accepted")
    first_seen: dict[int, float] = {}  # by the number of stripes committed
    job.wait(asked.timeout, watch=lambda info: first_seen.setdefault(info.stripes_done, time.time()))
    done, report = time.time(), job.report()
    # The phases overlap, stripe by stripe, so they are told by when each first or last happened.
    phases_s = {
        "upload": submitted - began,
        "first stripe committed": min(at for count, at in first_seen.items() if count) - submitted,
        "last product": max(span.end_s for span in job.timeline() if span.kind == "multiply"),
        "done": done - submitted,
    }
    if asked.out:
        times = {"began": began, "submitted": submitted, "done": done, "phases_s": phases_s}
        asked.out.write_text(json.dumps(times | {"shape": cohort.shape, "report": report}, default=str))
    print(f"done in {done - submitted:.1f} s, from {submitted:.0f} to {done:.0f} in Unix time")
    print(", ".join(f"{name} {seconds:.1f} s" for name, seconds in phases_s.items()))
    print(f"plan {report['plan']}\nCPU seconds {report.get('cpu_s')}", flush=True)
    return job


def check(service: Kinmul, job: Any, cohort: Cohort, asked: argparse.Namespace) -> int:
    table, began, (index, count) = job.result(timeout=asked.timeout), time.time(), asked.shard
    if tuple(table.shape) != (cohort.samples, cohort.samples):
        raise SystemExit(f"the table is {table.shape}, but --samples is {cohort.samples}")
    # Below the diagonal a symmetric table is the same stored tiles again.
    stored = [(r, c) for r, c in blocks(table) if r.start < c.stop or not table.manifest.symmetric]
    mine = stored[index::count]
    wrong = service.wrong_in(service.token, job.id, cohort, cohort, mine)
    entries = sum((r.stop - r.start) * (c.stop - c.start) for r, c in mine)
    print(f"shard {index}/{count}: {wrong} wrong of {entries:,} entries, read in {time.time() - began:.1f} s")
    return wrong


def main(argv: Sequence[str] | None = None) -> int:
    asked = arguments(argv)
    cohort = Cohort(Population(asked.markers, asked.values), asked.samples, (asked.seed,))
    with open_kinmul(asked) as service:
        job = service.administrator.job(asked.job) if asked.job else multiply(service, cohort, asked)
        wrong = check(service, job, cohort, asked)
        if asked.delete and not wrong:
            job.delete()
    return int(wrong > 0)


if __name__ == "__main__":
    sys.exit(main())
