"""Deleted genotypes leave every disk in the end, also those of nodes that were away."""

import asyncio
import os
import signal
from pathlib import Path

import numpy as np
import pytest

from kinmul.data import chunks
from kinmul.data.cohorts.sources import open_source
from kinmul.store.client import Store
from tests import matrices
from tests.cluster import command_line, running, signal_all, wait_until
from tests.store.rig import written


def copies(nodes, genotypes):
    """How often the start of these genotypes, packed or compressed, stands in the nodes' files."""
    packed, count = open_source(genotypes).packed(0, len(genotypes)).tobytes(), 0
    compressed = chunks.compress(packed, genotypes.shape[1]), chunks.compress(packed)  # workers write both
    forms = {bytes(form[:1000]) for form in (packed, *compressed)}
    # Unlike `rglob`, `os.walk` passes over a folder that a starting node removes meanwhile.
    for path in (Path(at, name) for node in nodes for at, _, names in os.walk(node.dir) for name in names):
        count += sum(data.count(form) for _, data in written(path) for form in forms) if path.is_file() else 0
    return count


def delete_and_kill_halfway(cluster, cohort, store):
    """The names are gone, and this node's OSD never hears that the bytes can go."""

    async def names():
        return await Store(cluster.config).keys("cohorts/")

    signal_all([each for each in store.processes() if "ceph-osd" in command_line(each)], signal.SIGSTOP)
    cohort.delete()
    wait_until(lambda: not any(cohort.id in key for key in asyncio.run(names())), "the names to go")
    store.kill()


@pytest.mark.parametrize(("killed", "limit_s"), [("between deletions", 120), ("in a deletion", 40)])
def test_a_deleted_cohort_leaves_the_workers_and_a_store_node_that_was_away(killed, limit_s):
    deleted, kept = matrices.cohort(20, 4000, 1), matrices.cohort(4000, 4000, 2)
    settings = {"policy.erase_within_s": 10, "store.repair_after_s": 10}
    with running(workers=2, replicated=True, settings=settings) as cluster:
        client, stores = cluster.connect(), cluster.role("store")
        other, cohort = client.upload(kept), client.upload(deleted)
        if killed == "between deletions":
            wait_until(lambda: copies(stores, deleted) == 3, "the staged copy to be erased")
        job = client.submit(cohort, other)
        job.wait(100)
        assert copies(cluster.workers, deleted)
        away = next(node for node in stores if copies([node], deleted))
        if killed == "between deletions":
            away.kill()
            cohort.delete()
        else:
            delete_and_kill_halfway(cluster, cohort, away)
        present = [node for node in cluster.nodes if node is not away]
        wait_until(lambda: not copies(present, deleted), "the nodes that are there to erase it")
        away.restart()
        wait_until(lambda: not copies([away], deleted), "the node that was away to erase it", limit_s)
        wait_until(lambda: not copies(cluster.nodes, deleted), "the copies that its return made to go")
        assert np.array_equal(job.result()[:], matrices.product(deleted, kept))
        assert np.array_equal(client.submit(other).result(100)[:9], matrices.product(kept[:9], kept))
