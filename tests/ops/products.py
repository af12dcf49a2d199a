import numpy as np

from tests.cluster import Cluster


def multiplies(cluster: Cluster, **options: object) -> bool:
    """Whether two cohorts that the cluster has never seen give their exact product."""
    a, b = np.random.default_rng().integers(0, 3, (2, 90, 700), dtype=np.int8)
    client = cluster.connect()
    table = client.submit(client.upload(a), client.upload(b), **options).result(timeout=120)
    return np.array_equal(table[:], a.astype(np.int64) @ b.T.astype(np.int64))
