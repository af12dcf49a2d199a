"""A wait that runs out says what it saw, and whether the machine stood still."""

import re
from pathlib import Path

import pytest

from tests import inner
from tests.waiting import wait_until

STANDSTILL = """
import subprocess
from tests.waiting import wait_until

def test_stands_still():
    pause = "kill -STOP $PPID; sleep 4; kill -CONT $PPID"
    wait_until(lambda: subprocess.call(pause, shell=True), "nothing", 0)
"""


def states() -> dict[str, str]:
    return {"worker-000": "down"}


def test_it_shows_what_a_false_condition_was_made_of() -> None:
    with pytest.raises(TimeoutError, match="for it to be live, and last saw False") as late:
        wait_until(lambda: all(states()[name] == "live" for name in ["worker-000"]), "it to be live", 0)
    assert "states gave {'worker-000': 'down'}" in str(late.value)


def test_the_look_after_the_deadline_does_not_count() -> None:
    with pytest.raises(TimeoutError):
        wait_until([True, False].pop, "nothing", 0)


def test_it_shows_the_last_error_that_it_put_up_with_and_raises_any_other() -> None:
    with pytest.raises(TimeoutError, match=r"last saw KeyError\('absent'\)"):
        wait_until(lambda: states()["absent"], "a state", 0, despite=(KeyError,))
    with pytest.raises(KeyError):
        wait_until(lambda: states()["absent"], "a state", 0, despite=(OSError,))


def test_the_wait_and_the_report_both_name_a_standstill(tmp_path: Path) -> None:
    report = inner.run(tmp_path, STANDSTILL).stdout
    assert re.search(r"last saw 0\nThe machine stood still for \d+ s", report), report
    assert re.search(r"KINMUL_SEED=\w+\. The machine stood still for \d+ s", report), report
