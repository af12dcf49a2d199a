"""Two cohorts whose job is long enough to strike in the middle.

They are made when first asked for, since every test process imports every test.
"""

import contextlib
from collections.abc import Iterator
from functools import cache

import numpy as np

import kinmul
from tests import matrices
from tests.cluster import Cluster, running


@cache
def cohorts() -> tuple[np.ndarray, np.ndarray]:
    return matrices.cohort(2500, 20_000, 1), matrices.cohort(3100, 20_000, 2)


@cache
def exact() -> np.ndarray:
    return matrices.product(*cohorts())


@contextlib.contextmanager
def uploaded(**nodes: int) -> Iterator[tuple[Cluster, kinmul.Client, kinmul.Cohort, kinmul.Cohort]]:
    """A cluster that has both. It has so little memory that a job has many stripes, however fast it is."""
    exact()  # now, and not in the middle of a fault
    with running(**nodes, settings={"worker.memory_bytes": 96 << 20, "worker.cores": 1}) as cluster:
        client = cluster.connect()
        yield cluster, client, *map(client.upload, cohorts())
