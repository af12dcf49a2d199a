import numpy as np
import pytest

import kinmul
from tests import matrices
from tests.cluster import running

SMALL = matrices.cohort(30, 20, seed=1)


class Endless:
    """2 GB once packed. Random, since the store compresses what it can."""

    shape = (400_000, 20_000)
    _rows = matrices.cohort(4096, 20_000, seed=2)

    def __getitem__(self, rows):
        return self._rows[: rows.stop - rows.start]


def test_a_full_store_refuses_uploads_and_still_serves_tables():
    with running(workers=2, settings={"store.capacity_bytes": 50_000_000}) as cluster:
        client = cluster.connect()
        table = kinmul.multiply(SMALL, client=client)
        with pytest.raises(kinmul.Refused, match="the store is full") as refusal:
            client.upload(Endless())
        assert refusal.value.reason == "no-room"
        assert len(client.cohorts()) == 1
        assert np.array_equal(table, matrices.product(SMALL, SMALL))
