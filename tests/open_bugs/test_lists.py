"""The journal's list and the expected failures agree on which bugs are open."""

import re
from pathlib import Path

from tests import inner

ROOT = Path(__file__).parents[2]
BUGS = {path.name: path.read_text() for path in ROOT.glob("journal/bugs/*-*.md")}
OPEN = {name for name, text in BUGS.items() if "\nStatus: open" in text}
SUITE = """
import pytest
from tests.open_bugs.marker import BugShows, open_bug

@open_bug(number="N0")
@pytest.mark.parametrize("error", [BugShows, AssertionError, None], ids=["shows", "broken", "gone"])
def test_it(error):
    if error:
        raise error
"""


def linked(text):
    return set(re.findall(r"[(/]([A-Z]\d+-[^/()]+\.md)\)", text))


def test_the_journal_lists_the_open_bugs_as_open():
    listed = (ROOT / "journal/bugs/README.md").read_text()
    assert linked(listed.partition("## Settled")[0]) == OPEN


def test_each_that_has_been_shown_has_an_expected_failure_and_the_readme_links_to_the_list():
    assert "(journal/bugs/README.md#open)" in (ROOT / "README.md").read_text()
    tests = "".join(path.read_text() for path in ROOT.glob("tests/**/test_*.py"))
    numbers = {name.partition("-")[0] for name in OPEN}
    shown = {number for number in numbers if not number.startswith("R")}
    assert shown <= set(re.findall(r'open_bug\("(\w+)"\)', tests)) <= numbers


def test_an_expected_failure_fails_if_its_set_up_is_broken_or_its_bug_has_gone(tmp_path):
    report = inner.run(tmp_path, SUITE, KINMUL_CI="1").stdout
    assert "= 2 failed, 1 xfailed in" in report and "test_it[shows] _" not in report, report
