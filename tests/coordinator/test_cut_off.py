"""Several faults at once, with real partitions: `benchmarks/cut_off.py` at a small size."""

import contextlib
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil
import pytest

from tests import logs

LIMIT_S = 400
pytestmark = pytest.mark.timeout(LIMIT_S + 60)


def output_of(argv: list[str]) -> str:
    """A program that overruns is ended with all its nodes. pytest's own timeout would leave those running."""
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as run:
        try:
            output, errors = run.communicate(timeout=LIMIT_S)
        except subprocess.TimeoutExpired as late:
            for process in [root := psutil.Process(run.pid), *root.children(recursive=True)]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            pytest.fail(
                f"it had not ended after {LIMIT_S} s\n{(late.stderr or b'').decode(errors='replace')}"
            )
        finally:
            run.kill()
    assert run.returncode == 0, errors
    return output


def has_namespaces() -> bool:
    trial = ["unshare", "--net", "ip", "link", "add", "type", "veth"]
    return bool(shutil.which("unshare")) and not subprocess.run(trial, capture_output=True).returncode


@pytest.mark.skipif(
    not has_namespaces(), reason="network namespaces need root and `apt-get install iproute2`"
)
def test_every_job_ends_while_a_coordinator_and_workers_stay_cut_off_and_a_store_node_stays_down():
    """The cut is never healed, so a job that waited for anything beyond it would not end."""
    sizes = "--near 3 --far 2 --users 2 --samples 3000 --markers 4000 --seconds 0"
    with tempfile.TemporaryDirectory(prefix="kinmul-test-") as scratch, logs.watched(Path(scratch)):
        Path(scratch).chmod(0o755)  # under root, PostgreSQL runs as another user
        argv = [sys.executable, "-m", "benchmarks.cut_off", *sizes.split(), "--scratch", scratch, "--keep"]
        output = output_of(argv)
    assert json.loads(output)["large_owner"] == "coordinator-0"


@pytest.mark.skipif(
    not (has_namespaces() and shutil.which("nft")),
    reason="a firewall needs root and `apt-get install iproute2 nftables`",
)
def test_jobs_end_while_a_machine_is_cut_off_from_its_peers_and_while_its_disk_hangs():
    output_of(["unshare", "--net", sys.executable, "-m", "tests.coordinator.half_alive"])
