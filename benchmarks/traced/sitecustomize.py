"""Logs what workers' tasks wait for, and a client's requests, if this folder is in their PYTHONPATH.

A worker writes to its folder: each task's seconds by stage to waits.jsonl, for `benchmarks.waits`, and how
many tasks are in each stage to stages.jsonl, for `benchmarks.time_table`. It costs a task some tens of
microseconds. Why a stage or a task failed goes to failures.jsonl.
A client writes to the file that BENCHMARK_REQUESTS names.
"""

import os
import sys

STAGES = {  # those that a version of kinmul lacks are left out, and named in the worker's log
    "index": "inputs.rows:Inputs.open",
    "fetch": "inputs.rows:Inputs.prefetch",
    "load": "inputs.rows:Inputs.load_rows",
    "threads": "resources.turns:Threads.run",
    "room": "resources.room:Claim.take",
    "piece": "peers:Peers.piece",
    "sync": "segments.writing:SegmentWriter.add",
}
EVERY_S = 0.25


def _trace_tasks() -> None:
    import contextlib
    import contextvars
    import json
    import pkgutil
    import threading
    import time
    from collections import Counter
    from functools import cache, wraps

    from kinmul.worker.tasks.context import JobContext
    from kinmul.worker.tasks.jobs import JobTasks

    # A task's seconds in each stage, and its calls that are in it.
    account = contextvars.ContextVar("account")
    tasks_in = Counter()  # by stage

    def write_stages():
        with open("stages.jsonl", "a", buffering=1) as file:
            while True:
                if now := +tasks_in.copy():
                    print(json.dumps({"time": round(time.time(), 2), **now}), file=file)
                time.sleep(EVERY_S - time.time() % EVERY_S)

    @cache
    def log():
        threading.Thread(target=write_stages, daemon=True).start()
        return open("waits.jsonl", "a", buffering=1)

    def note_failure(where, why):
        with open("failures.jsonl", "a") as file:
            print(json.dumps({"time": round(time.time(), 2), "in": where, "why": repr(why)[:500]}), file=file)

    @contextlib.contextmanager
    def counting(stage):
        seconds, inside = account.get(None) or (Counter(), Counter())
        seconds[stage] -= time.monotonic() * (not inside[stage])
        tasks_in[stage] += not inside[stage]
        inside[stage] += 1
        try:
            yield
        except Exception as error:
            note_failure(stage, error)
            raise
        finally:
            inside[stage] -= 1
            tasks_in[stage] -= not inside[stage]
            seconds[stage] += time.monotonic() * (not inside[stage])

    def count(stage, kind, name):
        @wraps(method := getattr(kind, name))
        async def counted(*arguments, **named):
            with counting(stage):
                return await method(*arguments, **named)

        setattr(kind, name, counted)

    for stage, method in STAGES.items():
        kind, _, name = method.rpartition(".")
        try:
            count(stage, pkgutil.resolve_name(f"kinmul.worker.{kind}"), name)
        except (ImportError, AttributeError):
            print(f"the stage {stage} is not traced, since {method} is gone", file=sys.stderr)
    turn, perform = JobContext._turn, JobTasks._perform

    @contextlib.asynccontextmanager
    async def counted_turn(*arguments, **named):
        async with contextlib.AsyncExitStack() as stack:
            with counting("turn"):
                await stack.enter_async_context(turn(*arguments, **named))
            yield

    async def logged(self, task, effort):
        account.set((seconds := Counter(), inside := Counter()))
        began, file = time.time(), log()
        ending = {"status": "dropped"}  # unless it comes to its end
        try:
            with counting("task"):
                ending = await perform(self, task, effort)
        finally:
            waits = {stage: round(each, 4) for stage, each in seconds.items() if not inside[stage]}
            line = {
                "job": self.context.job,
                "kind": type(task).__name__,
                "began": began,
                "ended": time.time(),
            }
            line |= {
                "status": ending["status"],
                "rank": effort.rank,
                "priority": getattr(task, "priority", 0),
            }
            line |= {
                "process_cpu_s": round(time.process_time(), 3),
                "loop_cpu_s": round(time.thread_time(), 3),
            }
            print(json.dumps(line | {"waits": waits | {"cpu": round(effort.cpu_s, 4)}}), file=file)
        if ending["status"] != "done":
            note_failure(type(task).__name__, ending)
        return ending

    JobContext._turn, JobTasks._perform = counted_turn, logged


def _trace_requests(path: str) -> None:
    """Each line has the method, host, path, start, end, bytes moved, and status or 0 if it broke off."""
    import json
    import time

    import httpx

    log, send = open(path, "a", buffering=1), httpx.Client.send  # noqa: SIM115

    def traced(self, request, *, stream=False, **named):
        began, url = time.time(), request.url

        def note(reply):
            moved = int(request.headers.get("content-length", 0)) + (
                reply.num_bytes_downloaded if reply else 0
            )
            times = round(began, 3), round(time.time(), 3)
            line = request.method, url.host, url.path[:40], *times, moved, reply.status_code if reply else 0
            log.write(json.dumps(line) + "\n")

        try:
            reply = send(self, request, stream=stream, **named)
        except BaseException:
            note(None)
            raise

        def close(close=reply.close):
            del reply.close
            close()
            note(reply)

        if stream:
            reply.close = close
        else:
            note(reply)
        return reply

    httpx.Client.send = traced


if any(word.endswith("default_worker.py") for word in sys.orig_argv[:3]):  # as Ray starts a worker
    _trace_tasks()
elif "BENCHMARK_REQUESTS" in os.environ:
    _trace_requests(os.environ["BENCHMARK_REQUESTS"])
