"""The storm's other half, played by tests/blackbox: partitions, full and hung disks, and SIGTERM."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests import quick

RUN = Path(__file__).parents[1] / "blackbox" / "run.py"
MARKS = [
    pytest.mark.timeout(1500),
    pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and disk images need root"),
]


def hold_to_the_promises(config: pytest.Config, roles: set[str], lasting: list[str], *flags: str) -> None:
    """Each of the `lasting` faults stays until new jobs of every kind have ended."""
    if config.option.quick:
        pytest.skip(quick.REASON)
    folder = Path(tempfile.mkdtemp(prefix="h"))  # pytest's own is too long for sockets
    first, *others = (f"one_node_away/{each}" for each in lasting)
    episodes = ",".join([first, "half_alive", *others])
    words = ["--seed=1", "--workers=6", "--seconds=0", "--no-trials", f"--episodes={episodes}", *flags]
    with subprocess.Popen([sys.executable, RUN, *words, "--out", folder]) as run:
        try:
            assert run.wait() == 0, f"the record and the logs are in {folder}"
        finally:
            run.terminate()  # which frees a disk that hangs
    lines = [*map(json.loads, (folder / "record.jsonl").read_text().splitlines())]
    assert {f"{line['role']}/{line['how']}" for line in lines if line["op"] == "fault"} >= {*lasting}
    struck = {(line["role"], re.sub(":.*", ":", line["how"])) for line in lines if line["op"] == "fault"}
    assert struck >= {(role, how) for role in roles for how in ("cut", "cut:", "stop", "full", "hang")}
    shutil.rmtree(folder)
