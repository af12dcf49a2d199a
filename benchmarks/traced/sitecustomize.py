"""Has each worker log what its tasks waited for, to waits.jsonl in its folder. `benchmarks.waits` reads that.

Start the worker nodes with this folder in PYTHONPATH. It costs a task some tens of microseconds.
"""

import sys


def _trace() -> None:
    import contextlib
    import contextvars
    import json
    import time
    from collections import Counter
    from functools import cache, wraps

    from kinmul.worker.inputs.rows import Inputs
    from kinmul.worker.peers import Peers
    from kinmul.worker.resources.room import Claim
    from kinmul.worker.resources.turns import Threads
    from kinmul.worker.segments.writing import SegmentWriter
    from kinmul.worker.tasks.context import JobContext
    from kinmul.worker.tasks.jobs import JobTasks

    account = contextvars.ContextVar(
        "account"
    )  # a task's seconds in each stage, and its calls that are in it
    log = cache(lambda: open("waits.jsonl", "a", buffering=1))  # noqa: SIM115

    @contextlib.contextmanager
    def counting(stage):
        seconds, inside = account.get(None) or (Counter(), Counter())
        seconds[stage] -= time.monotonic() * (not inside[stage])
        inside[stage] += 1
        try:
            yield
        finally:
            inside[stage] -= 1
            seconds[stage] += time.monotonic() * (not inside[stage])

    def count(stage, kind, name):
        @wraps(method := getattr(kind, name))
        async def counted(*arguments, **named):
            with counting(stage):
                return await method(*arguments, **named)

        setattr(kind, name, counted)

    count("index", Inputs, "open")
    count("fetch", Inputs, "prefetch")
    count("load", Inputs, "load_rows")
    count("threads", Threads, "run")
    count("room", Claim, "take")
    count("piece", Peers, "piece")
    count("sync", SegmentWriter, "add")
    turn, perform = JobContext._turn, JobTasks._perform

    @contextlib.asynccontextmanager
    async def counted_turn(*arguments, **named):
        async with contextlib.AsyncExitStack() as stack:
            with counting("turn"):
                await stack.enter_async_context(turn(*arguments, **named))
            yield

    async def logged(self, task, effort):
        account.set((seconds := Counter(), inside := Counter()))
        began, ending = time.time(), await perform(self, task, effort)
        waits = {stage: round(each, 4) for stage, each in seconds.items() if not inside[stage]}
        line = {"job": self.context.job, "kind": type(task).__name__, "began": began, "ended": time.time()}
        print(json.dumps(line | {"waits": waits | {"cpu": round(effort.cpu_s, 4)}}), file=log())
        return ending

    JobContext._turn, JobTasks._perform = counted_turn, logged


if any(word.endswith("default_worker.py") for word in sys.orig_argv[:3]):  # as Ray starts a worker
    _trace()
