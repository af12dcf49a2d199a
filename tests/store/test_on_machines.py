"""The replicated store with TLS, real partitions and real power cuts, on one machine."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests import logs, needs


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces and disk images need root")
@pytest.mark.timeout(900)
def test_nothing_is_lost_to_partitions_a_power_cut_and_an_emptied_node_under_traffic() -> None:
    needs.ceph()
    with tempfile.TemporaryDirectory(prefix="kinmul-test-") as scratch, logs.watched(Path(scratch)):
        Path(scratch).chmod(0o755)  # under root, PostgreSQL runs as another user
        argv = ["unshare", "--net", sys.executable, "-m", "tests.store.on_machines", scratch]
        run = subprocess.run(argv, capture_output=True, text=True, env={**os.environ, "no_proxy": "*"})
    assert run.returncode == 0, run.stderr
    print(run.stdout)
    assert json.loads(run.stdout)["tables"] >= 10
