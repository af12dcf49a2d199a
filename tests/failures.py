"""A pytest plugin that starts each failure's report with its error, since a log may be cut short.

Then come the seed of the module `random`, which KINMUL_SEED sets, and whether the machine stood still.
"""

import os
import random
import secrets
import time
from collections.abc import Generator

import pytest

from tests import waiting

MOST_LINES = 12  # the traceback below has the rest
SEED = os.environ.get("KINMUL_SEED") or secrets.token_hex(4)

_began = pytest.StashKey[float]()


def _errors(error: BaseException) -> list[str]:
    if isinstance(error, BaseExceptionGroup):
        return [line for each in error.exceptions for line in _errors(each)]
    return f"{type(error).__name__}: {error}".splitlines()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item: pytest.Item) -> None:
    waiting.start_heartbeat()
    item.stash[_began] = time.monotonic()
    random.seed(f"{SEED} {item.nodeid}")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item, call: pytest.CallInfo[None]
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed and call.excinfo:
        setting = f"The test ran with KINMUL_SEED={SEED}. {waiting.standstills_since(item.stash[_began])}"
        errors = _errors(call.excinfo.value)[:MOST_LINES]
        report.longrepr = "\n".join([*errors, setting, "", report.longreprtext])
    return report
