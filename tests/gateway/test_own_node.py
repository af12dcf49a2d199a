"""A further gateway, on a node of its own."""

import signal
import tempfile
from pathlib import Path

import numpy as np
import pytest

import kinmul
from kinmul.ops import configure
from tests import matrices
from tests.api.caller import Caller
from tests.archive.support import gateways_of
from tests.cluster import alive, local_configuration, running, signal_all, wait_until


@pytest.fixture(scope="module")
def cluster():
    """`kinmul up` keeps the nodes of a configuration that it finds."""
    folder = tempfile.mkdtemp(prefix="kinmul-test-")
    config = local_configuration(dict.fromkeys(("ledger", "store", "head", "coordinator", "gateway"), 1))
    configure.save_with_pool(config, Path(folder, "cluster.toml"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(tempfile, "mkdtemp", lambda **_: patch.undo() or folder)
        with running(workers=2) as started:
            yield started


def test_it_carries_uploads_and_results_also_after_one_of_its_processes_has_died(cluster):
    api, calls = Caller(cluster), matrices.cohort(9000, 12, 1)
    path = f"/uploads/{api.begin(calls)['id']}/urls"
    wait_until(lambda: len(api.ask("POST", path, chunks=[0])["urls"][0]) == 2, "both gateways")
    signal_all((before := gateways_of(*cluster.role("gateway")))[-1:], signal.SIGKILL)
    wait_until(lambda: not any(map(alive, before)), "its other processes to end")
    signal_all(beside := gateways_of(*cluster.role("coordinator")), signal.SIGSTOP)
    try:
        table = kinmul.multiply(calls, calls[:5], cluster.connect())
        assert np.array_equal(table, matrices.product(calls, calls[:5]))
    finally:
        signal_all(beside, signal.SIGCONT)
