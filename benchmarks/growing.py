"""A cohort on a running cluster grows by batches, and its related pairs are found after each: lines of JSON.

It takes KINMUL_URL and KINMUL_TOKEN, and checks and deletes as million.py does.
"""

import argparse
import contextlib
import random
import signal

from benchmarks.biobank import Biobank
from benchmarks.many_machines import say
from benchmarks.million import Laps, Trial, _delete, judge


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.growing", description=__doc__)
    add = parser.add_argument
    add("samples", type=int)
    add("--markers", type=int, default=175_000)
    add("--batch", type=float, default=0.025, help="its share of the first samples")
    add("--batches", type=int, default=2)
    add("--missing", type=float, default=0, help="the share of calls, such as 0.01")
    add("--lookups", type=int, default=0, help="as in million.py, before the first batch")
    add("--timeout", type=float, default=600, help="seconds for the upload, and for each job")
    parser.set_defaults(min=None, keep=False, scheme="polynomial", tasks=True)
    asked = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as made:
        trial = Trial(
            Biobank(asked.markers, random.getrandbits(30), asked.missing), asked.samples, asked, made
        )
        first_cpu_s = all_pairs(trial, trial.upload())
        trial.look_up_all()
        for _ in range(asked.batches):
            old = len(trial.people)
            trial.people = range(old + max(1, round(asked.batch * asked.samples)))
            source, laps = trial.bank.source(old, len(trial.people)), Laps()
            trial.cohort = trial.client.append(trial.cohort, source)
            made.callback(_delete, trial.cohort)
            laps.end("append")
            say(share_of_first_cpu=all_pairs(trial, laps) / first_cpu_s)
    return not trial.right


def all_pairs(trial: Trial, laps: Laps) -> float:
    """Returns the CPU seconds of the job's tasks. The result stays, for the next job to adopt."""
    job = trial.client.kinship(trial.cohort, min=trial.minimum, missing=trial.missing)
    trial.made.callback(_delete, job)
    laps.end("accepting")
    pairs = job.result(trial.asked.timeout, watch=laps.watch)
    laps.end("computing")
    pairs.save(trial.path)
    laps.end("saving")
    report = job.report()
    plan = "{p}x{q}/{workers} x{teams} {grain}".format(**report["plan"])
    cpu_s = {name: round(seconds, 1) for name, seconds in report["cpu_s"].items()}
    say(
        samples=len(trial.people),
        total=sum(laps.values()),
        **laps,
        plan=plan,
        tiles=report["tiles"],
        cpu_s=cpu_s,
    )
    say(**(verdict := judge(trial.bank, trial.path, trial.minimum, trial.people, trial.people)))
    trial.right &= verdict["right"]
    return sum(report["cpu_s"].values())


if __name__ == "__main__":
    raise SystemExit(main())
