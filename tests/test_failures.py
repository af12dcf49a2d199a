"""A failure's report starts with its error, and has the seeds."""

import os
import re
import subprocess
import sys
from pathlib import Path

from tests import inner

SUITE = """
import pytest

@pytest.fixture
def broken():
    raise OSError("no disk")

def test_setup(broken):
    pass

def test_assertion():
    assert 1 + 1 == 3

def test_group():
    raise ExceptionGroup("tasks", [TimeoutError("too late")])
"""


def test_the_error_comes_before_the_traceback(tmp_path: Path) -> None:
    (suite := tmp_path / "test_suite.py").write_text(SUITE)
    env = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
    argv = [sys.executable, "-m", "pytest", "-p", "tests.failures", "-n", "1", str(suite)]
    report = subprocess.run(argv, env=env, cwd=tmp_path, capture_output=True, text=True).stdout
    assert dict(re.findall(r"(test_\w+) _+\n\[gw0\].*\n(.*)", report)) == {
        "test_setup": "OSError: no disk",
        "test_assertion": "AssertionError: assert (1 + 1) == 3",
        "test_group": "TimeoutError: too late",
    }, report
    assert "test_suite.py:12" in report


RANDOM = """
import random
from tests import matrices

def test_random():
    matrices.cohort(2, 3, random.getrandbits(48))
    assert False
"""


def test_the_seed_in_the_report_gives_the_same_cohorts_again(tmp_path: Path) -> None:
    def seeds(seed: str) -> tuple[str, str]:
        report = inner.run(tmp_path, RANDOM, KINMUL_SEED=seed).stdout
        return re.findall(r"(?s)KINMUL_SEED=(\w+).*a cohort of 2 x 3 from seed (\d+)", report)[0]

    first = seeds("")
    assert seeds(first[0]) == first
    assert seeds("other")[1] != first[1]
