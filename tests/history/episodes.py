"""Plays episodes of tests/blackbox under its load, and has its checker judge the record."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests import quick

RUN = Path(__file__).parents[1] / "blackbox" / "run.py"
MARKS = [
    pytest.mark.timeout(1500),
    pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and disk images need root"),
]


@contextmanager
def played(config: pytest.Config, episodes: Sequence[str], *flags: str) -> Iterator[list[dict]]:
    """Gives the record, which has kept every promise. It stays on disk if anything fails."""
    if config.option.quick:
        pytest.skip(quick.REASON)
    folder = Path(tempfile.mkdtemp(prefix="h"))  # pytest's own is too long for sockets
    words = ["--seed=1", "--workers=6", "--seconds=0", "--no-trials", f"--episodes={','.join(episodes)}"]
    with subprocess.Popen([sys.executable, RUN, *words, *flags, "--out", folder]) as run:
        try:
            assert run.wait() == 0, f"the record and the logs are in {folder}"
        finally:
            run.terminate()  # which frees a disk that hangs
    yield [*map(json.loads, (folder / "record.jsonl").read_text().splitlines())]
    shutil.rmtree(folder)
