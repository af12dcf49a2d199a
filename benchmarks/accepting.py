"""Milliseconds until a tiny job on a warm cohort is accepted, done and read, also with a frozen store."""

import argparse
import signal
import statistics
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from benchmarks import nodes, options
from benchmarks.cohorts import Cohort, Population
from benchmarks.on_kinmul import Kinmul, blocks, open_kinmul

STEPS = "accepted", "done", "read"


def play(service: Kinmul, stored: Any, asked: argparse.Namespace, name: str) -> list[Any]:
    """Times one batch of jobs, and returns them. Each step's time counts from the submission."""

    def one(_: int) -> tuple[Any, list[float]]:
        began = time.perf_counter()
        job = service.administrator.submit(stored, reuse=False)
        times = [time.perf_counter()]
        job.wait(120)
        times.append(time.perf_counter())
        job.result()[:]
        return job, [1000 * (each - began) for each in (*times, time.perf_counter())]

    with ThreadPoolExecutor(asked.clients) as clients:
        jobs, times = zip(*clients.map(one, range(asked.jobs)), strict=True)
    steps = zip(STEPS, zip(*times, strict=True), strict=True)
    said = (f"{step} {statistics.median(each):.1f} (at most {max(each):.0f})" for step, each in steps)
    print(f"{name}: {', '.join(said)}", flush=True)
    return list(jobs)


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.accepting", description=__doc__)
    options.add_cluster(parser, workers=4)
    options.add_data(parser)
    parser.add_argument("--jobs", type=int, default=50, help="in each batch")
    parser.add_argument("--clients", type=int, default=1, help="that submit at once")
    parser.add_argument("--frozen-s", type=float, nargs="*", default=[0, 90], help="a batch after each")
    parser.set_defaults(markers=1000)
    asked = parser.parse_args(argv)
    if asked.url:
        parser.error("it freezes the store, so it starts a cluster of its own")
    cohort = Cohort(Population(asked.markers, asked.values), 200, (time.time_ns(),))
    with open_kinmul(asked) as service:
        stored = service.administrator.upload(cohort)
        jobs = play(service, stored, asked, "cold") + play(service, stored, asked, "healthy")
        store = nodes.processes([node for node in service.nodes if node.role == "store"])
        nodes.send(store, signal.SIGSTOP)
        frozen = time.monotonic()
        try:
            for seconds in asked.frozen_s:
                time.sleep(max(0, frozen + seconds - time.monotonic()))
                jobs += play(service, stored, asked, f"frozen for {time.monotonic() - frozen:.0f} s")
        finally:
            nodes.send(store, signal.SIGCONT)
        wrong = (
            service.wrong_in(service.token, job.id, cohort, cohort, blocks(job.result())) for job in jobs
        )
        print(f"{sum(wrong)} wrong entries in {len(jobs)} tables")


if __name__ == "__main__":
    main()
