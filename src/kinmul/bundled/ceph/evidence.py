"""What a node shows the others, so that they can go on together although one node stays silent.

pairs.py has the rule for the monitors, and maps.py the one for the OSDs.
"""

import contextlib
import logging
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from kinmul.bundled.ceph import maps, pairs
from kinmul.bundled.ceph.disk import Disk
from kinmul.bundled.ceph.programs import COMMAND_S, COPIES, Ceph, CommandFailed, has_monitor
from kinmul.bundled.ceph.reports import Report
from kinmul.bundled.ceph.rules import Reports
from kinmul.config import Config, Node
from kinmul.integrity import stamps
from kinmul.supervision.polling import Poll

log = logging.getLogger(__name__)

PATIENCE_S = 5  # for a silent node, which may only be starting a little later
ASK_LEDGER_S, CATCH_UP_S = 1, 5


class Evidence:
    def __init__(self, config: Config, node: Node, peers: Sequence[Node], disk: Disk, ceph: Ceph) -> None:
        self._config, self._node, self._peers, self._disk, self._ceph = config, node, peers, disk, ceph
        self._patient_until = time.monotonic() + PATIENCE_S
        self.stamp = pairs.Stamp(config, Path("data/stamp"))
        self._is_stamped = node in stamps.keepers(config) and pairs.have_a_witness(config)
        if self._is_stamped:
            Poll(self.stamp.catch_up, CATCH_UP_S)
        self.forget()
        self._has_last_mark = Poll(self._ask_the_ledger, ASK_LEDGER_S)

    def forget(self) -> None:
        """Call this once the node has joined, since its disk then moves on."""
        self.testimony, self._marks, self._found = "", set[str](), Report()
        self._testified_against: Node | None = None

    def added_to(self, report: Report) -> Report:
        """Any thread may call this."""
        found = self._found
        return replace(
            report,
            has_last_mark=self._has_last_mark.value if found.disk_epoch or self._marks else None,
            monitor_epoch=found.monitor_epoch,
            disk_epoch=found.disk_epoch,
            had_caught_up=found.had_caught_up,
            testimony=self.testimony,
        )

    def search_if_due(self, others: Reports) -> None:
        silent = self._given_up(others)
        if silent and not self._found.disk_epoch:
            self.search(silent)

    def search(self, silent: Node) -> None:
        """Reads the last map from the disk, and in a store of three the marks. No daemon may be running."""
        if len(self._peers) < COPIES:
            self._marks = self._disk.marks(self._ceph)
        own = self._disk.osd_map(self._ceph)
        self._found = Report(
            monitor_epoch=self._disk.monitor_epoch(self._ceph) if has_monitor(self._node) else 0,
            disk_epoch=own.epoch,
            had_caught_up=own.had_caught_up(self._node, self._disk.peered_at, silent),
        )

    def testify_if_due(self, others: Reports) -> None:
        """Asks the monitors whether this node was in service to the end.

        It asks only once, since the map no longer shows that when the first OSD has started.
        """
        silent = self._given_up(others)
        if not silent or self._testified_against == silent or not any(each.votes for each in others.values()):
            return
        with contextlib.suppress(CommandFailed):
            dump = self._ceph.output_of(["ceph", "osd", "dump", "--format=json"], COMMAND_S)
            agreed = msgspec.json.decode(dump, type=maps.OsdMap)
            self.testimony = agreed.testimony(self._node, self._disk.peered_at, silent)
            self._testified_against = silent
            if not self.testimony:
                log.warning("this node was not in service to the end, so %s cannot be spared", silent.name)

    def _given_up(self, others: Reports) -> Node | None:
        return maps.the_only_silent(self._peers, others) if time.monotonic() > self._patient_until else None

    def _ask_the_ledger(self) -> bool | None:
        if self._is_stamped and self._found.disk_epoch:
            return self.stamp.is_the_last()
        return pairs.last_mark(self._config) in self._marks if self._marks else None
