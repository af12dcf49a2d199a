"""N76 is unchanged where tables are kept for 30 days: one queued job stops the jobs of all others in a mostly empty store.

Cat keeps a few tables. Ann submits one large job that would fit only if they went.
Expected (P36, "no user can starve or stall the others"; P41): Bob's small jobs run, since there is room for them.
What happens: after his first few they stay queued. Nothing frees the room for 30 days, Bob cannot see Ann's job, and the
administrator cannot cancel it. Control (argument `control`): Ann submits nothing. Exits 1 if it shows, 0 if not, 2 if the set-up fails.
"""

import sys
import time
import traceback

import numpy as np
from rig import Cluster

import kinmul

STORE = 40_000_000


def main():
    def calls(n, seed):
        return np.random.default_rng(seed).integers(0, 3, (n, 1000), dtype=np.int8)

    with Cluster(
        "--workers",
        2,
        "--set",
        "worker.cores=1",
        "--set",
        f"policy.store_bytes={STORE}",
        "--set",
        "policy.keep_tables_s=2592000",
    ) as c:
        ann, bob, cat = map(c.user, ("ann", "bob", "cat"))
        cats, bobs = ([u.upload(calls(1000, s)) for s in (1, 2)] for u in (cat, bob))
        kept = [cat.submit(*cats, reuse=False) for _ in range(5)]
        for job in kept:
            job.wait(60, archived=True)
        large = None
        for n in () if "control" in sys.argv else range(5600, 3000, -100):
            pair = [ann.upload(calls(n, s)) for s in (1, 2)]
            try:
                large = ann.submit(*pair)
                break
            except kinmul.Refused:
                for each in pair:
                    each.delete()
        if large:
            time.sleep(1)
            print(f"Ann's job of {n} samples is {large.state}: {large.info.waiting_for}")
        for done in range(8):  # noqa: B007 (it is reported below)
            job = bob.submit(*bobs, reuse=False)
            try:
                job.wait(15, archived=True)
            except TimeoutError:
                break
        else:
            print("Bob's 8 jobs ended")
            return 0
        used = (5 + done) * kept[0].report()["table_bytes"]
        print(
            f"BUG: after {done} jobs Bob's next is {job.state}, with tables of {used:,} bytes in a store of {STORE:,}: {job.info.waiting_for}"
        )
        print("the administrator's cancel:", c.cli("cancel", large.id))
        large.cancel()
        job.wait(30)
        print("it ran once Ann had cancelled hers")
        return 1


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
