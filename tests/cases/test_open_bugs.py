"""Each bug that is still open, shown on a real cluster. journal/bugs/ describes them.

open.txt names a script for each. A script exits with 1 if its bug shows, 0 if it does not, and 2 if its own
set-up failed. Some depend on chance, so none has to fail. When a bug is fixed, a test that must pass takes the
place of its script.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

HERE = Path(__file__).parent
CASES = [line.split() for line in (HERE / "open.txt").read_text().splitlines()]
LONGEST_S = 330
# No process, firewall rule or mount outlives these namespaces.
PRIVATE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]


@pytest.mark.open_bug
@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and disk images need root")
@pytest.mark.xfail(strict=False, reason="the bug is open")
@pytest.mark.parametrize("case", CASES, ids=[f"{bug}-{Path(script).stem}" for bug, script, *_ in CASES])
def test_the_bug_does_not_show(case: list[str]) -> None:
    _, script, *words = case
    inside = ["sh", "-c", f'ip link set lo up && timeout --kill-after=5 {LONGEST_S} "$@"; exit $?', "sh"]
    with tempfile.TemporaryDirectory(prefix="", ignore_cleanup_errors=True) as scratch:
        Path(scratch).chmod(0o755)  # under root, PostgreSQL runs as another user
        with (log := Path(scratch, "case.log")).open("w") as output:
            status = subprocess.call(
                [*PRIVATE, *inside, sys.executable, "-u", HERE / script, *words],
                env={**os.environ, "TMPDIR": scratch, "no_proxy": "*"},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )
        print(said := log.read_text(errors="replace").strip())
    if status:
        last = said.rpartition("\n")[2][:300]
        pytest.xfail(last if status == 1 else f"NOT SHOWN, since the script ended with {status}: {last}")


def test_the_readme_and_the_journal_know_every_open_bug() -> None:
    root = HERE.parents[1]
    known = (root / "README.md").read_text().partition("## Known issues")[2]
    for bug, script, *_ in CASES:
        [entry] = root.glob(f"journal/bugs/{bug}-*.md")
        assert "Status: open" in entry.read_text()
        assert entry.name in known
        assert (HERE / script).exists()
