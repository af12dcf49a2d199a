"""The CPU that one job's scheduler takes on 1,000 simulated eight-core workers. It needs no cluster."""

import argparse
import gc
import time
from collections import Counter
from typing import Any

from msgspec.structs import replace

from kinmul.analyses.above import AboveReducer
from kinmul.coordinator.jobs.owned import LONGEST_REST_S, SCAN_SHARE
from kinmul.planning import costs, planner
from kinmul.planning.plan import Request
from kinmul.scheduling.events import TimePassed
from kinmul.scheduling.job import JobScheduler
from tests.scheduling import timed
from tests.scheduling.examples import cohort, pool

spent = Counter[str]()


class Clocked(JobScheduler):
    """It looks for late tasks only as often as a job's owner lets it."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        began, self._next_scan_at = time.thread_time(), 0.0
        super().__init__(*arguments, **options)
        spent["start"] += time.thread_time() - began

    def handle(self, events: Any, now: float) -> Any:
        events = [each for each in events if now >= self._next_scan_at or not isinstance(each, TimePassed)]
        began = time.thread_time()
        instructions = super().handle(events, now)
        spent["events"] += (took_s := time.thread_time() - began)
        if any(isinstance(each, TimePassed) for each in events):
            self._next_scan_at = now + min(LONGEST_REST_S, took_s / SCAN_SHARE)
        return instructions


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m benchmarks.scheduler", description=__doc__)
    parser.add_argument("samples", type=int, help="of each cohort")
    parser.add_argument("--gib", type=int, default=24, help="of each worker")
    asked = parser.parse_args()
    workers = [replace(each, rate=8 * 7e11) for each in pool(1000, 8, memory_bytes=asked.gib << 30)]
    sides = {"a": cohort(asked.samples), "b": cohort(asked.samples, name="b")}
    plan = planner.plan(Request(**sides, reducer=AboveReducer(1e9)), workers)
    gc.disable()  # or the scheduler would pay for looking through the simulator's objects
    timed.JobScheduler = Clocked  # type: ignore[attr-defined,misc]
    seconds = (world := timed.Timed(plan, workers)).run()
    print(
        f"{costs.tile_count(plan):,} tiles on {len(world.job.state.slots)} workers in {seconds:.1f} s: "
        f"{world.job.state.next_id():,} tasks, {world.calls.total():,} calls, {world.segments:,} segments, "
        f"{spent.total():.2f} s of CPU, of which {spent['start']:.2f} before the first task"
    )
