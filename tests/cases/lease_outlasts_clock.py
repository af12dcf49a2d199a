"""If the ledger's clock is put back, or a standby with a slower clock takes over, running jobs stand still.

Usage: lease_outlasts_clock.py [fast|control]

The service machine, with the ledger and the coordinator, has a clock that is two hours fast (in `control`, a
right one). It crashes while a job runs, and comes back with its clock set right.

Expected: the job's lease of five seconds lapses, and the job is finished.
Seen: the lease is a time of day (ledger/ownership.py: _FREE), which now lies two hours ahead. The job stays
`running` with no owner at work and no reason given, until then.
"""

import subprocess
import sys
import time

import numpy as np
from ledger_rig import ROOT, Cluster, main, until, within

CASE = (sys.argv[1:] or ["fast"])[0]
FAST_CLOCK = """
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>
int gettimeofday(struct timeval *now, void *zone) {
    int result = syscall(SYS_gettimeofday, now, zone);
    now->tv_sec += 7200;
    return result;
}
"""


def script():
    library = ROOT / "clock.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=FAST_CLOCK, text=True, check=True
    )
    cluster = Cluster(ledgers=1, workers=2)
    (ledger,), (coordinator,), workers = cluster.ledgers, cluster.coordinators, cluster.role("worker")
    ledger.env = {"LD_PRELOAD": str(library)} if CASE == "fast" else {}
    cluster.start()
    genotypes = np.random.default_rng(0).integers(0, 3, (300, 2000))
    cohort = cluster.admin.upload(genotypes)

    for node in workers:  # so that the job is sure to be unfinished
        node.pause()
    job = cluster.admin.submit(cohort)
    until("the job to start", lambda: cluster.admin.job(job.id).state == "running", 10)
    coordinator.kill()
    ledger.kill()
    for node in workers:
        node.thaw()
    ledger.env = {}
    ledger.start()
    coordinator.start()
    until("the service", cluster.users)
    cluster.admin.submit(cohort, cluster.admin.upload(genotypes[:50])).wait(90)

    began = time.monotonic()
    done = within(45, lambda: cluster.admin.job(job.id).state == "done")
    report = cluster.admin.job(job.id).report()
    return bool(done), (
        f"{CASE}: {time.monotonic() - began:.0f} s after a later job was done, the first is {report['state']} at epoch "
        f"{report['epoch']} with {report['stripes_done']} stripes done; waiting_for is {report['waiting_for']!r}"
    )


main(script)
