"""A pytest plugin that starts each failure's report with its error, since a log may be cut short."""

from collections.abc import Generator

import pytest

MOST_LINES = 12  # the traceback below has the rest


def _errors(error: BaseException) -> list[str]:
    if isinstance(error, BaseExceptionGroup):
        return [line for each in error.exceptions for line in _errors(each)]
    return f"{type(error).__name__}: {error}".splitlines()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    call: pytest.CallInfo[None],
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed and call.excinfo:
        report.longrepr = "\n".join([*_errors(call.excinfo.value)[:MOST_LINES], "", report.longreprtext])
    return report
