"""How two of the three monitors go on after all nodes were down, although the third's node does not return.

By themselves the nodes cannot tell their disks from old copies. The ledger can: it records the last mark that
the store took, and a disk that has that mark is as new as every change that was marked. In a store of three
each node holds every object, so one such disk is enough. In a larger store a mark may be on any three nodes.
There both monitors' nodes must have the last mark's stamp instead (integrity/stamps.py), and maps.py then
decides about the OSDs.

A disk may yet lack later decisions of the monitors, and the third node has heard of neither start. So the two
record its absence. While that stands, the third stays out if its monitor knows more than theirs did, and in a
store of three, seals do not suffice.
"""

import asyncio
import contextlib
import math
import threading
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import msgspec

from kinmul.bundled.ceph.programs import COPIES, MONITORS, has_monitor
from kinmul.bundled.ceph.reports import Report
from kinmul.bundled.ceph.rules import IN_DOUBT, Reports, names
from kinmul.config import Config, Node
from kinmul.integrity import agreement, marks, number_file
from kinmul.ledger.witnessing import Position
from kinmul.supervision.private_files import write_private


def have_a_witness(config: Config) -> bool:
    """Whether there is a ledger that can judge. A lone ledger goes back with its machine."""
    stores, ledgers = ([node.host for node in config.nodes_of(role)] for role in ("store", "ledger"))
    return len(ledgers) > 1 or bool(config.external.ledger_dsn or set(ledgers) - set(stores))


def _position(config: Config) -> Position:
    return asyncio.run(agreement.run(lambda ledger, _: ledger.position(), config))


def last_mark(config: Config) -> str:
    """Its key, or "" if the ledger is known to be no judge."""
    at = _position(config)
    return "" if marks.recalled(at) else marks.Mark(at.stored, at.ledger, config.cluster_id).key


class Stamp:
    """The last number of the ledger's that this disk is known to be as new as. Any thread may use it."""

    def __init__(self, config: Config, file: Path) -> None:
        self._config, self._file, self._lock = config, file, threading.Lock()
        self._numbers = Counter(number_file.read_numbers(file))
        self.is_open = False  # until its monitor has voted, since a stamp would make an old copy look new

    def write(self, ledger: str, number: int) -> None:
        with self._lock, contextlib.suppress(OSError):  # a full disk must not take the node down
            if self.is_open and number > self._numbers[ledger]:
                numbers = number_file.worth_keeping(self._numbers | Counter({ledger: number}))
                number_file.write_numbers(self._file, numbers)
                self._numbers = numbers

    def catch_up(self) -> None:
        """Fetches a stamp that the node has missed. An idle service would send it no other."""
        if self.is_open:
            at = _position(self._config)
            self.write(at.ledger, at.stamped)

    def is_the_last(self) -> bool:
        at = _position(self._config)
        return not marks.recalled(at) and 0 < at.stamped <= self._numbers[at.ledger]


class Marker:
    """Makes a mark when the OSDs' map has changed, or every old copy of an idle store would pass."""

    def __init__(self, config: Config) -> None:
        self._config, self._marked, self.epoch = config, 0, 0

    def catch_up(self) -> None:
        if (epoch := self.epoch) > self._marked:
            asyncio.run(agreement.run(marks.mark, self._config))
            self._marked = epoch


def third_is_missing(node: Node, others: Reports) -> bool:
    """A peer that votes has a quorum with the third monitor, whether or not that one's node answers here."""
    answering = sum(map(has_monitor, (node, *others)))
    return answering < MONITORS and not any(report.votes for report in others.values())


def must_pair(node: Node, in_doubt: bool, peers: Sequence[Node], others: Reports) -> bool:
    """Whether this monitor may start only on the ledger's word. In a larger store a seal is as good."""
    return third_is_missing(node, others) and (in_doubt or len(peers) < COPIES)


def are_current(nodes: int, reports: Reports) -> bool:
    """Whether the two monitors among these may form a quorum. All `nodes` but one must have reported."""
    disks = reports.values()
    monitors = [report for node, report in reports.items() if has_monitor(node)]
    versions = [each.monitor_version for each in monitors]
    if len(reports) < nodes - 1 or not all(versions):
        return False
    known = max(each.monitor_epoch for each in monitors)
    know_every_map = all(0 < each.disk_epoch <= known for each in disks)
    if nodes > COPIES:
        are_level = max(versions) - min(versions) <= 1  # both were in the last quorum
        return all(each.has_last_mark for each in monitors) and know_every_map and are_level
    one_is_whole = any(each.has_last_mark and each.had_caught_up for each in disks)
    return (know_every_map and one_is_whole) or all(each.has_last_mark for each in disks)


def absence_of(node: Node, others: Reports) -> int:
    """The decision after which they went on without it, or 0. A record that only one has is outdated."""
    recorded = [report.absent.get(node.name, 0) for peer, report in others.items() if has_monitor(peer)]
    return max(recorded, default=0) if all(recorded) else 0


def waits(node: Node, own: Report, peers: Sequence[Node], others: Reports) -> str:
    """What a monitor's node with data waits for before all else, or ""."""
    if must_pair(node, own.in_doubt, peers, others) and not are_current(
        len(peers) + 1, {node: own, **others}
    ):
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


def is_awaited(node: Node, own: Report, others: Reports) -> bool:
    """Whether one of three nodes runs alone and must show its marks, so that a second can join it."""
    is_asked = any(report.waiting_for and not report.empty for report in others.values())
    return is_asked and third_is_missing(node, others) and not (own.votes or own.monitor_version)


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
