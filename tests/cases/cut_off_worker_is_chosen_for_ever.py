"""Jobs with the default code never end while N - pq workers are cut off from the other workers.

Each worker is on a machine of its own. The cut-off ones still reach the head and the store, but exchange no
packets with any other worker. Eight jobs are submitted together.

Expected: every job ends, since the code tolerates so many, as it does when the same workers are frozen.
What happens: a cut-off worker makes a tile. Its checkers cannot fetch it, so *they* are marked as late and as
having failed, while the maker stays prompt and blameless. It is therefore chosen to make the tile again, for
ever. `waiting_for` is empty.

Needs root, `unshare`, `ip` and `nft`. It runs in a network namespace of its own.
Usage: cut_off_worker_is_chosen_for_ever.py [WORKERS CUT_OFF]
"""

import os
import subprocess
import sys
import time
import traceback

import numpy as np
import psutil
from rig import Cluster, until

WORKERS, CUT_OFF = map(int, sys.argv[1:] or (3, 1))
FIRST_GROUP = 4242  # the firewall knows a cut-off worker's sockets by their group ID
JOBS, PATIENCE_S = 8, 150


def cut(far, nodes):
    rules = ""
    for group, node in enumerate(far, FIRST_GROUP):
        others = ", ".join(str(other.ports[0]) for other in nodes if other is not node)
        rules += f"meta skgid {group} tcp dport {{ {others} }} drop\ntcp dport {node.ports[0]} drop\n"
    table = f"table inet cut {{\nchain out {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def unfinished_after(seconds, jobs):
    deadline = time.monotonic() + seconds
    while (jobs := [job for job in jobs if job.state != "done"]) and time.monotonic() < deadline:
        time.sleep(0.5)
    return jobs


def all_live(client):
    return all(worker.state in ("live", "slow") for worker in client.workers())


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    rng = np.random.default_rng(0)
    with Cluster("--workers", WORKERS, "--worker-nodes", WORKERS, "--set", "worker.cores=1") as cluster:
        client, nodes = cluster.admin, cluster.role("worker")
        far, before = nodes[:CUT_OFF], {worker.pid for worker in client.workers()}
        for group, node in enumerate(far, FIRST_GROUP):
            node.kill()
            log = open(cluster.root / f"{node.name}.log", "a")
            node.process = psutil.Popen(
                node.argv, stdout=log, stderr=log, group=group, start_new_session=True
            )
        until(lambda: len({w.pid for w in client.workers()} - before) == CUT_OFF and all_live(client))
        cohorts = [client.upload(rng.integers(0, 3, (3000, 4000), dtype=np.int8)) for _ in range(JOBS + 1)]

        def submit_all():
            return [client.submit(cohort, cohorts[0], reuse=False) for cohort in cohorts[1:]]

        began = time.monotonic()
        for node in far:
            node.pause()
        stuck = unfinished_after(60, submit_all())
        for node in far:
            node.thaw()
        print(
            f"control: with {CUT_OFF} frozen, {JOBS - len(stuck)} jobs took {time.monotonic() - began:.0f} s"
        )
        if stuck:
            return 2
        until(lambda: all_live(client))

        cut(far, nodes)
        time.sleep(5)
        jobs = submit_all()
        stuck = unfinished_after(PATIENCE_S, jobs)
        reports = [job.report() for job in stuck]
        for job, report in zip(stuck, reports):
            makers = [span.worker for span in job.timeline() if span.kind == "multiply" and span.start_s > 30]
            plan = report["plan"]
            print(
                f"{plan['p']} x {plan['q']} of {plan['workers']}: {report['stripes_done']} of {report['stripes']} "
                f"stripes, waiting_for={report['waiting_for']!r}, products after the first 30 s by {makers}"
            )
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        if not stuck:
            print(f"with {CUT_OFF} of {WORKERS} workers cut off, all {JOBS} jobs ended")
            return 0
        left = unfinished_after(45, stuck)
        print(
            f"BUG: with {', '.join(node.name for node in far)} of {WORKERS} workers cut off, {len(stuck)} of {JOBS} "
            f"jobs had not ended after {PATIENCE_S} s; {len(stuck) - len(left)} ended once the cut was mended"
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
