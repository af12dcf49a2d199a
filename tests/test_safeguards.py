"""The checks can fail. Each safeguard is taken out of a copy of the source, and a named test must go red."""

import os
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
SIMULATOR = "scheduling/test_simulated.py::test_every_promise_holds_through_two_thousand_schedules"


@dataclass(frozen=True)
class Sabotage:
    file: str
    text: str
    instead: str
    test: str
    reason: str  # a pattern for the error, so that a test which fails to start does not count


SAFEGUARDS = {
    "epoch filter on replies": Sabotage(
        "scheduling/replies.py",
        "if got == wanted:",
        "if msgspec.structs.replace(got, epoch=wanted.epoch) == wanted:",
        SIMULATOR,
        "promise 4: a decode took a reply spoiled by stale-epoch",
    ),
    "duplicate-point filter": Sabotage(
        "scheduling/replies.py",
        "if len(answer) > 1 or wanted.point in self.by_point:",
        "if False:",
        SIMULATOR,
        "promise 4: a decode took a reply spoiled by duplicate",
    ),
    "Freivalds' test": Sabotage(
        "coding/check.py",
        "return observed(entries, left.weights, right.weights) == expected(left, right)",
        "return True",
        "worker/test_drills.py::test_the_culprit_is_quarantined_and_the_table_is_exact[miscompute]",
        r"array\(.* == array\(",
    ),
    "commit before accept": Sabotage(
        "ledger/jobs.py",
        "self._records(_ACCEPT, values)",
        "self._records('BEGIN;' + _ACCEPT, values)",
        "coordinator/test_accepting.py",
        "you have no job",
    ),
    "fencing": Sabotage(
        "ledger/ownership.py",
        '"id = %(id)s AND epoch = %(epoch)s AND active"',
        '"id = %(id)s AND active"',
        "ledger/test_ownership.py::test_a_takeover_resumes_from_what_was_committed_and_fences_the_old_owner",
        r"assert JobRecord\(.* == JobRecord\(",
    ),
    "reader's hash check": Sabotage(
        "client/transfer.py",
        "return chunks.digest(data) == digest",
        "return True",
        "client/test_tables.py::test_a_spoilt_chunk_is_an_error_and_is_recomputed[wrong]",
        "DID NOT RAISE .*Corrupt",
    ),
}

# One for each of the simulator's other checks.
SCHEDULING = {
    "epoch filter on reports": (
        "job.py",
        " and outcome.epoch == self.epoch",
        "",
        "promise 4: another epoch",
    ),
    "the verdict": (
        "chunks.py",
        "self._turn(chunk, made, now, doubter=seat)",
        "self._accept(chunk, made, now)",
        r"promise 2: ('wrong \d+' went into the table|no other machine)",
    ),
    "a second worker checks": (
        "chunks.py",
        "return seat is not made.decoder and (",
        "return (",
        "promise 2: no other machine checked",
    ),
    "a second machine checks": (
        "chunks.py",
        "seat.machine != made.decoder.machine or",
        "True or",
        "promise 2: no other machine checked",
    ),
    "outages do not fail a job": (
        "job.py",
        'if outcome.status == "error":',
        "if True:",
        "promise 1: the job failed",
    ),
    "done only when whole": (
        "job.py",
        "return not self._chunks.todo",
        "return len(self._chunks.todo) < 2",
        "promise 1: the job is done with chunks missing",
    ),
    "lost replies are made again": (
        "chunks.py",
        "self._stripes.lose_reply(",
        "(lambda *_: None)(",
        "promise 3: the job never ended",
    ),
    "decoding waits for pq replies": (
        "stripes.py",
        "len(self.open[index].replies) >= self._needed",
        "len(self.open[index].replies) >= 1",
        "promise 4: a decode was ordered from",
    ),
    "waiting is explained": (
        "job.py",
        "if self.finished:",
        "if True:",
        "promise 5",
    ),
    "a takeover resumes": (
        "job.py",
        " if c not in done",
        "",
        "promise 6: a committed chunk was made again",
    ),
    "silence is no offence": (
        "chunks.py",
        'if fault.kind == "spoiled":',
        "if True:",
        r"promise 6: w\d+ is sound",
    ),
    "bounded queues": (
        "chunks.py",
        " and len(seat.chores) < 2 * seat.slots + 1",
        "",
        r"promise 6: w\d+ has \d+ tasks",
    ),
}
SAFEGUARDS |= {
    name: Sabotage(f"scheduling/{file}", text, instead, SIMULATOR, reason)
    for name, (file, text, instead, reason) in SCHEDULING.items()
}


@pytest.mark.parametrize("safeguard", SAFEGUARDS)
def test_without_it_a_test_goes_red(safeguard: str, tmp_path: Path) -> None:
    sabotage = SAFEGUARDS[safeguard]
    source = shutil.copytree(ROOT / "src" / "kinmul", tmp_path / "kinmul")
    code = (source / sabotage.file).read_text()
    assert code.count(sabotage.text) == 1, f"{sabotage.file} has changed: say here where the safeguard is now"
    (source / sabotage.file).write_text(code.replace(sabotage.text, sabotage.instead))
    options = "-p", "no:cacheprovider", "--tb=short", f"--basetemp={tmp_path / 'tmp'}"
    run = subprocess.run(
        [sys.executable, "-m", "pytest", *options, f"tests/{sabotage.test}"],
        cwd=ROOT,
        env={**os.environ, "PYTHONPATH": str(tmp_path)},
        capture_output=True,
        text=True,
    )
    assert run.returncode == pytest.ExitCode.TESTS_FAILED, run.stdout + run.stderr
    assert re.search(f"^E .*{sabotage.reason}", run.stdout, re.MULTILINE), run.stdout
