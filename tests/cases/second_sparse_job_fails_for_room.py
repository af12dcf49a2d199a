"""Two jobs with a minimum run at once, and each answer alone would fit into the store.

The store has 40 MB, and tables expire after 3 s. Each answer takes about 29 MB, but is guessed smaller.
Expected (P33): both jobs end, one after the other. What happens: one fails for want of room.
With `control` the second is submitted when the first is done. Exits 1 if it shows, 0 if not, 2 if the set-up fails.
"""

import sys
import traceback

import numpy as np
from rig import Cluster

import kinmul
from kinmul.protocol.models import Submission

SETTINGS = (
    "worker.cores=1",
    "worker.memory_bytes=3e7",
    "policy.store_bytes=40000000",
    "policy.keep_tables_s=3",
)


def main():
    with Cluster("--workers", 4, *(word for each in SETTINGS for word in ("--set", each))) as cluster:
        users, random, jobs = [cluster.user("ann"), cluster.user("bob")], np.random.default_rng(1), []
        cohorts = [user.upload(random.binomial(2, 0.5, (3900, 1000)).astype(np.int8)) for user in users]
        for user, cohort in zip(users, cohorts, strict=True):
            jobs.append(user.submit_request(Submission(a=cohort.id, reducer="kinship", minimum=-0.2)))
            if "control" in sys.argv:
                jobs.pop().wait(120)
        while jobs:
            try:
                jobs[0].wait(0.2)
            except TimeoutError:
                jobs.reverse()
            except kinmul.JobFailed as error:
                print(error)
                return 1 if "does not fit" in str(error) else 2
            else:
                jobs.pop(0)
    print("both jobs ended")
    return 0


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
