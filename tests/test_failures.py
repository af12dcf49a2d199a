"""A failure's report starts with its error."""

import os
import re
import subprocess
import sys
from pathlib import Path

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
