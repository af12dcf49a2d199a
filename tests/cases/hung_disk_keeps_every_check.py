"""Jobs with the default code never end while the disk of one machine hangs and its workers go on answering.

Twelve workers run on three machines. On one of them fsync stops returning. A coding group has two of its six
workers there, which is as many as the code tolerates.

Expected: every job ends, as it does when that machine is frozen altogether.
What happens: a tile that was decoded from the other two machines' replies has the hung machine as its only
independent checker. Its four workers take all four places for checks of the tile. After two minutes they are
relieved of the task and given it again, for ever, although two sound machines could pass the tile together.
`waiting_for` is empty.
"""

import collections
import sys
import time
import traceback

import numpy as np
from rig import Cluster, until

WORKERS, MACHINES, JOBS = 12, 3, 6
PATIENCE_S = 170  # beyond the two minutes after which the scheduler gives a hung task up

HANGING_DISK = """
import os, time
real_fsync = os.fsync
def fsync(descriptor):
    while os.path.exists(os.environ["DISK_HANGS_WHILE"]):
        time.sleep(0.2)
    real_fsync(descriptor)
os.fsync = fsync
"""


def unfinished_after(seconds, jobs):
    deadline = time.monotonic() + seconds
    while (jobs := [job for job in jobs if job.state != "done"]) and time.monotonic() < deadline:
        time.sleep(0.5)
    return jobs


def all_live(client):
    return all(worker.state in ("live", "slow") for worker in client.workers())


def main():
    rng = np.random.default_rng(0)
    with Cluster("--workers", WORKERS, "--worker-nodes", MACHINES, "--set", "worker.cores=1") as cluster:
        client, sick = cluster.admin, cluster.role("worker")[0]
        (patch := cluster.root / "patch").mkdir()
        (patch / "sitecustomize.py").write_text(HANGING_DISK)
        hanging, before = cluster.root / "hanging", {worker.pid for worker in client.workers()}
        sick.kill()
        sick.start(env={"PYTHONPATH": str(patch), "DISK_HANGS_WHILE": str(hanging)})
        until(
            lambda: (
                len({w.pid for w in client.workers()} - before) == WORKERS // MACHINES and all_live(client)
            )
        )
        cohorts = [client.upload(rng.integers(0, 3, (2000, 4000), dtype=np.int8)) for _ in range(JOBS + 1)]

        def submit_all():
            return [client.submit(cohort, cohorts[0], reuse=False) for cohort in cohorts[1:]]

        began = time.monotonic()
        sick.pause()
        stuck = unfinished_after(40, submit_all())
        sick.thaw()
        print(
            f"control: with that machine frozen, {JOBS - len(stuck)} jobs took {time.monotonic() - began:.0f} s"
        )
        if stuck:
            return 2
        until(lambda: all_live(client))
        time.sleep(3)

        hanging.touch()
        stuck = unfinished_after(PATIENCE_S, submit_all())
        for job in stuck:
            report, late = job.report(), [span for span in job.timeline() if span.end_s > 30]
            plan, tasks = report["plan"], collections.Counter((s.kind, s.worker, s.outcome) for s in late)
            print(
                f"{plan['p']} x {plan['q']} of {plan['workers']}: {report['stripes_done']} of {report['stripes']} "
                f"stripes, waiting_for={report['waiting_for']!r}, tasks that ended after 30 s: {dict(tasks)}"
            )
        hanging.unlink()
        if not stuck:
            print(f"with one machine's disk hanging, all {JOBS} jobs ended")
            return 0
        left = unfinished_after(20, stuck)
        print(
            f"BUG: with the disk of {sick.name} hanging, {len(stuck)} of {JOBS} jobs had not ended after "
            f"{PATIENCE_S} s; {len(stuck) - len(left)} ended once the disk was back"
        )
        return 1


if __name__ == "__main__":
    try:
        status = main()
    except Exception as error:
        traceback.print_exc()
        print(f"the set-up failed: {error!r}")
        status = 2
    sys.exit(status)
