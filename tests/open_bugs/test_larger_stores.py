"""A store of four nodes after a power cut, from which one does not return."""

from kinmul.bundled.ceph import rules
from kinmul.bundled.ceph.reports import Report
from kinmul.config import Node
from tests.open_bugs.marker import BugShows, open_bug

NODES = [Node(name=f"store-{n}", role="store", host=f"10.0.0.{n}", port=7300) for n in range(4)]


@open_bug("N1201")
def test_three_of_four_nodes_go_on():
    node, *peers = NODES
    back = dict.fromkeys(
        peers[:2], Report(in_use=True, empty=False, in_doubt=True, has_last_mark=True, quorum=3)
    )
    if rules.osd_waits_in_doubt(1, node, peers, back).startswith("store-3 to return"):
        raise BugShows
