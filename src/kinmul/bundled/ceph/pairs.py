"""How two of three nodes go on after all were down, although the third does not return.

By themselves they cannot tell their disks from old copies. The ledger can: it records the last mark that the
store took, and a disk that has that mark is as new as every change that was marked. A disk may yet lack later
decisions of the monitors, and the third node has heard of neither start. So the two record its absence. While
that stands, seals do not suffice, and the third stays out if its monitor knows more than theirs did.
"""

import asyncio
import contextlib
import math
from pathlib import Path

import msgspec

from kinmul.bundled.ceph.programs import COPIES
from kinmul.bundled.ceph.reports import Report
from kinmul.bundled.ceph.rules import IN_DOUBT, Reports, names
from kinmul.config import Config, Node
from kinmul.integrity import agreement, marks
from kinmul.supervision.private_files import write_private

PATIENCE_S = 5  # for the third, before a node searches its disk for marks


def have_a_witness(config: Config) -> bool:
    """Only of three nodes does each hold every mark. A lone ledger goes back with its machine."""
    stores, ledgers = ([node.host for node in config.nodes_of(role)] for role in ("store", "ledger"))
    is_apart = len(ledgers) > 1 or bool(config.external.ledger_dsn or set(ledgers) - set(stores))
    return len(stores) == COPIES and is_apart


def last_mark(config: Config) -> str:
    """Its key, or "" if the ledger is known to be no judge."""
    at = asyncio.run(agreement.run(lambda ledger, _: ledger.position(), config))
    return "" if marks.recalled(at) else marks.Mark(at.stored, at.ledger, config.cluster_id).key


class Marker:
    """Makes a mark when the OSDs' map has changed, or every old copy of an idle store would pass."""

    def __init__(self, config: Config) -> None:
        self._config, self._marked, self.epoch = config, 0, 0

    def catch_up(self) -> None:
        if (epoch := self.epoch) > self._marked:
            asyncio.run(agreement.run(marks.mark, self._config))
            self._marked = epoch


def third_is_missing(others: Reports) -> bool:
    """A peer that votes has a quorum with the third, whether or not that answers here."""
    return len(others) < COPIES - 1 and not any(report.votes for report in others.values())


def are_current(own: Report, others: Reports) -> bool:
    """Whether one of the two has the mark, and the other has too, or is known to be on its newest disk."""
    both = [own, *others.values()]
    known = all(each.monitor_version and (each.has_last_mark or each.has_newest_disk) for each in both)
    return bool(others) and known and any(each.has_last_mark for each in both)


def absence_of(node: Node, others: Reports) -> int:
    """The decision after which they went on without it, or 0. A record that only one has is outdated."""
    recorded = [each.absent.get(node.name, 0) for each in others.values()]
    return max(recorded, default=0) if all(recorded) else 0


def waits(node: Node, own: Report, peers: list[Node], others: Reports) -> str:
    """What a node with data waits for before all else, or ""."""
    if third_is_missing(others) and not are_current(own, others):
        verdict = ": it lacks the ledger's last mark" if own.has_last_mark is False else ""
        return f"{names([peer for peer in peers if peer not in others])} to return, {IN_DOUBT}{verdict}"
    # A monitor may have accepted one decision that never reached another.
    recorded = absence_of(node, others)
    if recorded not in (0, own.admitted) and own.monitor_version > recorded + 1 and not own.has_last_mark:
        return (
            "an operator, because the others went on without it from a disk that was older than its own; "
            "keep its folder, and start it on an empty one"
        )
    return ""


def is_awaited(own: Report, others: Reports) -> bool:
    """Whether a node that runs alone must show its marks, so that a second can join it."""
    is_asked = any(report.waiting_for and not report.empty for report in others.values())
    return is_asked and third_is_missing(others) and not (own.votes or own.monitor_version)


class Absences:
    """The nodes without which two have gone on, each with the monitors' last decision at that time."""

    def __init__(self, file: Path) -> None:
        self._file = file
        self.versions: dict[str, int] = {}
        with contextlib.suppress(
            FileNotFoundError, msgspec.DecodeError, UnicodeError
        ):  # the other has it too
            self.versions = msgspec.json.decode(file.read_bytes(), type=dict[str, int])

    def add(self, name: str, version: int) -> None:
        self._save(self.versions | {name: version})

    def follow(self, own: Report, seen: Reports) -> None:
        """Takes over a record that the other has just made, and drops that of a node which is back."""
        since = own.monitor_version or math.inf
        told = {name: at for report in seen.values() for name, at in report.absent.items() if at >= since}
        back = {node.name for node, report in seen.items() if report.osd_epoch and not report.in_doubt}
        with contextlib.suppress(OSError):  # a full disk must not take the node down
            self._save(
                {name: version for name, version in (told | self.versions).items() if name not in back}
            )

    def _save(self, versions: dict[str, int]) -> None:
        if versions != self.versions:
            write_private(self._file, msgspec.json.encode(versions).decode())
            self.versions = versions
