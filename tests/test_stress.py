from pathlib import Path

from tests import inner

SUITE = """
import os

def test_fails_in_all_runs_but_one():
    os.mkdir("taken")
"""


def test_it_counts_the_failed_runs_and_keeps_only_their_output(tmp_path: Path) -> None:
    done = inner.run(tmp_path, SUITE, "tests.stress", "--runs", "3", "--at-once", "2", "--")
    assert (done.returncode, done.stdout.splitlines()[-1]) == (1, "2 of 3 runs failed")
    kept = list(tmp_path.glob("kinmul-stress-*/*"))
    assert len(kept) == 2
    assert all(str(path) in done.stdout and "FileExistsError" in path.read_text() for path in kept)
