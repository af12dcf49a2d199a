"""A pytest plugin: with --times, a run ends with each long file's time, and the machine's load by minute."""

import threading
import time
from collections import defaultdict
from pathlib import Path
from statistics import mean

import psutil
import pytest

LONG_S = 10
SAMPLES_A_MINUTE = 30


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--times", action="store_true", help="Print where the run's time went.")


def pytest_configure(config: pytest.Config) -> None:
    if config.option.times and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Times())


class Times:
    def __init__(self) -> None:
        self._began = time.time()
        self._reports: dict[str, list[pytest.TestReport]] = defaultdict(list)
        self._load: list[tuple[float, int]] = []
        threading.Thread(target=self._watch, name="load", daemon=True).start()

    def _watch(self) -> None:
        while True:
            busy = psutil.cpu_percent(60 / SAMPLES_A_MINUTE)
            threads = Path("/proc/loadavg").read_text().split()[3].partition("/")[2]
            self._load.append((busy, int(threads)))

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._reports[report.fspath].append(report)

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_terminal_summary(self, terminalreporter: pytest.TerminalReporter):
        """Before the failures, so that a log's end still shows those."""
        terminalreporter.section("seconds: from, until, in all, of which in fixtures")
        for file, reports in sorted(self._reports.items(), key=lambda each: -_seconds(each[1])):
            if _seconds(reports) >= LONG_S:
                span = reports[0].start - self._began, reports[-1].stop - self._began
                fixtures = [report for report in reports if report.when != "call"]
                numbers = (f"{each:5.0f}" for each in (*span, _seconds(reports), _seconds(fixtures)))
                terminalreporter.line(" ".join([*numbers, file]))
        terminalreporter.section("minute, % of the CPU on average and at most, most threads")
        for minute, at in enumerate(range(0, len(self._load), SAMPLES_A_MINUTE), 1):
            busy, threads = zip(*self._load[at : at + SAMPLES_A_MINUTE], strict=True)
            terminalreporter.line(f"{minute:5} {mean(busy):5.0f} {max(busy):5.0f} {max(threads):6}")
        return (yield)


def _seconds(reports: list[pytest.TestReport]) -> float:
    return sum(report.duration for report in reports)
