"""A cohort on a running cluster grows by batches, and its related pairs are found after each: lines of JSON.

It takes KINMUL_URL and KINMUL_TOKEN. Every answer is recounted, and all is deleted at the end.
"""

import argparse
import contextlib
import random
import signal
import tempfile
from pathlib import Path

import kinmul
from benchmarks.biobank import Biobank
from benchmarks.many_machines import Laps, discard, say
from benchmarks.related_pairs import judge


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.growing", description=__doc__)
    add = parser.add_argument
    add("samples", type=int)
    add("--markers", type=int, default=175_000)
    add("--batch", type=float, default=0.025, help="its share of the first samples")
    add("--batches", type=int, default=2)
    add("--missing", type=float, default=0, help="the share of calls, such as 0.01")
    add("--timeout", type=float, default=600, help="seconds for each job")
    asked, client = parser.parse_args(), kinmul.connect()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    bank, step = Biobank(asked.markers, random.getrandbits(30), asked.missing), asked.batch * asked.samples
    cohort, people, wrong = None, range(0), 0
    with contextlib.ExitStack() as made:  # each result stays until the end, for the next job to build on
        path = Path(made.enter_context(tempfile.TemporaryDirectory()), "pairs.kin0")
        for batches in range(1 + asked.batches):
            old, people = len(people), range(asked.samples + batches * max(1, round(step)))
            source, laps = bank.source(old, len(people)), Laps()
            made.callback(
                discard, cohort := client.append(cohort, source) if cohort else client.upload(source)
            )
            laps.end("upload")
            made.callback(discard, job := client.kinship(cohort, min=bank.minimum, missing=source.missing))
            pairs = job.result(asked.timeout)
            laps.end("job")
            pairs.save(path)
            laps.end("rest")
            cpu_s, verdict = (
                sum(job.report()["cpu_s"].values()),
                judge(bank, path, bank.minimum, people, people),
            )
            say(samples=len(people), seconds=sum(laps.values()), **laps, cpu_s=cpu_s, **verdict)
            wrong += not verdict["right"]
    return wrong


if __name__ == "__main__":
    raise SystemExit(main())
