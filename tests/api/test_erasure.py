"""Deleted genotypes leave every disk in the end, also those of nodes that were away."""

import contextlib

import numpy as np

from kinmul.genotypes.sources import open_source
from tests import matrices
from tests.cluster import running, wait_until


def copies(nodes, genotypes):
    """How often a row of these genotypes stands in the nodes' files."""
    row, count = open_source(genotypes).packed(0, 1).tobytes(), 0
    for path in (path for node in nodes for path in node.dir.rglob("*")):
        with contextlib.suppress(OSError):
            count += path.read_bytes().count(row) if path.is_file() else 0
    return count


def test_a_deleted_cohort_leaves_the_workers_and_a_store_node_that_was_away():
    deleted, kept = matrices.cohort(20, 4000, 1), matrices.cohort(4000, 4000, 2)
    with running(workers=2, replicated=True, settings={"policy.erase_within_s": 10}) as cluster:
        client, stores = cluster.connect(), cluster.role("store")
        other, cohort = client.upload(kept), client.upload(deleted)
        # Not in the second in which it erases the staged copy, which docs/store.md lists as not covered.
        wait_until(lambda: copies(stores, deleted) == 2, "the staged copy to be erased")
        job = client.submit(cohort, other)
        job.wait(100)
        assert copies(cluster.workers, deleted)
        away = next(node for node in stores if copies([node], deleted))
        away.kill()
        cohort.delete()
        present = [node for node in cluster.nodes if node is not away]
        wait_until(lambda: not copies(present, deleted), "the nodes that are there to erase it")
        away.restart()
        wait_until(lambda: not copies([away], deleted), "the node that was away to erase it")
        wait_until(lambda: not copies(cluster.nodes, deleted), "the copies that its return made to go")
        assert np.array_equal(job.result()[:], matrices.product(deleted, kept))
        assert np.array_equal(client.submit(other).result(100)[:9], matrices.product(kept[:9], kept))
