"""Which key the store accepts, if the nodes' configurations differ, as when a machine has been restored.

It is the key that more than half of the nodes have, unless any node remembers that this one was replaced.
"""

import contextlib
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

from kinmul.bundled.ceph.programs import secret
from kinmul.bundled.ceph.rules import Reports
from kinmul.config import Config, Node
from kinmul.supervision.private_files import write_private


def fingerprint(config: Config) -> str:
    return secret(config, f"{config.secrets.store_access_key} {config.secrets.store_secret_key}").hex()[:16]


def chosen(nodes: Sequence[Node], reports: Reports) -> str:
    """Returns the key's fingerprint, or "" if the store is to keep whichever key it has."""
    counts = Counter(report.key for report in reports.values() if report.key not in _withdrawn(reports))
    return next((key for key, count in counts.items() if 2 * count > len(nodes)), "")


def problems(config: Config, reports: Reports) -> Iterator[str]:
    for node, report in reports.items():
        if report.key == fingerprint(config) and report.key in _withdrawn(reports):
            yield f"{node.name} and this file have a withdrawn store key; give all a newer or a fresh one"
        elif report.key in _withdrawn(reports):
            yield f"{node.name} has a withdrawn store key; restart it with the present cluster.toml"
        elif report.key and report.key != fingerprint(config):
            yield f"{node.name} has another store key than this file; restart all nodes with the same one"


def _withdrawn(reports: Reports) -> set[str]:
    return {key for report in reports.values() for key in report.withdrawn_keys}


class History:
    """The keys that were withdrawn, and last the one that this node has seen chosen."""

    def __init__(self, file: Path) -> None:
        self._file, self._keys = file, file.read_text(errors="replace").split() if file.exists() else []

    @property
    def withdrawn(self) -> tuple[str, ...]:
        return tuple(self._keys[:-1])

    def note(self, key: str, reports: Reports) -> None:
        keys = [*sorted({*self._keys, *_withdrawn(reports)} - {key}), key]
        if key and keys != self._keys:
            with contextlib.suppress(OSError):  # a full disk must not take the node down
                write_private(self._file, " ".join(keys))
                self._keys = keys
