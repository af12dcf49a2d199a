"""A worker learns how much memory its host really has."""

import subprocess
import sys
import time

import pytest
from msgspec.structs import replace

from kinmul.config import GIB, MIB
from kinmul.worker.resources import ceiling
from kinmul.worker.resources.ceiling import FIRST_DECLINE_S, LEAST_BYTES, Life

FRESH = Life("start", 2 * GIB, noted_at=1000)


def after(*grown_mib, **last):
    """The life that follows processes which ended at these sizes."""
    life = FRESH
    for each in grown_mib:
        life = FRESH.after(replace(life, grown_bytes=each * MIB, **last))
    return life


def test_two_ends_at_one_size_leave_less_than_that():
    assert LEAST_BYTES < after(500, 480).memory_bytes < 480 * MIB
    assert not after(500, 480).declines_s


@pytest.mark.parametrize(
    "life",
    [
        after(500),
        after(200, 900),
        after(*[30] * 20),
        after(500, 500, noted_at=0),
        after(500, 500, start="earlier"),
    ],
    ids=["once", "unlike sizes", "idle", "long after it grew", "with its node"],
)
def test_other_kills_teach_nothing(life):
    assert (life.memory_bytes, life.declines_s) == (2 * GIB, 0)


def test_tasks_that_still_end_it_are_declined_for_ever_longer_but_not_for_ever():
    times = [after(*[200] * kills).declines_s for kills in range(2, 30)]
    assert times[:3] == [0, FIRST_DECLINE_S, 2 * FIRST_DECLINE_S] and times[-1] == times[-2]
    assert after(*[200] * 30).memory_bytes == LEAST_BYTES


SHORT_PROCESS = """
import resource, sys, psutil, pathlib
from kinmul.worker.resources import ceiling
print(ceiling.begin(pathlib.Path(sys.argv[1]), "start", 2 << 30) >> 20, flush=True)
resource.setrlimit(resource.RLIMIT_DATA, (psutil.Process().memory_info().data + (150 << 20), -1))
for task_mib in 10, 400:
    with ceiling.using("worker-7", task_mib << 20):
        held = [b"x" * (10 << 20) for _ in range(task_mib // 10)]
    print("done", flush=True)
"""


def test_a_process_whose_allocations_fail_shrinks_and_then_declines_only_the_large_task(tmp_path):
    argv = [sys.executable, "-c", SHORT_PROCESS, tmp_path]
    runs = [subprocess.run(argv, capture_output=True, text=True) for _ in range(3)]
    (first, second, third), done = zip(*(run.stdout.split() for run in runs), strict=True)
    assert int(first) == 2048 and 150 > int(second) > int(third) and done == ("done",) * 3
    assert ["worker-7 has no room for a task of 400 MiB" in run.stderr for run in runs] == [
        False,
        False,
        True,
    ]


def test_an_old_process_teaches_by_when_it_last_grew(tmp_path, monkeypatch):
    notes = ceiling._Notes(tmp_path / "memory.json", FRESH)
    monkeypatch.setattr(ceiling, "_peak_bytes", lambda: notes._first_bytes + 500 * MIB)
    assert notes.note(has_run_out=True)
    assert replace(FRESH, noted_at=time.time()).after(notes.life).memory_bytes < 500 * MIB
