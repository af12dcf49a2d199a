"""The test that damages a shared cluster is the one that fails."""

import re
import tempfile
from pathlib import Path

import pytest

from tests import inner, quick

SUITE = """
import pytest
from tests.cluster import running

@pytest.fixture(scope="module")
def cluster():
    with running(workers=3) as started:
        yield started

def test_freezes(cluster):
    cluster.workers[0].actor().suspend()

def test_kills(cluster):
    cluster["store-0"].kill()

def test_drills(cluster):
    cluster.workers[1].restart({"KINMUL_DRILL": "miscompute"})

def test_restarts_what_cannot_start(cluster):
    cluster.workers[2].restart({"PYTHONHOME": "/nowhere"})

def test_tidies_up(cluster):
    cluster.workers[0].wipe()
    cluster.workers[0].restart()

def test_comes_last(cluster):
    assert list(cluster.states().values()) == ["live"] * 3
"""


def test_only_those_that_leave_damage_fail(tmp_path: Path, pytestconfig: pytest.Config) -> None:
    if pytestconfig.option.quick:
        pytest.skip(quick.REASON)
    with tempfile.TemporaryDirectory() as temporary:
        Path(temporary).chmod(0o711)  # PostgreSQL does not run as root
        report = inner.run(tmp_path, SUITE, TMPDIR=temporary).stdout
    assert dict(re.findall(r"teardown of (\w+) _+\n.* unhealthy: (.*)", report)) == {
        "test_freezes": "worker-000 is frozen",
        "test_kills": "store-0 is dead",
        "test_drills": "worker-001 is running the drill miscompute",
        "test_restarts_what_cannot_start": "worker-002 is dead",
    }, report
    assert "6 passed, 4 errors" in report and "could not be revived" not in report, report
