"""A done table cannot be read while two of its job's six workers are cut off from the store.

The two still reach the head and the other workers, and the store serves everybody else.

Expected: the table is read, since the code 2 x 2 of 6 tolerates two workers that are cut off. Its tiles could be
relayed as for a full store, or computed again as for holders that are silent.
What happens: the job is done, but a tile that lies on just these two is never archived, relayed or computed again.
A holder that answers is never given up. Every read ends in `Unavailable`, and `waiting_for` is empty.

Needs root, `unshare`, `ip` and `nft`. It runs in a network namespace of its own.
"""

import os
import subprocess
import sys
import time
import traceback

import numpy as np
import psutil
from rig import Cluster, until

import kinmul

FAR = 4242  # the group ID by which the firewall knows the two workers' sockets
JOBS = 12


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    rng = np.random.default_rng(0)
    with Cluster("--workers", 6, "--worker-nodes", 6, "--set", "worker.cores=1") as cluster:
        client, far, [store] = cluster.admin, cluster.role("worker")[:2], cluster.role("store")
        before = {worker.pid for worker in client.workers()}
        for node in far:
            node.kill()
            log = open(cluster.root / f"{node.name}.log", "a")
            node.process = psutil.Popen(node.argv, stdout=log, stderr=log, group=FAR, start_new_session=True)
        until(lambda: len({w.pid for w in client.workers()} - before) == len(far))
        until(lambda: all(worker.state in ("live", "slow") for worker in client.workers()))
        arrays = [rng.integers(0, 3, (2000, 2000), dtype=np.int8) for _ in range(JOBS + 1)]
        first, *cohorts = map(client.upload, arrays)
        for cohort in cohorts:  # the control
            client.submit(cohort, first).result(60, archived=True)[:]

        rule = f"meta skgid {FAR} tcp dport {store.ports[0]}-{store.ports[-1]} drop"
        table = f"table inet cut {{\nchain out {{\ntype filter hook output priority 0;\n{rule}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        jobs = [client.submit(cohort, first, reuse=False) for cohort in cohorts]
        for job in jobs:
            job.wait(60)
        time.sleep(40)
        behind = [job for job in jobs if (tiles := job.report()["tiles"])["archived"] < tiles["total"]]
        began = time.monotonic()
        try:
            for job in behind:
                job.result()[:]
        except kinmul.Unavailable as error:
            report = job.report()
            print(error)
            print(
                f"BUG: {len(behind)} of {JOBS} done tables are not archived, and reading one ended in Unavailable "
                f"after {time.monotonic() - began:.0f} s: tiles {report['tiles']}, epoch {report['epoch']}, "
                f"waiting_for={report['waiting_for']!r}"
            )
            return 1
        finally:
            subprocess.run(["nft", "flush", "ruleset"], check=True)
        print(f"all {JOBS} tables can be read; {len(behind)} were not archived before they were")
        return 0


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
