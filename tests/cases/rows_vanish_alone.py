"""Rows vanish from the single store's names, and nothing else changes. The erasure makes that final.

Expected: the bytes are kept, so that the objects can be read once the rows are back. Seen: they are erased.
"""

import contextlib
import os
import sqlite3
import sys
import traceback

import numpy as np
from rig import Cluster, until

from kinmul.ops.seaweed import volumes
from kinmul.ops.seaweed.names import read


def main():
    with Cluster("--workers", 2, "--set", "worker.cores=1") as cluster:
        [store] = cluster.role("store")
        cluster.admin.upload(np.random.default_rng(0).integers(0, 3, (60, 500), dtype=np.int8))
        store.kill()
        file = store.dir / "data" / "names.sqlite"
        needles = [
            each for each, path in read(file, "kinmul").needles.items() if path.startswith("/cohorts/")
        ]
        with contextlib.closing(sqlite3.connect(file)) as names, names:
            names.execute("DELETE FROM kinmul WHERE directory LIKE ?", ["/cohorts/%"])

        def held():
            found = volumes.of(store.dir / "data" / "volumes")
            return sum(key in volumes.indexed(found[number]) for number, key in needles)

        before = held()
        assert before
        store.start()
        until(store.ready, 90)
        os.utime(note := store.dir / "erased", (1, 1))
        until(lambda: note.stat().st_mtime > 1, 90)
        print(f"the volumes held {before} of the cohort's objects before the erasure, and {held()} after it")
        return int(held() < before)


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
