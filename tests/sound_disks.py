"""A pytest plugin that fails any test in which a node gives up a disk that the test has not spoilt.

`logs.watched` registers every folder with nodes. A test calls `spoiling` before it damages a node's files.
"""

import contextlib
import json
from collections.abc import Iterator
from pathlib import Path

import pytest

_GIVEN_UP = b"this disk's data is not used any more", b"because its files are damaged"
_LOGS = [
    "logs/node.jsonl*",
    *(f"{above}{role}-*/logs/node.jsonl*" for above in ("", "*/") for role in ("ledger", "store")),
]

_folders: list[Path] = []
_seen: set[bytes] = set()
_new: list[dict[str, str]] = []
_spoilt: set[str] = set()


def spoiling(*nodes: str) -> None:
    """Lets the nodes of these names give up their disks, until the test ends."""
    _spoilt.update(nodes)


@contextlib.contextmanager
def watched(folder: Path) -> Iterator[None]:
    _folders.append(folder)
    try:
        yield
    finally:
        _folders.remove(folder)
        look(folder)


def look(folder: Path) -> None:
    for pattern in _LOGS:
        with contextlib.suppress(OSError):  # a node's disk may be failing
            for log in folder.glob(pattern):
                _note(log.read_bytes())


def _note(text: bytes) -> None:
    for line in text.split(b"\n")[:-1] if any(words in text for words in _GIVEN_UP) else ():
        if line not in _seen and any(words in line for words in _GIVEN_UP):
            _seen.add(line)
            _new.append(
                json.loads(line[line.rindex(b'{"time"') :])
            )  # a power cut may have torn the one before


@pytest.fixture(autouse=True)
def _no_sound_disk_is_given_up() -> Iterator[None]:
    yield
    for folder in _folders:
        look(folder)
    wrongly = [f"{line['node']}: {line['message']}" for line in _new if line["node"] not in _spoilt]
    _new.clear()
    _spoilt.clear()
    assert not wrongly, f"disks that nothing had damaged were given up: {wrongly}"
