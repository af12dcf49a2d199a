"""A failed test keeps the logs of every node that it used, and nothing else."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests import inner

SUITE = """
import contextlib, pathlib, tempfile
import pytest
from tests import logs

@contextlib.contextmanager
def rig(name):
    with tempfile.TemporaryDirectory(prefix=name) as root, logs.watched(pathlib.Path(root)):
        for file in (f"node/logs/{name}.log", "node/data/000001.log", "node/volume.dat"):
            pathlib.Path(root, file).parent.mkdir(parents=True, exist_ok=True)
            pathlib.Path(root, file).write_text(name)
        yield

@pytest.fixture(scope="module")
def shared():
    with rig("shared"):
        yield

def test_passes(shared):
    with rig("unrelated"):
        pass

def test_fails(shared):
    with rig("own"):
        assert False

def test_passes_last(shared):
    pass
"""


def test_only_the_failed_test_keeps_logs_and_its_report_names_them(tmp_path: Path) -> None:
    (suite := tmp_path / "test_suite.py").write_text(SUITE)
    (temporary := tmp_path / "tmp").mkdir()
    env = os.environ | {"TMPDIR": str(temporary), "PYTHONPATH": str(Path(__file__).parents[1])}
    argv = [sys.executable, "-m", "pytest", "-p", "tests.logs", "-n", "1", str(suite)]
    report = subprocess.run(argv, env=env, cwd=tmp_path, capture_output=True, text=True).stdout
    (kept,) = temporary.glob("kinmul-logs-*")
    assert re.search(f"logs are kept in.*\n{re.escape(str(kept))}\n", report), report
    assert sorted(file.name for file in kept.rglob("*") if file.is_file()) == [
        "failure.txt",
        "own.log",
        "shared.log",
    ]


FIXTURE = """
import os, pathlib, tempfile
import pytest
from tests import logs

def reach(phase):
    assert phase != os.environ["FAILING"]

def wipe(node, said):
    (node / "node.out").write_text(said)
    logs.save(node)
    (node / "node.out").unlink()

@pytest.fixture(scope="module")
def node():
    with tempfile.TemporaryDirectory() as root, logs.watched(pathlib.Path(root)):
        (node := pathlib.Path(root, "node")).mkdir()
        wipe(node, "first life")
        reach("setup")
        yield node
        reach("teardown")

def test_wipes(node):
    wipe(node, "second life")

def test_comes_later(node):
    reach("call")
"""


@pytest.mark.parametrize(("phase", "lives"), [("setup", 1), ("call", 2), ("teardown", 2)])
def test_a_failure_keeps_the_seed_and_what_earlier_wipes_deleted(
    tmp_path: Path, phase: str, lives: int
) -> None:
    report = inner.run(tmp_path, FIXTURE, FAILING=phase, KINMUL_SEED="7").stdout
    (kept,) = tmp_path.glob("kinmul-logs-*")
    assert str(kept) in report
    assert {path.read_text() for path in kept.rglob("node.out")} == set(["first life", "second life"][:lives])
    assert "KINMUL_SEED=7" in (kept / "failure.txt").read_text()
    assert not any(tmp_path.glob("kinmul-deleted-logs-*"))
