import random

import numpy as np

from tests import matrices
from tests.cluster import Cluster


def multiplies(cluster: Cluster, **options: object) -> bool:
    """Whether two cohorts that the cluster has never seen give their exact product."""
    a, b = (matrices.cohort(90, 700, random.getrandbits(48)) for _ in "ab")
    client = cluster.connect()
    table = client.submit(client.upload(a), client.upload(b), **options).result(timeout=120)
    return np.array_equal(table[:], a.astype(np.int64) @ b.T.astype(np.int64))
