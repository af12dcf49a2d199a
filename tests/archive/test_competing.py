"""Answers of unknown size that the store can hold only one at a time."""

import numpy as np

from kinmul.protocol.models import Submission
from tests import matrices
from tests.cluster import running, wait_until


def test_they_all_end_with_every_entry_and_no_report_goes_back():
    """Each takes 22 MB. Whether one has to give its room back depends on the order of their commits."""
    a = matrices.cohort(5200, 2000, 1)
    product = matrices.product(a, a)
    minimum = int(np.quantile(product[:500], 0.4))
    with running(
        workers=3, settings={"policy.store_bytes": 34_000_000, "worker.tile_bytes": 20_000_000}
    ) as cluster:
        client = cluster.connect()
        asked = Submission(a=client.upload(a).id, reducer="above", minimum=minimum, reuse=False)
        stripes = {client.submit_request(asked): 0 for _ in range(3)}

        def ended():
            for job, before in stripes.items():
                report = job.report()
                stripes[job] = report["stripes_done"]
                assert stripes[job] >= before
                if report["state"] in ("done", "failed"):
                    return job
            return None

        while stripes:
            job = wait_until(ended, "a job to end")
            entries = job.result(120, archived=True).read()
            found = np.zeros_like(product)
            found[entries["row"], entries["column"]] = entries["value"]
            assert np.array_equal(found, np.where(product >= minimum, product, 0))
            job.delete()
            del stripes[job]
