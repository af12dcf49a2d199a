"""The ledger's leases: a primary of which only a part is frozen, and etcd's nodes going one after another."""

import signal
import time
from contextlib import suppress

import psutil
from cluster import send
from trials import DUE_S, within


def part_of(node, part):
    found = []
    for pid in node.pids():
        with suppress(psutil.Error):
            name = "postgres" if psutil.Process(pid).name() == "postgres" else "patroni"
            found += [pid] * (part == ("supervisor" if pid == node.process.pid else name))
    return found


def leases(faults):
    """Each fault lasts until new jobs have been read. Connections to etcd are kept, and so go stale."""
    if len(nodes := faults.cluster.role("ledger")) == 1:
        return "left out"
    struck = []
    for part in faults.random.sample(["supervisor", "postgres", "patroni"], 3):
        began, pids = faults.record.now(), part_of(node := faults.cluster.busiest(nodes), part)
        assert pids, part
        send(pids, signal.SIGSTOP)
        time.sleep(5)  # which outlasts a lease
        faults.probe("without ledger")
        send(pids, signal.SIGCONT)
        faults.record.note("fault", t0=began, node=node.name, role="ledger", how=f"pause:{part}")
        struck.append(f"{node.name}'s {part}: {faults.record.now() - began:.0f} s")
        faults.settle()
    for node, how in zip(faults.cluster.role("etcd"), ("kill", "pause", "cut"), strict=True):
        within(DUE_S, lambda: faults.all_ready("ledger"))
        with faults.fault(node, how):
            time.sleep(5)
            faults.probe("without etcd")
        time.sleep(3)
    return struck
