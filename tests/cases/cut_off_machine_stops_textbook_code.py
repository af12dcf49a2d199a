"""A job with a textbook code never ends while one machine is cut off from the other workers.

The code 3 x 3 of 15 runs on three machines of five workers, so it may lose six workers. One machine can then
no longer exchange packets with the other two. It still reaches the head and the store.

Expected: the job ends, as it does before the cut, and as it does when that machine is frozen altogether.
What happens: no tile is ever accepted, and `waiting_for` is empty. The cut-off machine is the only one whose
replies went into no tile, so it alone counts as independent and is given every check. Each check fails, the
sound tile is thrown away and decoded again, and the next check goes to the same machine.

Needs root, `unshare`, `ip` and `nft`. It runs in a network namespace of its own.
Usage: cut_off_machine_stops_textbook_code.py [P Q WORKERS MACHINES]
"""

import collections
import os
import subprocess
import sys
import time
import traceback

import numpy as np
import psutil
from rig import Cluster, until

P, Q, WORKERS, MACHINES = map(int, sys.argv[1:] or (3, 3, 15, 3))
FAR = 4242  # the group ID by which the firewall knows the cut-off machine's sockets
PATIENCE_S = 120


def worker_ports(nodes):
    return ", ".join(str(port) for node in nodes for port in node.ports[: WORKERS // MACHINES])


def cut(far, others):
    rules = f"""table inet cut {{
        chain out {{
            type filter hook output priority 0;
            meta skgid {FAR} tcp dport {{ {worker_ports(others)} }} drop
            meta skgid != {FAR} tcp dport {{ {worker_ports([far])} }} drop
        }}
    }}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def ends(job, seconds, product):
    """How long the job took, or None."""
    began = time.monotonic()
    try:
        job.wait(seconds)
    except TimeoutError:
        return None
    took = round(time.monotonic() - began, 1)
    assert np.array_equal(job.result()[:], product)
    return took


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    rng = np.random.default_rng(0)
    a, b = (rng.integers(0, 3, (1500, 2000), dtype=np.int8) for _ in "ab")
    product = a.astype("f4") @ b.astype("f4").T
    with Cluster("--workers", WORKERS, "--worker-nodes", MACHINES, "--set", "worker.cores=0.5") as cluster:
        client, (far, *others) = cluster.admin, cluster.role("worker")
        before = {worker.pid for worker in client.workers()}
        far.kill()
        log = open(cluster.root / "far.log", "a")
        far.process = psutil.Popen(far.argv, stdout=log, stderr=log, group=FAR, start_new_session=True)
        until(lambda: len({w.pid for w in client.workers()} - before) == WORKERS // MACHINES)
        until(lambda: all(worker.state in ("live", "slow") for worker in client.workers()))
        cohorts = client.upload(a), client.upload(b)

        def submit():
            return client.submit(*cohorts, p=P, q=Q, workers=WORKERS, reuse=False)

        healthy = ends(submit(), 60, product)
        far.pause()
        frozen = ends(submit(), 60, product)
        far.thaw()
        print(f"controls: {healthy} s without a fault, {frozen} s with that machine frozen")
        if healthy is None or frozen is None:
            return 2
        until(lambda: all(worker.state in ("live", "slow") for worker in client.workers()))

        cut(far, others)
        time.sleep(5)
        job = submit()
        took = ends(job, PATIENCE_S, product)
        report = job.report()
        tasks = collections.Counter(
            (span.kind, "cut off" if span.worker.startswith(far.name) else "sound", span.outcome)
            for span in job.timeline()
        )
        print(
            "plan:", report["plan"]["basis"], "tolerates", report["plan"]["tolerates"], "tasks:", dict(tasks)
        )
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        if took is not None:
            print(f"with one machine cut off the job ended in {took} s")
            return 0
        print(
            f"BUG: with {WORKERS // MACHINES} of {WORKERS} workers cut off, the job is {report['state']} after "
            f"{PATIENCE_S} s with {report['stripes_done']} of {report['stripes']} stripes, epoch "
            f"{report['epoch']}, waiting_for={report['waiting_for']!r}; it ended "
            f"{ends(job, 60, product)} s after the cut was mended"
        )
        return 1


if __name__ == "__main__":
    if not os.environ.get("IN_OWN_NETWORK"):
        if subprocess.run("unshare --net nft list ruleset", shell=True).returncode:
            print("cannot make a network namespace with a firewall")
            sys.exit(2)
        os.environ["IN_OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    try:
        status = main()
    except Exception as error:
        traceback.print_exc()
        print(f"the set-up failed: {error!r}")
        status = 2
    sys.exit(status)
