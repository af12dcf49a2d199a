"""Faults for Ceph's daemons under the history test, one at a time in each role."""

import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from tests.ceph.rig import Ceph, Daemon
from tests.history.faults import copy_disk, old_disk
from tests.history.record import Fault
from tests.history.recorder import Recorder

KINDS = {
    "osd": ("kill", "freeze", "empty disk", "old disk"),
    "mon": ("kill", "freeze", "empty disk", "old disk"),
    "rgw": ("kill", "freeze"),
}


def strike(ceph: Ceph, daemon: Daemon, kind: str, seconds: float) -> None:
    """Returns once the daemon has caught up again."""
    if kind == "freeze":
        daemon.freeze()
    elif kind == "kill":
        daemon.kill()
    else:
        daemon.wipe()
        if kind == "old disk":
            subprocess.run(["cp", "-a", f"{old_disk(daemon)}/.", daemon.dir], check=True)
    time.sleep(seconds)
    daemon.thaw() if kind == "freeze" else ceph.start(daemon)
    ceph.wait_for(daemon)
    if kind == "empty disk":  # its old disk belongs to an OSD that Ceph has since been told to forget
        copy_disk(daemon)


def storm(ceph: Ceph, recorder: Recorder, seed: int) -> None:
    """Every kind of fault once on every role, with the roles struck at the same time. Then all crash."""

    def lane(role: str) -> None:
        draw = random.Random(f"{seed} {role}")
        for daemon in ceph.role(role):
            copy_disk(daemon)
        for kind in draw.sample(KINDS[role], len(KINDS[role])):
            time.sleep(draw.uniform(1, 3))
            daemon, start = draw.choice(ceph.role(role)), time.time()
            strike(ceph, daemon, kind, 8 if kind == "freeze" else draw.choice([0, 1, 3]))
            recorder.write(Fault(kind, {daemon.name: role}, start, time.time()))

    with ThreadPoolExecutor(len(KINDS)) as pool:
        list(pool.map(lane, KINDS))
    start = time.time()
    ceph.crash_and_restart()
    recorder.write(Fault("kill", {each.name: each.role for each in ceph.daemons}, start, time.time()))
