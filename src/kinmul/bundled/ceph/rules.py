"""What the nodes' reports mean: when a node may join, when another disk may be lost, and how much fits."""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import zip_longest

from kinmul.bundled.ceph import placement
from kinmul.bundled.ceph.programs import COPIES, FEWEST_COPIES, MONITORS, has_monitor, number
from kinmul.bundled.ceph.reports import Group, Report
from kinmul.config import MIB, Node

# Of the last `WATCHED_S`, for how long a node's small writes to its disk were waiting.
WATCHED_S, HUNG_AFTER_S, SLOW_AFTER_S = 10, 5, 2.5
AMPLE_BYTES = 512 * MIB  # of room for each node. In three copies, that is seconds of a disk's writing

IN_DOUBT = "because its own disk may be an old copy"

Reports = Mapping[Node, Report]


def groups(reports: Reports) -> list[Group]:
    """Two OSDs can each believe that they lead a group. The one with the newer map is right."""
    told = sorted((group for report in reports.values() for group in report.groups), key=lambda g: g.epoch)
    return list({group.id: group for group in told}.values())


def _unreported(known: Sequence[Group]) -> int:
    """How many more groups there are at least. A pool has a power of two, and never shrinks."""
    sizes: dict[str, int] = {}
    for group in known:
        sizes[group.pool] = max(sizes.get(group.pool, 0), group.number + 1)
    seen = sorted(map(placement.power_of_two, sizes.values()), reverse=True)
    fewest = sorted(placement.pools(COPIES).values(), reverse=True)
    return sum(map(max, zip_longest(seen, fewest, fillvalue=0))) - len(known)


def data_groups(reports: Reports) -> list[Group]:
    """Those of the pool that holds the objects, which is the one with the most."""
    known = groups(reports)
    [(pool, _)] = Counter(group.pool for group in known).most_common(1)
    return [group for group in known if group.pool == pool]


def all_groups_are(state: str, reports: Reports, since: int = 0) -> bool:
    known = groups(reports)
    return not _unreported(known) and all(state in g.states and g.epoch >= since for g in known)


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
    return quorum and _settled({"active"}, others) and not _counts_on(node, others)


def need_nothing_of(node: Node, others: Reports) -> bool:
    """Whether the others serve without the node, and none of them still lacks an object that it may have."""
    copying = {
        "recovering",
        "recovery_wait",
        "recovery_toofull",
        "backfilling",
        "backfill_wait",
        "backfill_toofull",
    }
    return serve_without(node, others) and not any(g.unfound or g.states & copying for g in groups(others))


def _counts_on(node: Node, reports: Reports) -> bool:
    return any(number(node) in group.acting for group in groups(reports))


def _settled(states: set[str], reports: Reports) -> bool:
    """Whether every placement group is in one of these states, by the newest map that any OSD has."""
    known, newest = groups(reports), max((report.osd_epoch for report in reports.values()), default=0)
    return not _unreported(known) and all(g.states & states and g.epoch >= newest for g in known)


def _history_is_settled(reports: Reports) -> bool:
    """Whether each placement group has a running OSD that is known to have heard of every confirmed write."""
    trusted = not any(report.in_doubt and report.osd_epoch for report in reports.values())
    return _settled({"active", "peered"} if trusted else {"active"}, reports)


def is_new(in_use: bool, peers: Sequence[Node], others: Reports) -> bool:
    """Any node that is silent may be the one that knows of objects, so the first three must all say so."""
    return not (in_use or _silent_monitors(peers, others) or any(each.in_use for each in others.values()))


def _silent_monitors(peers: Sequence[Node], others: Reports) -> list[Node]:
    return [peer for peer in peers if has_monitor(peer) and peer not in others]


def names(nodes: Sequence[Node]) -> str:
    return " and ".join(node.name for node in nodes)


def wait_when_empty(node: Node, in_use: bool, peers: Sequence[Node], others: Reports) -> str:
    """What a node without data waits for, or "" if it may be formatted.

    Formatted earlier, it could make a majority with a node on an old disk, and the two would forget objects.
    """
    silent = _silent_monitors(peers, others)
    if not in_use and not any(report.in_use for report in others.values()):
        return f"{names(silent)} to answer, to tell whether the store is new" if silent else ""
    if serve_without(node, others):
        return ""
    lacking = [peer.name for peer in peers if not (peer in others and others[peer].osd_epoch)]
    remedy = f"; start {' and '.join(lacking)}, or see docs/store.md" if lacking else ""
    return f"the other nodes to serve without it, because its disk is empty{remedy}"


def monitor_waits_in_doubt(version: int, node: Node, peers: Sequence[Node], others: Reports) -> str:
    """What the monitor of a node in doubt waits for, or "" if it may start.

    It could make a majority with a node that was away, and the two would forget what the third has. So all
    three must answer, and of those that have not started, the one that knows least lets the others go first.
    """
    if silent := _silent_monitors(peers, others):
        return f"{names(silent)} to return, {IN_DOUBT}"
    voters = {number(peer): others[peer] for peer in peers if has_monitor(peer)}
    another_is_last = any(
        each.waiting_for and not each.monitor_started and (each.monitor_version, n) < (version, number(node))
        for n, each in voters.items()
        if each.in_doubt or each.empty  # one whose seal may yet hold would not let the others go first
    )
    if another_is_last or all(each.votes for each in voters.values()):
        return ""
    return f"the other monitors to form a quorum, {IN_DOUBT}"


def osd_waits_in_doubt(version: int, node: Node, peers: Sequence[Node], others: Reports) -> str:
    """The same for its OSD, whose word Ceph would take for what was written while it was there.

    Somebody who knows of every confirmed write must be at hand. That is so if the placement groups have
    settled their history among trusted disks. If other nodes are in doubt or empty too, it takes them all.
    """
    if _history_is_settled(others) and not _counts_on(node, others):
        return ""
    if silent := [peer for peer in peers if peer not in others]:
        return f"{names(silent)} to return, {IN_DOUBT}"

    def goes_first(report: Report) -> bool:
        newer = has_monitor(node) and report.monitor_version > version
        return newer or not (report.in_doubt or report.empty)

    if lacking := [peer for peer in peers if goes_first(others[peer]) and not others[peer].osd_epoch]:
        return f"the OSD on {names(lacking)}, {IN_DOUBT}"
    if any(report.in_doubt or report.empty for report in others.values()):
        return ""
    return f"the other nodes to go on without it, {IN_DOUBT}"


def comparison_waits(node: Node, witnesses: Collection[Node], reports: Reports) -> str:
    """What a node in doubt waits for once its OSD runs, or "" if Ceph has compared its disk with the others'.

    The `witnesses` are those on whose answers it started. Any one may be alone in knowing the newest writes.
    """
    if has_peered(node, reports):
        return ""
    newest = max(1, *(report.osd_epoch for report in reports.values()))
    needed = {*witnesses, *(each for each in reports if reports[each].in_doubt)}
    needed -= {each for each, report in reports.items() if report.empty or report.osd_epoch == newest}
    if needed:
        return f"the OSD on {names(sorted(needed, key=number))}, {IN_DOUBT}"
    if _settled({"active", "peered", "down", "incomplete"}, reports):
        return ""
    return f"the OSDs to compare their disks, {IN_DOUBT}"


def comparison_was_abandoned(nodes: Sequence[Node], reports: Reports) -> bool:
    """Whether placement groups still demand all their copies, for a node that has since been emptied."""
    held_up = any("peered" in g.states and len(g.acting) >= FEWEST_COPIES for g in groups(reports))
    return held_up and all(node in reports and not reports[node].in_doubt for node in nodes)


def room(reports: Reports) -> tuple[int, int, int]:
    """The bytes of objects that the disks could hold, that they can as things are, and that they do hold.

    The store is full as soon as one node is, and each node gets the share of the objects that it has of the
    data pool's groups, or will have.
    """
    size = len(data := data_groups(reports))
    held = Counter(osd for g in data for osd in g.acting) | Counter(osd for g in data for osd in g.up)
    shares = [(report, held[number(node)] / size) for node, report in reports.items() if held[number(node)]]
    return (
        int(min(report.disk_bytes / share for report, share in shares)),
        int(min(report.capacity_bytes / share for report, share in shares)),
        sum(group.stored_bytes for group in data),
    )


def room_of_all(nodes: int, reports: Reports) -> int:
    """The bytes that the disks could hold once the nodes that Ceph has given up are back.

    A job fails if it can never fit, so a node's absence must not count. It is taken to be of average size.
    """
    holders = nodes if lack_an_osd(reports) else len({osd for group in groups(reports) for osd in group.up})
    return room(reports)[0] * nodes // holders


def has_ample_room(reports: Reports, room_when_whole: int) -> bool:
    """Whether the store is far from its quota, which also leaves room on the nodes that are away."""
    if not all_groups_are("active", reports):
        return False
    _, quota, stored = room(reports)
    return min(quota, room_when_whole) - stored > AMPLE_BYTES * len(reports)


def may_move_copies(reports: Reports) -> bool:
    """Whether all is served, and every node that holds copies is up and has reported its size."""
    running = {number(node) for node, report in reports.items() if report.osd_epoch and report.disk_bytes}
    whole = all(len(group.up) == COPIES and running.issuperset(group.up) for group in groups(reports))
    return whole and _settled({"active"}, reports)


def lack_an_osd(reports: Reports) -> bool:
    """Whether an OSD is away that Ceph has not given up."""
    return any(len(group.up) < COPIES for group in groups(reports))


def may_refill(reports: Reports) -> bool:
    """Whether the absent nodes may be given up. A disk in doubt must not become the source of all copies."""
    return _history_is_settled(reports) and missing_copies_fit(reports)


def missing_copies_fit(reports: Reports) -> bool:
    """Whether every running OSD has room for all the copies that are missing, wherever Ceph puts them."""
    known = groups(reports)
    if _unreported(known):  # nobody reports those that a frozen OSD leads
        return False
    if all(len(group.acting) >= COPIES for group in known):
        return True

    def most_bytes(osd: int) -> int:
        return sum(
            group.stored_bytes
            for group in known
            if osd in group.acting + group.up or len(group.acting) < COPIES
        )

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
    if stopped := _unreported(known) + sum("active" not in group.states for group in known):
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
    if len(nodes) > COPIES and not _unreported(known) and not missing_copies_fit(reports):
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
