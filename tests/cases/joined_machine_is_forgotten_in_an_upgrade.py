"""N45 again: a machine that joined a `kinmul up` cluster is forgotten in an upgrade, though it ran the last job.

The pool is one listed node and one that joined with `kinmul node worker`. Both run a job on fe26d86 and are stopped cleanly.
The new version is started, and the listed node misreads its inputs.
Expected (P2, P18): the next job waits for the second machine. What happens: it is done, and its table is wrong.
Control (argument `control`): neither node is listed. The job waits.
The old version is taken from git. Exits 1 if it shows, 0 if not, 2 if the set-up fails.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from rig import KINMUL, Cluster, until


def old_source():
    """That of fe26d86, with this checkout's compiled modules, which have not changed since."""
    root, old = Path(__file__).parents[2], Path(tempfile.mkdtemp(prefix="old"))
    archive = subprocess.check_output(["git", "-C", root, "archive", "fe26d86", "src"])
    subprocess.run(["tar", "-x", "-C", old], input=archive, check=True)
    for module in root.glob("src/kinmul/*/_compiled.*"):
        shutil.copy(module, old / module.relative_to(root))
    return old / "src"


A, B = np.random.default_rng(0).integers(0, 3, (2, 300, 500), np.int8)
CONTROL, OLD, DRILL = "control" in sys.argv, {"PYTHONPATH": str(old_source())}, {"KINMUL_DRILL": "misread"}
FLAGS = ("--workers", 0) if CONTROL else ("--workers", 2, "--worker-nodes", 1)
joined = []


def join(cluster, name, env):
    words = [
        "node",
        "worker",
        "--config",
        cluster.config,
        "--dir",
        cluster.root.parent / name,
        "--workers",
        "2",
    ]
    joined.append(subprocess.Popen([*KINMUL, *words], env=os.environ | env, stderr=subprocess.DEVNULL))


def leave():
    for each in joined:
        each.terminate()
    while joined:
        joined.pop().wait(60)


def live(cluster, count):
    until(lambda: sum(w.state in ("live", "slow") for w in cluster.admin.workers()) == count, 90)


def run(root):
    with Cluster(*FLAGS, root=root / "c", env=OLD) as cluster:
        for name in "ab"[not CONTROL :]:
            join(cluster, name, OLD)
            live(cluster, 2 if name == "a" else 4)
        ids = cluster.admin.upload(A).id, cluster.admin.upload(B).id
        (job := cluster.admin.submit(*ids)).wait(60, archived=True)
        print("the last job ran on", job.report()["workers"])
        leave()
    with Cluster(*FLAGS, root=root / "c", env=DRILL) as cluster:
        if CONTROL:
            join(cluster, "a", DRILL)
        live(cluster, 2)
        job = cluster.admin.submit(*ids, reuse=False)
        try:
            wrong = int((job.result(12)[:] != A.astype(np.int64) @ B.T).sum())
            print(f"done, with {wrong:,} of 90,000 entries wrong")
        except TimeoutError:
            wrong = 0
            print("the job waits for", job.report()["waiting_for"])
        leave()
        return int(wrong > 0)


folder = Path(tempfile.mkdtemp(prefix="k"))
try:
    code = run(folder)
except Exception as error:
    code = 2
    print(f"set-up failed: {error!r}")
finally:
    leave()
    shutil.rmtree(folder, ignore_errors=True)
sys.exit(code)
