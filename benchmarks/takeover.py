"""Seconds from the loss of a job's owner until another coordinator has committed more of it."""

import argparse
import signal
import time
from collections.abc import Sequence
from typing import Any

from benchmarks import nodes, options
from benchmarks.cohorts import Cohort, Population
from benchmarks.on_kinmul import Kinmul, blocks, open_kinmul


def until(job: Any, epoch: int, stripes_done: int) -> dict[str, Any]:
    while (report := job.report())["epoch"] < epoch or report["stripes_done"] < stripes_done:
        time.sleep(0.02)
    return report


def trial(service: Kinmul, cohort: Cohort, stored: Any, fault: str) -> str:
    job = service.administrator.submit(stored, stored, reuse=False)
    before = until(job, 1, 3)
    owner = [node for node in service.nodes if node.role == "coordinator"][int(before["owner"][-1])]
    owner.kill() if fault == "killed" else nodes.send(nodes.processes([owner]), signal.SIGSTOP)
    struck = time.monotonic()
    taken = until(job, 2, 0)
    taken_s = time.monotonic() - struck
    until(job, 2, taken["stripes_done"] + 1)
    resumed_s = time.monotonic() - struck
    wrong = service.wrong_in(service.token, job.id, cohort, cohort, blocks(job.result()))
    owner.restart() if fault == "killed" else nodes.send(nodes.processes([owner]), signal.SIGCONT)
    job.delete()
    return (
        f"{fault}: taken after {taken_s:.1f} s with {taken['stripes_done']} of {taken['stripes']} stripes "
        f"kept, the next committed after {resumed_s:.1f} s; {wrong} wrong entries"
    )


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.takeover", description=__doc__)
    options.add_cluster(parser, workers=6)
    options.add_data(parser)
    parser.set_defaults(coordinators=2, set=["worker.cores=1"])
    asked = parser.parse_args(argv)
    cohort = Cohort(Population(asked.markers, asked.values), 24_000, (time.time_ns(),))
    with open_kinmul(asked) as service:
        stored = service.administrator.upload(cohort)
        for fault in ("frozen", "killed") * 3:
            print(trial(service, cohort, stored, fault), flush=True)


if __name__ == "__main__":
    main()
