"""Runs a small suite under the project's pytest plugins, to test those."""

import os
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[1]


def run(folder: Path, suite: str, *command: str, **variables: str) -> subprocess.CompletedProcess[str]:
    """Its temporary files go to `folder`, unless TMPDIR is given. The command is `pytest` by default."""
    (folder / "test_suite.py").write_text(suite)
    words = ["-c", str(ROOT / "pyproject.toml"), "--rootdir", str(folder), "test_suite.py"]
    argv = [sys.executable, "-m", *(command or ["pytest"]), *words]
    env = os.environ | {"TMPDIR": str(folder), "PYTHONPATH": str(ROOT)} | variables
    return subprocess.run(argv, env=env, cwd=folder, capture_output=True, text=True)
