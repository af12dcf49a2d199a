"""No single bug in the kernel, the encoder or the decoder gives a wrong table.

Each bug goes into a copy of the whole package, so the product, the workers' check and `kinmul verify` all run
with it, as they would after a bad release. The start-up tests, which would find many of them, do not run.
"""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from kinmul.arithmetic import kernel
from tests.check.jobs import JOBS
from tests.check.mutants import MISCOUNT, MUTANTS, Mutant

ROOT = Path(__file__).parents[2]


def run(job: str, folder: Path, mutant: Mutant | None = None) -> dict:
    if mutant and mutant.needs_compiled_kernel and (kernel.name() == "numpy" or not shutil.which("cc")):
        pytest.skip("it needs x86, and `apt-get install gcc` before `make install`")
    env = {**os.environ, "OPENBLAS_NUM_THREADS": "1", **(mutant.install(folder) if mutant else {})}
    command = [sys.executable, "-m", "tests.check.jobs", job, folder / "worker"]
    done = subprocess.run(command, cwd=ROOT, env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


@pytest.mark.parametrize("job", JOBS)
def test_without_a_bug_every_tile_is_right_and_passes(job, tmp_path):
    report = run(job, tmp_path)
    assert report["tiles"] == [{"right": True, "check": "done", "audit": None}] * 4
    assert report["verifies"] == (JOBS[job].reducer == "table")


@pytest.mark.parametrize("name", MUTANTS)
def test_a_bug_spoils_tiles_and_none_of_them_passes(name, tmp_path):
    report = run(MUTANTS[name].job, tmp_path, MUTANTS[name])
    tiles = report["tiles"]
    assert not all(tile["right"] for tile in tiles), "this bug is harmless here, and so shows nothing"
    assert not any(tile["check"] == "done" and not tile["right"] for tile in tiles), "a wrong tile passed"
    assert {tile["audit"] for tile in tiles} - {None} == {"error"}, "a worker was blamed for everybody's bug"
    assert not report["verifies"], "a wrong table was verified"


def test_a_bug_in_counting_genotypes_gives_no_kinship(tmp_path):
    assert "count genotypes differently" in run(MISCOUNT.job, tmp_path, MISCOUNT)["refused"]
