"""What the snapshots that descend from the restored one, or forked from it, know of withdrawn access."""

import contextlib
from collections.abc import Callable
from pathlib import Path

from kinmul.errors import Corrupt
from kinmul.ledger.access.withdrawals import Withdrawals
from kinmul.ops.backup.archive import Archive
from kinmul.ops.backup.choice import descends


def withdrawals_since(archive: Archive, name: str) -> tuple[Withdrawals, list[str]]:
    """Also the damaged files that might have told more. A sound file of a damaged snapshot counts."""
    histories, damaged, found = {}, [], Withdrawals()
    for each in archive.names():
        try:
            histories[each] = set(archive.manifest(each).history)
        except Corrupt:
            damaged.append(f"{each}/manifest.json")
    later = [each for each in histories if descends(each, name, histories)]
    forks = [
        each
        for each in histories.keys() - {name, *later}
        if histories[each] & histories[name] and not descends(name, each, histories)
    ]

    def read_fork(file: Path) -> None:
        found.read_fork(file, archive.file(name, "audit.rows"))

    readings: list[tuple[list[str], str, Callable[[Path], None]]] = [
        (later, "users.rows", found.read_users),
        (later, "audit.rows", found.read_audit),
        (forks, "audit.rows", read_fork),
    ]
    for snapshots, file, read in readings:
        heard: list[str] = []
        for each in sorted(snapshots, key=lambda each: -len(histories[each])):  # descendants come first
            if not any(descends(other, each, histories) for other in heard):
                try:
                    with contextlib.suppress(KeyError):  # an earlier version had no audit log
                        read(archive.file(each, file))
                    heard.append(each)
                except Corrupt:
                    damaged.append(f"{each}/{file}")
    return found, damaged
