"""When another program fills the single store's disk at one stroke, deleting cohorts never makes room again.

Expected (docs/store.md, docs/archive.md): deleted objects give their space back within a minute, "nearly all of it when
the store is full", also if "another program" takes the rest of the disk. The refusal itself says to delete something.

What happens: the ballast is made only while the disk passes through a narrow band of free space. One large `fallocate`
skips that band. With no room to compact in, the store stays closed however much is deleted, and deleted genotypes stay.

Control (the argument `control`): the disk is filled in two steps, a few seconds apart. The same deletion then opens the store again.
Exits 1 if the store stays closed, 0 if it opens, and 2 if the set-up fails. It needs root.
"""

import os
import shutil
import sys
import time

import numpy as np
from ledger_rig import Cluster, main, within

import kinmul

MIB = 1 << 20
WAIT_S = 65
GENOTYPES = np.random.default_rng(1).integers(0, 3, (4096, 32768), dtype=np.int8)


def takes_an_upload(client):
    try:
        return bool(client.upload(GENOTYPES[:10, :100]))
    except kinmul.Refused:
        return False


def held_mib(store):
    return sum(path.stat().st_size for path in (store.dir / "data" / "volumes").glob("*.dat")) // MIB


def wait_for_rest(store):
    """A compaction of the staged chunks that is under way when the disk fills would free some room by itself."""
    seen, since = None, time.monotonic()
    while time.monotonic() < since + 15:
        if (now := shutil.disk_usage(store.disk).free // MIB) != seen:
            seen, since = now, time.monotonic()
        time.sleep(0.2)


def fill_and_delete(client, store, *, in_two_steps):
    """How long the store takes to open again, or None."""
    cohorts = [client.upload(np.roll(GENOTYPES, shift, axis=1)) for shift in range(9)]
    wait_for_rest(store)
    if in_two_steps:
        with open(store.disk / "ballast", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(store.disk).free - 250 * MIB)
        time.sleep(3)
    store.fill()
    time.sleep(13)  # the node gives its ballast up after 10 s
    assert not takes_an_upload(client), "the store did not close"
    began = time.monotonic()
    for cohort in cohorts:
        cohort.delete()
    return within(WAIT_S, lambda: takes_an_upload(client) and time.monotonic() - began)


def script():
    cluster = Cluster(ledgers=1, workers=2)
    [store] = cluster.role("store")
    store.mount(1536)
    cluster.start()
    client = cluster.connect(timeout=15)
    took = fill_and_delete(client, store, in_two_steps="control" in sys.argv)
    after = (
        f"after {took:.0f} s"
        if took
        else f"not within {WAIT_S} s, with {held_mib(store)} MiB of deleted genotypes in its volumes"
    )
    return bool(took), f"the store opened {after}"


main(script)
