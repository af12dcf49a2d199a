import threading
from pathlib import Path

import numpy as np
import pytest

import kinmul
from kinmul.client.transport import native
from kinmul.client.transport.native import NativeTransport
from tests import matrices, needs
from tests.cluster import running

pytestmark = pytest.mark.skipif(
    not any(Path("/usr/lib/postgresql").glob("*/bin")), reason=needs.packages("postgresql")
)


@pytest.fixture(scope="module")
def cluster():
    with running(workers=2, coordinators=2, tls=True) as started:
        yield started


def test_the_api_and_the_store_are_trusted_through_kinmul_ca_and_not_without(cluster, monkeypatch):
    calls = matrices.cohort(30, 20, seed=1)
    for name, value in cluster.env.items():
        monkeypatch.setenv(name, value)
    assert cluster.url.startswith("https://")
    assert np.array_equal(kinmul.multiply(calls), matrices.product(calls, calls))
    monkeypatch.delenv("KINMUL_CA")
    with pytest.raises(kinmul.Refused, match="KINMUL_CA"):
        kinmul.connect().jobs()


@pytest.mark.parametrize("fault", ["freeze", "kill"])
def test_a_long_download_goes_on_if_a_gateway_fails_in_the_middle_of_an_answer(cluster, monkeypatch, fault):
    a, b = matrices.cohort(6000, 64, seed=1), matrices.cohort(5000, 64, seed=2)
    client, node = cluster.connect(), cluster.role("coordinator")[0]
    table = client.submit(client.upload(a), client.upload(b)).result(120)
    port, ask, once = cluster.config.gateways[0].gateway_port, NativeTransport._ask_natively, threading.Lock()

    def ask_and_strike(transport, request):
        response = ask(transport, request)
        if request.url.port == port and "/bundle/" in request.url.path and once.acquire(blocking=False):
            getattr(node, fault)()
        return response

    monkeypatch.setattr(native, "LONG_BYTES", 0)
    monkeypatch.setattr(NativeTransport, "_ask_natively", ask_and_strike)
    try:
        for _ in range(2):
            assert np.array_equal(table, matrices.product(a, b))
    finally:
        cluster.revive()
    assert once.locked()
