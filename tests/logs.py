"""A pytest plugin that keeps the nodes' logs of each failed test, and names their folder in its report.

Whatever starts nodes wraps their lifetime in `with watched(folder)`. Whatever deletes logs
earlier than that, as a wipe does, calls `save` with their folder first.
"""

import contextlib
import itertools
import os
import re
import shutil
import tempfile
from collections.abc import Generator, Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from tests import sound_disks

_LOG_NAME = re.compile(r".+\.(log|jsonl|out|err)(\.\d+|\.old)?")
_DATA_FOLDERS = {"data", "cache"}  # the databases in these have files named .log too


@dataclass
class _Test:
    name: str
    copies: Path | None = None
    failed: bool = False


_watched: dict[Path, Path] = {}  # each folder, and where the logs go that were deleted from it
_current: _Test | None = None


@contextlib.contextmanager
def watched(folder: Path) -> Iterator[None]:
    """Any test that fails while this is open, or after closing it, keeps the logs under `folder`."""
    with tempfile.TemporaryDirectory(prefix="kinmul-deleted-logs-") as deleted:
        _watched[folder] = Path(deleted)
        try:
            with sound_disks.watched(folder):
                yield
        finally:
            _keep(folder)
            del _watched[folder]


def save(folder: Path) -> None:
    """Sets the logs under `folder` aside, for this test and for later ones that use the same nodes."""
    sound_disks.look(folder)
    if root := next((root for root in _watched if folder.is_relative_to(root)), None):
        _copy(folder, _numbered(_watched[root] / folder.relative_to(root)))
    else:
        _keep(folder)


def _keep(folder: Path) -> None:
    """The copies are deleted again unless the current test fails."""
    if _current is None:
        return
    if _current.copies is None:
        _current.copies = Path(tempfile.mkdtemp(prefix=f"kinmul-logs-{_current.name}-"))
    _copy(folder, target := _numbered(_current.copies / folder.name))
    if folder in _watched:
        _copy(_watched[folder], target / "deleted")


def _numbered(path: Path) -> Path:
    names = (path.with_name(f"{path.name[:80]}.{number}") for number in itertools.count(1))
    return next(name for name in names if not name.exists())


def _copy(folder: Path, target: Path) -> None:
    for parent, subfolders, files in os.walk(folder):
        subfolders[:] = set(subfolders) - _DATA_FOLDERS
        copies = target / Path(parent).relative_to(folder)
        for name in filter(_LOG_NAME.fullmatch, files):
            with contextlib.suppress(OSError):  # a running node may rotate or delete it meanwhile
                copies.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(Path(parent, name), copies / name)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item: pytest.Item) -> Generator[None, object, object]:
    global _current
    test = _current = _Test(re.sub(r"\W+", "_", item.name)[:80])
    try:
        return (yield)
    finally:
        _current = None
        if test.copies and not (test.failed and any(test.copies.iterdir())):
            shutil.rmtree(test.copies, ignore_errors=True)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed and _current:
        _current.failed = True
        own = getattr(item, "funcargs", {}).get("tmp_path")  # some tests start single nodes there
        for folder in {*_watched, own} if own else _watched:
            _keep(folder)
        if _current.copies and any(_current.copies.iterdir()):
            with (_current.copies / "failure.txt").open("a") as file:  # it has the seeds
                print(item.nodeid, report.longreprtext, report.caplog, sep="\n", file=file)
            report.sections.append(("The nodes' logs are kept in", str(_current.copies)))
    return report
