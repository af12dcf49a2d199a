"""N243: what is meant for a closed stderr goes nowhere else."""

import json
import subprocess
import sys

from tests.client.support import KINMUL

WRITES_A_RESULT = """
import atexit, os, sys
from kinmul.cli.main import main
def write(path=sys.argv.pop()):
    with open(path, "w") as result:
        os.write(2, b"a library's warning")
        result.write("data")
atexit.register(write)
main()
"""


def without_stderr(*command):
    return subprocess.run(["sh", "-c", '"$@" 2>&-', "sh", *command], stdout=subprocess.PIPE, check=False)


def test_remarks_do_not_end_up_among_the_data(tmp_path):
    done = without_stderr(*KINMUL, "verify", tmp_path / "absent.npy", tmp_path / "absent.bed", "--json")
    assert (done.returncode, json.loads(done.stdout)["error"]) == (1, "Refused")


def test_a_file_does_not_take_the_place_of_stderr(tmp_path):
    without_stderr(sys.executable, "-c", WRITES_A_RESULT, "--version", tmp_path / "result")
    assert (tmp_path / "result").read_text() == "data"
