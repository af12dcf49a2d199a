"""A command that has used the S3 library ends with its own status, whatever that library's threads do."""

import subprocess
import sys

import pytest

PROGRAM = """
import os
import obstore
from kinmul.cli.main import main

class LateThread:
    def __del__(self, abort=os.abort):
        abort()

late = LateThread()
main()
"""


@pytest.mark.parametrize(("word", "status", "said"), [("--version", 0, "+"), ("nothing", 2, "Usage")])
def test_it_never_reaches_the_interpreters_teardown(word, status, said):
    done = subprocess.run([sys.executable, "-c", PROGRAM, word], capture_output=True, text=True, timeout=100)
    assert done.returncode == status
    assert said in done.stdout + done.stderr
