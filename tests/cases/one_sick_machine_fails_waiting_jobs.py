"""One machine whose tasks raise makes sound jobs fail, if they wait 15 s behind other jobs.

Twelve workers run on three machines, and one machine has reached its limit of processes, so that its workers
cannot start a thread. A coding group has two of its six workers there, which is as many as the code tolerates.
A user submits several equal jobs. The sound workers are given two cores, so the later jobs wait a while.

Expected: all jobs end well, as they do when that machine is frozen.
What happens: the waiting jobs hear only from the sick machine, whose tasks fail at once. Ten errors from three
workers and 15 s without a tile fail a job, although all three are on one machine and the others have not erred.
"""

import math
import os
import random
import sys
import time
import traceback

import numpy as np
import psutil
from rig import Cluster, until

WORKERS, MACHINES = 12, 3
QUEUE_S = 35  # of work in all

NO_MORE_THREADS = """
import os, threading
real_start = threading.Thread.start
def start(self):
    if os.path.exists(os.environ["NO_THREADS_WHILE"]):
        raise RuntimeError("can't start new thread")
    real_start(self)
threading.Thread.start = start
"""


def all_live(client):
    return all(worker.state in ("live", "slow") for worker in client.workers())


def main():
    rng = np.random.default_rng(0)
    with Cluster("--workers", WORKERS, "--worker-nodes", MACHINES, "--set", "worker.cores=1") as cluster:
        client, sick = cluster.admin, cluster.role("worker")[0]
        a, b = (client.upload(rng.integers(0, 3, (8000, 50_000), dtype=np.int8)) for _ in "ab")
        (patch := cluster.root / "patch").mkdir()
        (patch / "sitecustomize.py").write_text(NO_MORE_THREADS)
        flag, before = cluster.root / "no-threads", {worker.pid for worker in client.workers()}
        sick.kill()
        sick.start(env={"PYTHONPATH": str(patch), "NO_THREADS_WHILE": str(flag)})
        until(
            lambda: (
                len({w.pid for w in client.workers()} - before) == WORKERS // MACHINES and all_live(client)
            )
        )

        def submit():
            return client.above(a, b, threshold=150_000, reuse=False)

        sick.pause()
        submit().wait(90)  # the control, which also fills the caches
        cores = random.sample(sorted(os.sched_getaffinity(0)), 2)
        for worker in client.workers():
            for thread in psutil.Process(worker.pid).threads() if worker.machine != sick.name else ():
                os.sched_setaffinity(thread.id, cores)
        began = time.monotonic()
        submit().wait(90)
        took = time.monotonic() - began
        print(f"control: with that machine frozen a job takes {took:.0f} s")
        flag.touch()
        sick.thaw()
        until(lambda: all_live(client))
        time.sleep(3)

        jobs = [submit() for _ in range(min(12, max(3, math.ceil(QUEUE_S / took))))]
        until(lambda: (states := {job.state for job in jobs}) == {"done"} or "failed" in states, 150)
        time.sleep(3)
        flag.unlink()
        if failed := [job for job in jobs if job.state == "failed"]:
            report = failed[0].report()
            print(
                "the plan:", {key: report["plan"][key] for key in ("p", "q", "workers", "teams", "tolerates")}
            )
            print(f"BUG: {len(failed)} of {len(jobs)} jobs failed, with {report['error']!r}")
            return 1
        print(f"all {len(jobs)} jobs are done")
        return 0


if __name__ == "__main__":
    try:
        status = main()
    except Exception as error:
        traceback.print_exc()
        print(f"the set-up failed: {error!r}")
        status = 2
    sys.exit(status)
