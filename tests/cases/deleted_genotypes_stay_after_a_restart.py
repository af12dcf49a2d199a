"""A cohort is deleted, and two store nodes are restarted (SIGTERM, one at a time) before their next erasure.

Expected: its genotypes leave the nodes' files within `policy.erase_within_s` (P48, store.md "Erasing").
Happens: the restarted OSDs give the freed blocks to their own database, which does not fill them. They are no longer
"free", so no erasure cuts them out. store-0 is not restarted, and is the control.
"""

import sys
import time
import traceback

import numpy as np
import rig
from operator_rig import Site, erasures, kib_left

PERIOD = 160


def main():
    with Site("store.capacity_bytes=2e9", f"policy.erase_within_s={PERIOD}") as site:
        rig.until(
            lambda: all(erasures(s) and s.ready() for s in site.stores)
        )  # begin just after a round of erasures
        cohort = site.admin.upload(np.random.default_rng(1).integers(0, 3, (2000, 60000), dtype=np.int8))
        pieces = site.pieces(
            name for key, name in site.objects().items() if key.startswith(f"cohorts/{cohort.id}")
        )
        cohort.delete()
        deleted = time.time()
        rig.until(lambda: (now := site.objects()) and not any(cohort.id in key for key in now))
        before = [erasures(s) for s in site.stores]
        for s in site.stores[1:]:
            s.process.terminate()
            s.process.wait()
            s.start()
            rig.until(s.ready)
        while True:
            left, age = [kib_left(s, pieces) for s in site.stores], time.time() - deleted
            print(
                f"{age:4.0f} s after the deletion: KiB {left}, erasures {[erasures(s) - n for s, n in zip(site.stores, before)]}",
                flush=True,
            )
            if not any(left) or age > PERIOD + 20:
                return int(any(left))
            time.sleep(15)


try:
    code = main()
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
