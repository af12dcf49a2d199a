"""Names the exact source that is running, so that a result can say what made it."""

import hashlib
import os
import re
from collections.abc import Iterator
from functools import cache

__version__ = "0.3.1"  # raise it for every release, together with the first line of CHANGELOG.md
# Clients before this version misread some genotypes, and coordinators before it have some wrong formulas.
EARLIEST_SOUND = "0.3.1"
_SOURCES = (".py", ".c", ".h", ".sql", ".js", ".html", ".css")


@cache
def this_build() -> str:
    """The version and a hash of the package's source files, which is the same in a checkout and a wheel.

    It reads every file, so only a command that needs the answer calls it. See journal/naming-the-build.md.
    """
    hashed, root = hashlib.sha256(), os.path.dirname(__file__)
    for name in sorted(_files(root, "")):
        with open(f"{root}/{name}", "rb", buffering=0) as file:
            text = file.read().replace(b"\r\n", b"\n")  # git may change the line ends on Windows
        hashed.update(f"{name} {len(text)}\n".encode() + text)
    return f"{__version__}+{hashed.hexdigest()[:12]}"


def is_outdated(version: str) -> bool:
    """Whether a version, such as 0.3.0, is before `EARLIEST_SOUND`."""
    return _numbers(version) < _numbers(EARLIEST_SOUND)


def _numbers(version: str) -> list[int]:
    return [int(number) for number in re.findall(r"\d{1,9}", version)[:3]]


def _files(root: str, folder: str) -> Iterator[str]:
    for entry in os.scandir(f"{root}/{folder}"):
        if entry.name.startswith((".", "__pycache__")):
            continue
        if entry.is_dir():
            yield from _files(root, f"{folder}{entry.name}/")
        elif entry.name.endswith(_SOURCES):
            yield folder + entry.name
