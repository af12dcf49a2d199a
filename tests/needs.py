"""Reasons to skip a test, and a pytest plugin that turns a skip into a failure where KINMUL_CI is set.

The only exception is a test of another kind of CPU. Too little memory or too few cores are no excuse.
"""

import os
import shutil
from collections.abc import Generator
from typing import TypeVar

import pytest

from kinmul.bundled.ceph.programs import require_installed
from kinmul.supervision.children import NodeFailed
from tests import quick

Report = TypeVar("Report", pytest.TestReport, pytest.CollectReport)

_HARDWARE = "it needs other hardware"


def pytest_configure() -> None:
    """Debian keeps pgbouncer and nft off an ordinary user's PATH, though neither needs root."""
    if "/usr/sbin" not in os.get_exec_path():
        os.environ["PATH"] = os.pathsep.join([*os.get_exec_path(), "/usr/sbin"])


def packages(*names: str) -> str:
    return f"a program is missing; on Debian, run `apt-get install {' '.join(names)}`"


def hardware(what: str) -> str:
    return f"{_HARDWARE}: {what}"


def room(what: str) -> str:
    return f"the machine is too small: it needs {what}"


def program(name: str) -> pytest.MarkDecorator:
    """For a program that has the name of its Debian package."""
    return pytest.mark.skipif(not shutil.which(name), reason=packages(name))


def minio() -> None:
    """Skips the running test without MinIO and its client."""
    if not shutil.which("minio"):
        pytest.skip("a program is missing; put conda-forge's minio-server and minio-client on PATH")


def ceph() -> None:
    """Skips the running test without Ceph's packages."""
    try:
        require_installed()
    except NodeFailed as error:
        pytest.skip(str(error))


def _refuse_skip(report: Report) -> Report:
    if os.environ.get("KINMUL_CI") and report.skipped and isinstance(report.longrepr, tuple):
        *_, reason = report.longrepr
        if _HARDWARE not in reason and quick.REASON not in reason:
            report.outcome, report.longrepr = "failed", f"{reason}\nWith KINMUL_CI set, a skip is a failure."
    return report


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    return _refuse_skip((yield))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report() -> Generator[None, pytest.CollectReport, pytest.CollectReport]:
    return _refuse_skip((yield))
