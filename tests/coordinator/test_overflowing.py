"""A task on a sparse answer takes many tiles, in the hope that they are nearly empty."""

import numpy as np

from tests.cluster import running
from tests.matrices import cohort


def test_an_answer_that_turns_out_full_is_split_into_segments_that_fit_and_is_exact():
    settings = {"worker.memory_bytes": 200 << 20, "worker.cores": 1, "worker.tile_bytes": 2 << 20}
    a, b = cohort(4000, 64, 1), cohort(4000, 64, 2)
    table = a.astype(np.float32) @ b.astype(np.float32).T
    threshold = float(np.quantile(table[:200], 0.7))
    with running(workers=2, settings=settings) as cluster:
        client = cluster.connect()
        job = client.above(client.upload(a), client.upload(b), threshold=threshold)
        found = job.result(timeout=250).read()
        assert "split" in {span.outcome for span in job.timeline()}, job.report()["plan"]
    rows, columns = np.nonzero(table > threshold)
    assert np.array_equal(found["row"], rows) and np.array_equal(found["column"], columns)
    assert np.array_equal(found["value"], table[rows, columns])
