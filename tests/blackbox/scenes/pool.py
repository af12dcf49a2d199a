"""Jobs without a head, a rack or their deputy, and crowds of tiny jobs beside a faulty machine."""

import signal
import time
from contextlib import ExitStack, suppress
from functools import partial

import psutil
from cluster import send
from scenes.beside import repeating
from scenes.segments import done_without_store, warm_requests


def headless(faults, how=None):
    """Every head is away from the middle of a large job on, and then a coordinator starts without one."""
    how, owed = how or faults.random.choice(["empty", "pause", "cut"]), faults.caller("no head")
    seen = faults.start_large(owed, *faults.largest_code(), "lagrange")
    with ExitStack() as away:
        for node in faults.cluster.role("head"):
            away.enter_context(faults.fault(node, how))
        if seen and owed.read(seen["id"], whole=True):
            owed.delete(seen["id"])
        faults.probe("no head")
        time.sleep(8)
        with faults.fault(faults.cluster.role("coordinator")[0], "kill"):
            pass
        faults.probe("no head")
    return how


def crowd(faults, drill=None):
    """Tiny jobs come by the dozen a second, and one machine spoils its work."""
    drill = drill or faults.random.choice(["miscompute", "misread", "misstore", "misreduce", "misdecode"])
    owed, jobs = faults.caller("crowd"), []
    cohorts = [owed.upload(owed.recipe(owed.random.randint(10, 130), 1001)) for _ in range(6)]
    kinds = [{}, {}, {"reducer": "above", "minimum": 250}, {"reducer": "kinship"}]

    def submit(caller):
        pairs = (caller.random.choices(cohorts, [16, 8, 4, 2, 1, 1], k=2) for _ in range(6))
        burst = [caller.submit(*pair, **caller.random.choice(kinds), reuse=False) for pair in pairs]
        for job in filter(None, burst):
            jobs.append(job)
            caller.read(job, whole=True)
            caller.delete(job)

    with (
        repeating(*(partial(submit, faults.caller("crowd")) for _ in range(16))),
        faults.drilled(drill) as node,
    ):
        time.sleep(18)
    return f"{drill} on {node.name}, beside {len(jobs)} jobs"


def lost_rack(faults):
    """Results lie only on the workers, and one rack goes with its disks. It stays away for new jobs too."""
    racks = {each.name: each.rack for each in faults.world.admin.workers()}
    if "--racks" not in faults.cluster.flags:
        return "left out"
    rack, owed = faults.random.choice(sorted(set(racks.values()))), faults.caller("no rack")
    requests = warm_requests(faults)
    with ExitStack() as lost:
        with ExitStack() as away:
            for node in faults.cluster.role("store"):
                away.enter_context(faults.fault(node, "pause"))
            jobs = done_without_store(faults, requests)
            for node in faults.cluster.role("worker"):
                if racks[node.workers[0]] == rack:
                    lost.enter_context(faults.fault(node, "empty"))
            for job in jobs:
                owed.read(job, whole=True)
        faults.probe("no rack")
    return f"{rack}, {len(jobs)} results"


def deputies_of(node):
    found = []
    for pid in node.pids():
        with suppress(psutil.Error):
            found += [pid] * any(word.endswith(".deputy") for word in psutil.Process(pid).cmdline())
    return found


def deputies(faults):
    """Under a large job, all deputies are killed, are frozen for a while, and are frozen for good."""
    nodes, owed, struck = faults.cluster.role("coordinator"), faults.caller("no deputy"), []
    if not any(map(deputies_of, nodes)):
        return "left out"
    for how in "kill", "pause", "freeze":
        seen, began = faults.start_large(owed, *faults.largest_code(), "lagrange"), faults.record.now()
        pids = [pid for node in nodes for pid in deputies_of(node)]
        send(pids, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        if how == "pause":
            time.sleep(8)
            send(pids, signal.SIGCONT)
        if seen and owed.read(seen["id"], whole=True):
            owed.delete(seen["id"])
        faults.record.note("fault", t0=began, node="all", role="deputy", how=how)
        struck.append(f"{how} {len(pids)}: {faults.record.now() - began:.0f} s")
        faults.probe("no deputy")
    return struck
