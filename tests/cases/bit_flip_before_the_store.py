"""One flipped bit on ONE worker loses a confirmed cohort, or a tile of a table that is called archived.

Expected (docs/promises.md, 1 and 6): a cohort exists only once its chunks are "stored for good", and "a fault
costs time, never a right answer or confirmed data".

What happens: one worker hashes a chunk or a tile, and some steps later sends that buffer to the store. It then
compares the store's MD5 with the MD5 of the same buffer, so a bit that has flipped meanwhile passes. On that
worker's word the upload is confirmed, or the tile counts as archived and both holders delete their sound copies.

  cohorts  the upload is confirmed, and a job on it then fails
  tables   the table is archived, its cohort is deleted, and the table can never be read

Six workers on three machines. On one machine, one bit flips once, in a buffer that is about to be sent.
The control takes the same steps with no fault. An upload that is refused counts as right.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from rig import Cluster

import kinmul

# Loads fault.py into every worker, right after the worker's own code.
SITECUSTOMIZE = """
import importlib.util, sys

class Hook:
    def find_spec(self, name, path, target=None):
        if name == "kinmul.worker.service":
            sys.meta_path.remove(self)
            spec = importlib.util.find_spec(name)
            load = spec.loader.exec_module
            spec.loader.exec_module = lambda module: (load(module), __import__("fault"))
            return spec

sys.meta_path.insert(0, Hook())
"""

# It strikes only on the machine whose folder has a file named like the key's first part, and removes that file.
FAULT = """
import ctypes, os
import numpy, obstore

put = obstore.put_async

def put_after_a_bit_flip(store, key, data, **options):
    if len(data) > 10_000 and os.path.exists(trigger := "../" + key.partition("/")[0]):
        os.remove(trigger)
        address = numpy.frombuffer(data, numpy.uint8).ctypes.data + len(data) // 2
        ctypes.c_uint8.from_address(address).value ^= 1
    return put(store, key, data, **options)

obstore.put_async = put_after_a_bit_flip
"""


def use(client: kinmul.Client, seed: int) -> tuple[bool, str]:
    """Uploads, multiplies, waits for the archive, deletes the cohort, and reads. Whether all went well, and how."""
    a = np.random.default_rng(seed).integers(0, 3, (2000, 10_000), np.int8)
    try:
        cohort = client.upload(a)
    except (kinmul.Refused, kinmul.Unavailable) as error:
        return True, f"the upload was not confirmed: {error}"
    job = client.submit(cohort)
    try:
        job.result(timeout=90, archived=True)
    except (kinmul.JobFailed, TimeoutError) as error:
        return False, f"the upload was confirmed, but {error}"
    cohort.delete()
    for _ in range(5):  # in case the tile is being repaired
        try:
            exact = np.array_equal(job.result(timeout=30)[:], a.astype(np.float32) @ a.astype(np.float32).T)
            return exact, "the table is exact" if exact else "the table is wrong"
        except kinmul.Corrupt as error:
            seen = f"the table was archived, but {error}"
            time.sleep(2)
    return False, seen


def main() -> int:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "sitecustomize.py").write_text(SITECUSTOMIZE)
        Path(folder, "fault.py").write_text(FAULT)
        env = {"PYTHONPATH": os.pathsep.join(filter(None, [folder, os.environ.get("PYTHONPATH")]))}
        with Cluster("--workers", 6, "--worker-nodes", 3, "--set", "worker.cores=1", env=env) as cluster:
            client, machine = cluster.admin, cluster.role("worker")[0]
            right, seen = use(client, 0)
            print(f"control: {seen}")
            if not right:
                return 2
            results, seeds = [], iter(range(1, 25))
            for fault in ("tables", "cohorts"):
                (trigger := machine.dir / fault).touch()
                for seed in seeds:  # other cohorts give the machine other roles
                    right, seen = use(client, seed)
                    if not (right and trigger.exists()):
                        break
                else:
                    print(f"the fault {fault!r} never struck")
                    return 2
                print(f"{fault}: {seen}")
                results.append((right, f"{fault}: {'kept' if right else 'LOST after it was confirmed'}"))
    print("; ".join(seen for _, seen in results))
    return 0 if all(right for right, _ in results) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"the set-up failed: {error!r}")
        sys.exit(2)
