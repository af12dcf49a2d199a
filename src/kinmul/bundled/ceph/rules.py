"""What the nodes' reports mean: when a node may join, when another disk may be lost, and how much fits."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

from kinmul.bundled.ceph.programs import COPIES, MONITORS, has_monitor, number
from kinmul.bundled.ceph.reports import Group, Report
from kinmul.config import Node

# The gateways' pools, and how many placement groups each has.
POOLS = {
    ".rgw.root": 1,
    "default.rgw.log": 1,
    "default.rgw.control": 1,
    "default.rgw.meta": 1,
    "default.rgw.buckets.index": 4,
    "default.rgw.buckets.data": 32,
}

# Of the last `WATCHED_S`, for how long a node's small writes to its disk were waiting.
WATCHED_S, HUNG_AFTER_S, SLOW_AFTER_S = 10, 5, 2.5

Reports = Mapping[Node, Report]


def groups(reports: Reports) -> list[Group]:
    """Two OSDs can each believe that they lead a group. The one with the newer map is right."""
    told = sorted((group for report in reports.values() for group in report.groups), key=lambda g: g.epoch)
    return list({group.id: group for group in told}.values())


def all_groups_are(state: str, reports: Reports, since: int = 0) -> bool:
    known = groups(reports)
    return len(known) >= sum(POOLS.values()) and all(state in g.states and g.epoch >= since for g in known)


def is_clean(node: Node, reports: Reports) -> bool:
    """Whether any one disk may be lost.

    The others may not yet have heard that this node's OSD was away, so their maps must be as new as its own.
    """
    if not (since := reports[node].osd_epoch):
        return False
    united = sum(report.quorum == MONITORS for report in reports.values()) == MONITORS
    return united and all_groups_are("clean", reports, since) and not _unanswered(reports)


def _unanswered(reports: Reports) -> list[Group]:
    """Groups whose primary has not heard from another of their OSDs lately, and so holds requests back."""
    return [group for group in groups(reports) if "laggy" in group.states]


def only_lack_a_node(node: Node, reports: Reports) -> bool:
    """Whether all is served, and no OSD is catching up: one is away, or what is missing is unfound."""
    waiting, done = {"active", "undersized", "degraded"}, {"clean", "recovery_unfound", "backfill_unfound"}
    settled = all(g.states & done or {"undersized"} <= g.states <= waiting for g in groups(reports))
    return settled and has_peered(node, reports)


def has_peered(node: Node, reports: Reports) -> bool:
    """Whether this node's OSD is up, and every placement group has gone on since it is."""
    since = reports[node].osd_epoch
    return since > 0 and all_groups_are("active", reports, since)


def can_spare_a_node(others: Reports) -> bool:
    """Whether two others have prompt disks. If all are slow, as on shared storage, none gains by leaving."""
    return sum(report.disk_wait_s < SLOW_AFTER_S for report in others.values()) >= COPIES - 1


def has_waited_longest(node: Node, reports: Reports) -> bool:
    """To erase. That node goes first, since one that was away still holds what the others have erased."""
    return all(report.unerased_s <= reports[node].unerased_s for report in reports.values())


def serve_without(node: Node, others: Reports) -> bool:
    """Then the others know all that the node ever confirmed, and Ceph will never ask its disk again."""
    quorum = 2 * sum(report.votes for report in others.values()) > MONITORS
    counted_on = any(number(node) in group.acting for group in groups(others))
    return quorum and all_groups_are("active", others) and not counted_on


def wait_when_empty(node: Node, in_use: bool, peers: Sequence[Node], others: Reports) -> str:
    """What a node without data waits for, or "" if it may be formatted.

    Formatted earlier, it could make a majority with a node on an old disk, and the two would forget objects.
    Any node that is silent may be the one that knows of them, so a store is new only if all three say so.
    """
    silent = [peer.name for peer in peers if has_monitor(peer) and peer not in others]
    if not in_use and not any(report.in_use for report in others.values()):
        return f"{' and '.join(silent)} to answer, to tell whether the store is new" if silent else ""
    if serve_without(node, others):
        return ""
    lacking = [peer.name for peer in peers if not (peer in others and others[peer].osd_epoch)]
    remedy = f"; start {' and '.join(lacking)}, or see docs/store.md" if lacking else ""
    return f"the other nodes to serve without it, because its disk is empty{remedy}"


def monitor_waits_when_old(peers: Sequence[Node], others: Reports) -> str:
    """What the monitor of a node on an old disk waits for, or "" if it may start.

    It could make a majority with a node that was away, and the two would forget what the third has. So the
    other two come first. If they answer and one is held back too, there is no more to learn.
    """
    voters = [peer for peer in peers if has_monitor(peer)]
    if silent := [peer.name for peer in voters if peer not in others]:
        return f"{' and '.join(silent)} to return, because its own disk is an old one"
    reports = [others[peer] for peer in voters]
    if all(each.votes for each in reports) or any(each.waiting_for and not each.votes for each in reports):
        return ""
    return "the other monitors to form a quorum, because its own disk is an old one"


def osd_waits_when_old(node: Node, peers: Sequence[Node], others: Reports) -> str:
    """The same for its OSD, whose word Ceph would take for what was written while it was there.

    So each placement group must have settled its history without it. That may be impossible while another
    node is held back too, and then it is enough that all the rest are up.
    """
    known = groups(others)
    settled = [g for g in known if g.states & {"active", "peered"} and number(node) not in g.acting]
    held_back = [peer for peer in others if others[peer].waiting_for]
    up = [peer for peer in others if others[peer].osd_epoch]
    lacking = [peer.name for peer in peers if peer not in held_back + up]
    if len(settled) >= max(len(known), sum(POOLS.values())) or (held_back and not lacking):
        return ""
    what = f"the OSD on {' and '.join(lacking)}" if lacking else "the other nodes to go on without it"
    return f"{what}, because its own disk is an old one"


def room(reports: Reports) -> tuple[int, int, int]:
    """The bytes of objects that the disks could hold, that they can as things are, and that they do hold.

    The store is full as soon as one node is, and each node gets the share of the objects that it has of the
    data pool's groups.
    """
    known = groups(reports)
    [(pool, size)] = Counter(group.id.partition(".")[0] for group in known).most_common(1)
    data = [group for group in known if group.id.startswith(f"{pool}.")]
    held = Counter(osd for group in data for osd in group.acting)
    shares = [(report, held[number(node)] / size) for node, report in reports.items() if held[number(node)]]
    return (
        int(min(report.disk_bytes / share for report, share in shares)),
        int(min(report.capacity_bytes / share for report, share in shares)),
        sum(group.stored_bytes for group in data),
    )


def missing_copies_fit(reports: Reports) -> bool:
    """Whether every running OSD has room for all the copies that are missing, wherever Ceph puts them."""
    known = groups(reports)
    if len(known) < sum(POOLS.values()):  # nobody reports those that a frozen OSD leads
        return False
    short = [group for group in known if len(group.acting) < COPIES]
    if not short:
        return True

    def most_bytes(osd: int) -> int:
        return sum(group.stored_bytes for group in known if osd in group.acting or group in short)

    return all(most_bytes(number(n)) <= each.capacity_bytes for n, each in reports.items() if each.osd_epoch)


def problems(nodes: Sequence[Node], reports: Reports) -> Iterator[str]:
    for node in nodes:
        if not (report := reports.get(node)):
            yield f"{node.name} does not answer; start it, on an empty folder if its disk is lost"
        elif report.disk_wait_s >= HUNG_AFTER_S:
            yield f"the disk of {node.name} has not been taking writes promptly; check it"
        elif report.waiting_for:
            yield f"{node.name} waits for {report.waiting_for}"
        elif has_monitor(node) and not report.votes:
            yield f"the monitor on {node.name} is in no quorum; see logs/monitor.log in its folder"
        elif not report.osd_epoch and not report.erasing:
            yield f"the OSD on {node.name} is not up; see logs/osd.log in its folder"
    known = groups(reports)
    if stopped := max(len(known), sum(POOLS.values())) - sum("active" in group.states for group in known):
        yield (
            f"{stopped} placement groups do not serve, so requests wait; bring back the nodes that are away, "
            "and see that all can reach each other"
        )
    if laggy := _unanswered(reports):
        yield (
            f"{len(laggy)} placement groups wait for a silent OSD; if this lasts, two nodes cannot reach "
            "each other, so mend that link or stop one of them"
        )
    if unclean := [group for group in known if "clean" not in group.states]:
        yield (
            f"{sum(group.degraded for group in unclean):,} copies of objects are missing, and {len(unclean)} "
            f"placement groups are degraded; take no other node away until all have {COPIES} copies again"
        )
    if len(nodes) > COPIES and not stopped and not missing_copies_fit(reports):
        yield "the other nodes may lack the room for the missing copies; replace the node, or delete data"
    if any(group.states & {"recovery_toofull", "backfill_toofull"} for group in known):
        yield "a node has no room for the copies that it lacks; delete data, or give it a larger disk"
    if lost := [group for group in known if group.unfound]:
        yield (
            f"{sum(group.unfound for group in lost):,} objects are unfound, in the placement groups "
            f"{', '.join(group.id for group in lost)}; bring back every node with the newest disk that it "
            "had, or else see docs/store.md"
        )
    if rotten := [group.id for group in known if "inconsistent" in group.states]:
        yield f"the copies differ in the placement groups {', '.join(rotten)}; see docs/store.md"
