"""The only ledger, started on an old or a new disk, answers as if nothing had happened, and destroys newer data.

Usage: only_ledger_on_old_disk.py [old|new|control]

A copy of the ledger's folder is taken during an upload. Then the upload is confirmed, a job is done and archived,
and a token is revoked. The ledger is killed and started on

  old       the copy (the default)
  new       a new disk in place of /var/lib/kinmul, which also held the marker that says "this node held data"
  control   its own disk

The operator then notices, and puts the right disk back. `policy.abandon_uploads_s` is 20 s in place of a day.

Expected: the service refuses to answer from a ledger that is older than its store, and changes nothing.
Seen: it answers. The job is not-found, and on the old disk the revoked token works. There the collector also
takes the confirmed cohort for an abandoned upload, and deletes it from the store for good.
"""

import shutil
import sys
import time

import numpy as np
from ledger_rig import ROOT, Cluster, main, until, within

import kinmul

CASE = (sys.argv[1:] or ["old"])[0]
GENOTYPES = np.random.default_rng(0).integers(0, 3, (60, 500))


class Source:
    """Genotypes, which call `midway` when they are read for an upload that has begun."""

    shape, dtype = GENOTYPES.shape, GENOTYPES.dtype

    def __init__(self, midway):
        self._midway = midway

    def __getitem__(self, rows):
        self._midway()
        return GENOTYPES[rows]


def outcome(call):
    try:
        call()
    except kinmul.Refused as error:
        return error.reason
    except (kinmul.KinmulError, TimeoutError) as error:
        return f"{type(error).__name__} ({str(error)[:150]})"
    return "works"


def restart(cluster, change_disk):
    """The service machine is rebooted. The workers start afresh too, without their caches."""
    nodes = [*cluster.ledgers, *cluster.coordinators, *cluster.role("worker")]
    for node in nodes:
        node.kill()
    for node in cluster.role("worker"):
        node.empty()
    change_disk()
    for node in nodes:
        node.start()
    return within(40, cluster.users)


def script():
    cluster = Cluster(ledgers=1, workers=2, settings=["policy.abandon_uploads_s=20"]).start()
    (ledger,) = cluster.ledgers
    ada, leaver = (cluster.connect(cluster.admin.add_user(name)) for name in ("ada", "leaver"))

    def copy_the_disk():
        time.sleep(1)  # the upload is opened while the first rows are read
        shutil.rmtree(ROOT / f"{ledger.name}.old", ignore_errors=True)
        ledger.snapshot()

    cohort = ada.upload(Source(copy_the_disk))
    job = ada.submit(cohort)
    job.wait(60, archived=True)
    cluster.admin.revoke_user("leaver")

    def wrong_disk():
        shutil.copytree(ledger.disk, ROOT / "right")
        if CASE == "old":
            ledger.roll_back()
        if CASE == "new":
            shutil.rmtree(ledger.disk)

    def right_disk():
        shutil.rmtree(ledger.disk, ignore_errors=True)
        shutil.move(ROOT / "right", ledger.disk)

    right, seen = CASE != "control", "it does not answer"
    if restart(cluster, wrong_disk):
        found, revoked = outcome(lambda: ada.job(job.id)), outcome(leaver.me)
        right = found == "works" and revoked == "unauthorized"
        seen = f"it answers; the accepted job: {found}; the revoked token: {revoked}"
        time.sleep(25)
        seen += f"; doctor finds {[line for line in cluster.doctor().splitlines() if line.startswith('BAD')]}"
    restart(cluster, right_disk)
    until("the service", cluster.users)

    def multiply():
        table = ada.submit(cohort.id, reuse=False).result(60)
        assert np.array_equal(table[:], GENOTYPES @ GENOTYPES.T)

    after = outcome(multiply)
    return (
        right and after == "works",
        f"{CASE}: {seen}; with the right disk back, a job on the cohort: {after}",
    )


main(script)
