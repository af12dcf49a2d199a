"""What the store nodes' reports mean, in cases that are hard to bring about on one machine."""

import itertools
from functools import partial

from msgspec.structs import replace

from kinmul.bundled.ceph import placement, rules
from kinmul.bundled.ceph.reports import Group, Report
from kinmul.config import Node

A, B, C, D = NODES = [Node(name=f"store-{n}", role="store", host=f"host-{n}", port=7300) for n in range(4)]


def all_groups(states: str, acting: tuple[int, ...] = (0, 1, 2), epoch: int = 10) -> tuple[Group, ...]:
    names = [f"{pool}.{n:x}" for pool, count in enumerate(placement.pools(3).values()) for n in range(count)]
    return tuple(Group(name, frozenset(states.split("+")), epoch, acting, 100) for name in names)


def running(groups: tuple[Group, ...] = (), quorum: int = 3) -> Report:
    return Report(in_use=True, empty=False, quorum=quorum, osd_epoch=10, groups=groups)


def test_monitors_that_each_vote_but_in_different_quorums_are_not_clean() -> None:
    """So it is while two nodes cannot reach each other, and the third reaches both."""
    whole = {A: running(all_groups("active+clean")), B: running(), C: running()}
    assert rules.is_clean(C, whole)
    assert not rules.is_clean(C, {node: replace(report, quorum=2) for node, report in whole.items()})


def test_groups_that_wait_for_a_silent_osd_are_not_clean_and_the_doctor_names_the_link() -> None:
    reports = {A: running(all_groups("active+clean+laggy")), B: running(), C: running()}
    assert not rules.is_clean(C, reports)
    assert "cannot reach each other" in "".join(rules.problems(NODES[:3], reports))


def test_a_report_from_before_a_node_returned_does_not_make_it_ready() -> None:
    reports = {A: running(all_groups("active+clean", epoch=9)), B: running(), C: running()}
    assert not rules.is_clean(C, reports)


def test_an_emptied_node_waits_until_ceph_has_stopped_counting_on_it() -> None:
    def waits(groups: tuple[Group, ...]) -> bool:
        return bool(rules.wait_when_empty(C, True, [A, B], {A: running(groups, 2), B: running(quorum=2)}))

    degraded = all_groups("active+undersized", (0, 1))
    assert waits(all_groups("active+clean")) and waits(degraded[1:]) and waits(all_groups("down", (0, 1)))
    assert not waits(degraded)


def test_a_store_is_new_only_if_all_three_say_so() -> None:
    assert not rules.wait_when_empty(C, False, [A, B], {A: Report(), B: Report()})
    assert rules.wait_when_empty(C, False, [A, B], {A: Report()})
    assert rules.wait_when_empty(C, False, [A, B], {A: Report(), B: Report(in_use=True)})
    assert rules.wait_when_empty(C, True, [A, B], {A: Report(), B: Report()})


def in_doubt(version: int = 0) -> Report:
    return Report(in_use=True, empty=False, in_doubt=True, monitor_version=version, waiting_for="others")


def test_a_monitor_in_doubt_starts_after_the_other_two_unless_one_of_them_knows_less_and_waits() -> None:
    waits = partial(rules.monitor_waits_in_doubt, 7, C, [A, B])
    alone, voting = running(quorum=0), running(quorum=2)
    assert waits({A: alone}) and waits({A: alone, B: alone}) and waits({A: in_doubt(6)})
    assert not waits({A: voting, B: voting})
    assert not waits({A: alone, B: Report(waiting_for="others")})
    assert waits({A: in_doubt(8), B: replace(in_doubt(6), monitor_started=True)})


def test_of_three_monitors_in_doubt_only_the_one_that_knows_least_waits() -> None:
    for versions in itertools.product((5, 6, 7), repeat=3):
        waiting = []
        for node, version in (known := dict(zip((A, B, C), versions, strict=True))).items():
            others = {peer: in_doubt(known[peer]) for peer in known if peer != node}
            waiting += [version] if rules.monitor_waits_in_doubt(version, node, list(others), others) else []
        assert waiting == [min(versions)]


def test_an_osd_in_doubt_starts_once_every_group_has_done_without_it_or_nobody_is_left_to_ask() -> None:
    waits = partial(rules.osd_waits_in_doubt, 7, C, [A, B])
    alone = running(all_groups("undersized+peered", (0,)))
    assert not waits({A: alone})
    assert waits({A: replace(alone, in_doubt=True)})
    assert waits({A: running(all_groups("active+clean"))})
    down = {A: running(all_groups("down", (0,)))}
    assert (
        waits(down) and waits(down | {B: Report(in_use=True, empty=False)}) and waits(down | {B: running()})
    )
    assert not waits(down | {B: Report(waiting_for="others")})
    assert waits(down | {B: in_doubt(8)}) and not waits(down | {B: in_doubt(7)})


def test_disks_have_been_compared_only_when_every_witness_took_part_or_was_emptied() -> None:
    waits = partial(rules.comparison_waits, C, [A, B])
    two = {A: running(all_groups("undersized+peered", (0, 2))), C: replace(running(), in_doubt=True)}
    assert waits(two) and waits(two | {B: in_doubt()}) and waits(two | {B: replace(running(), osd_epoch=9)})
    assert waits(two | {A: running(all_groups("peering")), B: running()})
    assert not waits(two | {B: Report()})
    assert not waits(two | {A: running(all_groups("active"))})


def test_two_copies_are_enough_again_if_the_node_that_demanded_three_was_emptied() -> None:
    two = {A: running(all_groups("undersized+peered", (0, 1))), B: running()}
    abandoned = partial(rules.comparison_was_abandoned, [A, B, C])
    assert abandoned(two | {C: Report()}) and not abandoned(two) and not abandoned(two | {C: in_doubt()})


def test_the_node_that_fills_first_decides_the_room() -> None:
    groups = tuple(
        replace(group, acting=(0, 1, 2 + n % 2)) for n, group in enumerate(all_groups("active+clean"))
    )
    sizes = {A: 900, B: 1000, C: 400, D: 1000}  # C and D each hold half of the objects
    reports = {node: replace(running(), disk_bytes=1000, capacity_bytes=size) for node, size in sizes.items()}
    assert rules.room(reports | {A: replace(reports[A], groups=groups)}) == (1000, 800, 32 * 100)


def test_a_node_that_was_given_up_still_counts_for_what_could_fit() -> None:
    """N2920."""
    groups = tuple(replace(group, up=(0, 1, 2)) for group in all_groups("active+clean"))
    reports = {node: replace(running(groups), disk_bytes=900) for node in (A, B, C)}
    assert [rules.room_of_all(nodes, reports) for nodes in (3, 4)] == [900, 1200]


def test_room_is_ample_only_if_the_nodes_that_are_away_have_it_too_and_all_groups_are_counted() -> None:
    def is_ample(states: str, when_whole: int) -> bool:
        reports = {A: running(all_groups(states, (0, 1))), B: running()}
        sized = {node: replace(each, capacity_bytes=1 << 40) for node, each in reports.items()}
        return rules.has_ample_room(sized, when_whole)

    assert is_ample("active+undersized", 1 << 40)
    assert not is_ample("active+undersized", 2 * rules.AMPLE_BYTES)
    assert not is_ample("active+undersized", 0) and not is_ample("peering", 1 << 40)


def test_the_node_that_has_gone_longest_without_erasing_goes_first() -> None:
    reports = {node: replace(running(), unerased_s=age) for node, age in ((A, 25), (B, 70), (C, 12))}
    assert [rules.has_waited_longest(node, reports) for node in (A, B, C)] == [False, True, False]


def test_missing_copies_fit_only_if_any_one_node_could_take_them_all() -> None:
    whole, short = all_groups("active+clean")[:30], all_groups("active+undersized", (1, 2))[30:]

    def fit(capacity: int) -> bool:
        reports = {A: running(whole), B: running(short), C: running()}
        return rules.missing_copies_fit({n: replace(r, capacity_bytes=capacity) for n, r in reports.items()})

    assert [fit(3999), fit(4000)] == [False, True]


def test_missing_copies_are_not_thought_to_fit_while_some_groups_go_unreported() -> None:
    some = all_groups("active+undersized", (0, 1))[:25]
    assert not rules.missing_copies_fit({A: replace(running(some), capacity_bytes=3000)})


def test_a_node_with_a_hung_disk_steps_aside_only_for_two_with_prompt_ones() -> None:
    prompt, slow = Report(disk_wait_s=0.5), Report(disk_wait_s=4)
    assert rules.can_spare_a_node({A: prompt, B: prompt})
    assert not rules.can_spare_a_node({A: prompt, B: slow})
    assert not rules.can_spare_a_node({A: prompt})
