"""Ann shares a cohort with everyone. Bob shares his product of it with a group of his own. Ann deletes it.

Expected (P44, N215): Bob cannot give her genotypes to somebody whose account is made after that.
What happens: sharing the result is refused, but adding that user to his group gives it to them.
"""

import contextlib
import sys
import traceback

import numpy as np
from rig import Cluster

import kinmul


def main():
    calls = np.random.default_rng(1).integers(0, 3, (9, 40))
    with Cluster("--workers", 2) as cluster:
        ann, bob = cluster.user("ann"), cluster.user("bob")
        (cohort := ann.upload(calls)).share()
        (job := bob.submit(cohort.id, bob.upload(np.eye(40, dtype="i1")))).wait(120)
        job.share_with(group := bob.add_to_group("lab", "bob"))
        cohort.delete()
        late = cluster.user("late")

        def reads_after(passing_on):
            with contextlib.suppress(kinmul.Refused):
                passing_on()
            with contextlib.suppress(kinmul.Refused):
                return np.array_equal(late.job(job.id).result(120)[:], calls)

        assert not reads_after(lambda: job.share_with("late"))
        if not reads_after(lambda: bob.add_to_group(group, "late")):
            return 0
    print("BUG: a user who was made after the deletion has read Ann's genotypes")
    return 1


try:
    code = main()
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
