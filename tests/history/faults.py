"""Faults for the nodes of a cluster on this machine, one at a time in each role."""

import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.cluster import Cluster, Node, wait_until
from tests.history.record import Fault
from tests.history.recorder import Recorder

DRILLS = tuple(f"drill {name}" for name in ("stale-epoch", "wrong-point", "duplicate", "miscompute"))
HOLDS_DATA = ("ledger", "store")


def kinds(role: str, replicated: bool) -> tuple[str, ...]:
    """Those that it is promised to outlive. The only ledger or store needs its disk."""
    disks = ("empty disk", "old disk") if replicated or role not in HOLDS_DATA else ()
    return ("kill", "freeze", *disks, *(DRILLS if role == "worker" else ()))


def old_disk(node: Node) -> Path:
    return node.dir.with_name(f"{node.dir.name}.old")


def copy_disk(node: Node) -> None:
    """As a snapshot of its volume would."""
    shutil.rmtree(old_disk(node), ignore_errors=True)
    node.freeze()
    try:
        subprocess.run(["cp", "-a", node.dir, old_disk(node)], check=True)
    finally:
        node.thaw()


def take_down(node: Node, kind: str) -> None:
    """Kills it, and leaves it with its own disk, an empty one or an old one."""
    node.kill() if kind == "kill" else node.wipe()
    if kind == "old disk":
        subprocess.run(["cp", "-a", f"{old_disk(node)}/.", node.dir], check=True)


def strike(node: Node, kind: str, seconds: float) -> None:
    """Returns once the node has been thawed or started again."""
    if kind == "freeze":
        node.freeze()
    elif kind in DRILLS:
        node.restart({"KINMUL_DRILL": kind.removeprefix("drill ")})
    else:
        take_down(node, kind)
    time.sleep(seconds)
    node.thaw() if kind == "freeze" else node.restart()


def caught_up(node: Node) -> bool:
    """A ledger or store says so with a file, which must be younger than its process."""
    if not node.alive:
        raise RuntimeError(f"{node.name} gave up:\n{node.output.read_text()[-3000:]}")
    try:
        return (
            node.role not in HOLDS_DATA or (node.dir / "ready").stat().st_mtime > node.process.create_time()
        )
    except FileNotFoundError:
        return False


def storm(cluster: Cluster, recorder: Recorder, replicated: bool, absent: Node, seed: int) -> None:
    """Every kind of fault once on every role, with different roles struck at the same time.

    The worker `absent` is frozen at the start, and left so.
    """
    lanes = [["worker"], ["coordinator", "head"], ["ledger"], ["etcd", "store"]]
    for node in cluster.nodes:
        if "old disk" in kinds(node.role, replicated):
            start = time.time()
            copy_disk(node)
            if node.role != "worker":  # it was frozen meanwhile, which on a busy machine is for seconds
                recorder.write(Fault("freeze", {node.name: node.role}, start, time.time()))
    absent.freeze()

    def lane(roles: list[str]) -> None:
        draw = random.Random(f"{seed} {roles}")
        faults = [(role, kind) for role in roles if cluster.role(role) for kind in kinds(role, replicated)]
        for role, kind in draw.sample(faults, len(faults)):
            time.sleep(draw.uniform(0.5, 1.5) * 24 / len(faults))
            node = draw.choice([node for node in cluster.role(role) if node is not absent])
            start = time.time()
            strike(node, kind, 6 if kind in DRILLS else draw.choice([0, 1, 3, 8]))
            wait_until(lambda node=node: caught_up(node), f"{node.name} to catch up after '{kind}'", 180)
            recorder.write(Fault(kind, {node.name: role}, start, time.time()))

    with ThreadPoolExecutor(len(lanes)) as pool:
        list(pool.map(lane, lanes))
