"""CI skips nothing that it could have installed."""

from pathlib import Path

import pytest

from tests import inner

SUITE = """
import pytest
from tests import needs

@pytest.fixture(scope="module")
def disk():
    pytest.skip("cannot mount")

@needs.program("no-such-program")
def test_program():
    pass

def test_mount(disk):
    pass

def test_memory():
    pytest.skip(needs.room("a terabyte"))

def test_cpu():
    pytest.skip(needs.hardware("another CPU"))
"""


@pytest.mark.parametrize(
    ("ci", "summary"), [("", "= 4 skipped in"), ("1", "= 1 failed, 1 skipped, 2 errors in")]
)
def test_what_is_missing_fails_a_test_only_under_ci(tmp_path: Path, ci: str, summary: str) -> None:
    report = inner.run(tmp_path, SUITE, KINMUL_CI=ci).stdout
    assert summary in report and "`apt-get install no-such-program`" in report, report


def test_ci_cannot_skip_a_whole_file(tmp_path: Path) -> None:
    report = inner.run(tmp_path, "import pytest\npytest.importorskip('absent')", KINMUL_CI="1").stdout
    assert "= 1 error in" in report, report
