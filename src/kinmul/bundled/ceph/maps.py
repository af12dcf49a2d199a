"""What Ceph's map of the OSDs says about the time before a power cut, and who can then be done without.

Ceph confirms a write on every OSD of a placement group that is up. So if all nodes but the silent one were in
service to the end, two of them have each write. One of the two may be on an old disk, and the other then
overrules it. If another node had left, a write may be only on the silent node and on a disk that has since
gone back, and the store waits. The monitors decide that an OSD is down before any write does without it, so
their map is exact. See journal/a-store-without-one-node.md.
"""

from collections.abc import Sequence

import msgspec

from kinmul.bundled.ceph.programs import COPIES, number
from kinmul.bundled.ceph.rules import Reports
from kinmul.config import Node


class Osd(msgspec.Struct, frozen=True):
    """The fields are Ceph's, and the last three are epochs of the map."""

    osd: int
    up: int
    up_from: int  # when it last came up
    up_thru: int  # when it last made a placement group ready for writes
    down_at: int


class Interim(msgspec.Struct, frozen=True):
    """The OSDs that take a group's writes while another is being filled with its objects."""

    osds: tuple[int, ...]


class OsdMap(msgspec.Struct, frozen=True):
    """A part of what `ceph osd dump` prints."""

    epoch: int = 0
    osds: tuple[Osd, ...] = ()
    pg_temp: tuple[Interim, ...] = ()

    def had_caught_up(self, node: Node, peered_at: int, silent: Node) -> bool:
        """Whether the node had learnt of all earlier writes since it last came up."""
        is_short = any(number(silent) in each.osds and len(each.osds) < COPIES for each in self.pg_temp)
        own = (each for each in self.osds if each.osd == number(node))
        return not is_short and any(0 < each.up_from <= peered_at for each in own)

    def testimony(self, node: Node, peered_at: int, silent: Node) -> str:
        """Returns "" unless the node was in service for as long as any write could be confirmed.

        Otherwise it names the silent node and that moment, so nodes that have read different maps disagree.
        """
        end = max((each.up_thru for each in self.osds), default=0)
        stayed = any(each.up or each.down_at > end for each in self.osds if each.osd == number(node))
        return f"{silent.name} {end}" if stayed and self.had_caught_up(node, peered_at, silent) else ""


def the_only_silent(peers: Sequence[Node], others: Reports) -> Node | None:
    silent = [peer for peer in peers if peer not in others]
    return silent[0] if len(silent) == 1 else None


def needed(testimony: str, peers: Sequence[Node], others: Reports) -> Sequence[Node]:
    """Returns the peers with whose disks a node in doubt must compare its own: all, or all but one."""
    silent = the_only_silent(peers, others)
    all_agree = all(report.testimony == testimony for report in others.values())
    return list(others) if silent and all_agree and testimony.startswith(f"{silent.name} ") else peers
