from pathlib import Path

import numpy as np
import pytest

import kinmul
from tests import matrices, needs
from tests.cluster import running


@pytest.mark.skipif(not any(Path("/usr/lib/postgresql").glob("*/bin")), reason=needs.packages("postgresql"))
def test_the_api_and_the_store_are_trusted_through_kinmul_ca_and_not_without(monkeypatch):
    calls = matrices.cohort(30, 20, seed=1)
    with running(workers=2, tls=True) as cluster:
        for name, value in cluster.env.items():
            monkeypatch.setenv(name, value)
        assert cluster.url.startswith("https://")
        assert np.array_equal(kinmul.multiply(calls), matrices.product(calls, calls))
        monkeypatch.delenv("KINMUL_CA")
        with pytest.raises(kinmul.Refused, match="KINMUL_CA"):
            kinmul.connect().jobs()
