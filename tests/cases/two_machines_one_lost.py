"""A job that says it tolerates one lost worker waits for ever when one is lost, if that was the second machine's.

Three workers run on two machines, so the code is 1 x 2 of 3. The machine with one worker is killed.

Expected: the job ends. Or else, if two workers of one machine cannot be trusted with it, it does not claim to
tolerate that loss, and it is queued or refused instead of being half run.
What happens: it is started, multiplies, and stays `running` for ever with `tolerates` = 1. docs/promises.md
names this limit, but the promise that a job completes without N - pq of its workers has none.
"""

import sys
import traceback

import numpy as np
from rig import Cluster, until

import kinmul

PATIENCE_S = 45


def main():
    with Cluster("--workers", 3, "--worker-nodes", 2, "--set", "worker.cores=1") as cluster:
        client = cluster.admin
        cohort = client.upload(np.random.default_rng(0).integers(0, 3, (2000, 2000), dtype=np.int8))
        code = {"p": 1, "q": 2, "workers": 3, "reuse": False}
        client.submit(cohort, **code).wait(60)  # the control
        machines = [worker.machine for worker in client.workers()]
        next(node for node in cluster.role("worker") if machines.count(node.name) == 1).kill()
        until(lambda: sum(worker.state == "down" for worker in client.workers()) == 1)
        try:
            job = client.submit(cohort, **code)
            job.wait(PATIENCE_S)
        except (kinmul.Refused, kinmul.JobFailed) as error:
            print(f"it is refused or reported failed: {error}")
            return 0
        except TimeoutError:
            pass
        report = job.report()
        products = sum(span.kind == "multiply" for span in job.timeline())
        half_run = report["state"] == "running"
        print(
            f"{'BUG: ' * half_run}with 1 of 3 workers lost the job is {report['state']}, tolerates "
            f"{report['plan']['tolerates']}, has made {products} products and {report['stripes_done']} stripes, "
            f"and waits for {report['waiting_for']!r}"
        )
        return int(half_run)


if __name__ == "__main__":
    try:
        status = main()
    except Exception as error:
        traceback.print_exc()
        print(f"the set-up failed: {error!r}")
        status = 2
    sys.exit(status)
