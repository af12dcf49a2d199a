"""A large job that waits for room in the store is passed by later, smaller jobs without end.

Expected (docs/scheduling.md): "A large job is never starved. Each other researcher can pass it with at most about as much
work as it has itself."

What happens: tables expire, so all that was in the store when the large job came is soon gone. But nothing is held back
for it, and another researcher's later jobs take each piece of room as it comes free.

Control: the large job is done soon after the other researcher stops, so it does fit.
Exits 1 if it is still queued when four lifetimes of a table have passed, 0 if it has started, and 2 if the set-up fails.
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from rig import Cluster

KEEP_S, STORE_BYTES = 10, 20_000_000
SMALL, LARGE, MARKERS = 1000, 3000, 1000


def two_cohorts(client, samples):
    return [
        client.upload(np.random.default_rng(seed).integers(0, 3, (samples, MARKERS), dtype=np.int8))
        for seed in (1, 2)
    ]


def main(root):
    settings = ["worker.cores=1", f"policy.keep_tables_s={KEEP_S}", f"policy.store_bytes={STORE_BYTES}"]
    with Cluster(
        "--workers", 2, *(word for each in settings for word in ("--set", each)), root=root
    ) as cluster:
        ann, bob = cluster.user("ann"), cluster.user("bob")
        large_pair, small_pair = two_cohorts(ann, LARGE), two_cohorts(bob, SMALL)
        for _ in range(6):
            bob.submit(*small_pair, reuse=False).wait(60)
        large, passed, latest = ann.submit(*large_pair), 0, None
        time.sleep(0.6)
        assert large.state == "queued", "there was room for the large job from the start"
        end = time.monotonic() + 4 * KEEP_S + 5
        while large.state == "queued" and time.monotonic() < end:
            if latest is None or latest.state == "done":  # one job at a time, about one a second
                passed += latest is not None
                latest = bob.submit(*small_pair, reuse=False)
            time.sleep(1)
        starved, reason, stopped = large.state == "queued", large.info.waiting_for, time.monotonic()
        large.wait(90)
        waited = time.monotonic() - stopped
    work = passed * SMALL**2 / LARGE**2
    state = f"was still waiting for {reason!r}" if starved else "had started"
    return int(starved), (
        f"after {passed} later jobs with {work:.1f} times its work, the large job {state}; it was done {waited:.0f} s after they stopped"
    )


if __name__ == "__main__":
    folder = Path(tempfile.mkdtemp(prefix="k"))
    try:
        code, words = main(folder)
    except Exception as error:
        code, words = 2, f"set-up failed: {error!r}"
    finally:
        shutil.rmtree(folder, ignore_errors=True)
    print(words)
    sys.exit(code)
