"""N901: a seal that has been used never holds again, whichever nodes answer."""

import itertools

import pytest

from kinmul.bundled.ceph.reports import Report
from kinmul.bundled.ceph.seals import Keeper, Start, is_keeper
from kinmul.config import Node

NODES = [Node(name=f"store-{n}", role="store", host="127.0.0.1", port=7300 + 20 * n) for n in range(5)]


def subsets(nodes):
    return [list(each) for size in range(len(nodes) + 1) for each in itertools.combinations(nodes, size)]


def start(root, node, peers, seal, answering):
    """Also says whether it may go on. Each of the others has been restarted, and so reads its disk."""
    started, reports = Start(node, peers, seal), {}
    for peer in answering:
        (keeper := Keeper(root / peer.name)).note({node: Report(start=started.id)})
        reports[peer] = Report(heard=keeper.heard)
    return started, not started.waits(reports)


@pytest.mark.parametrize(("size", "own"), [(3, 0), (5, 0), (5, 3), (5, 4)])
@pytest.mark.parametrize("first_finds_the_seal", [True, False])
def test_a_seal_never_holds_after_a_later_start_has_gone_on(tmp_path, size, own, first_finds_the_seal):
    node, went_on = NODES[own], 0
    peers = [each for each in NODES[:size] if each != node]
    keepers = peers[:3]
    assert all(is_keeper(each, list(set(NODES[:size]) - {each})) for each in keepers)
    for number, (first, second) in enumerate(itertools.product(subsets(keepers), repeat=2)):
        (root := tmp_path / str(number)).mkdir()
        seal = start(root, node, peers, None, keepers)[0].seal(keepers[0])
        later, goes_on = start(root, node, peers, seal if first_finds_the_seal else None, first)
        enough_answer = keepers[0] in first if size == 3 else len(first) >= 2
        assert later.is_vouched_for == (first_finds_the_seal and enough_answer)
        if goes_on:
            went_on += 1
            assert not start(root, node, peers, seal, second)[0].is_vouched_for
    assert went_on


def test_a_start_waits_until_the_others_have_written_it_down(tmp_path):
    node, *hubs = NODES[:3]
    start(tmp_path, node, hubs, None, hubs)
    unaware = {peer: Report(heard=Keeper(tmp_path / peer.name).heard) for peer in hubs}
    assert Start(node, hubs, None).waits(unaware)


def test_a_late_report_does_not_bring_an_earlier_start_back(tmp_path):
    keeper = Keeper(tmp_path)
    for each in "first", "second", "first":
        keeper.note({NODES[0]: Report(start=each)})
    assert Keeper(tmp_path).heard["store-0"].last == "second"


def test_nodes_of_the_last_version_hold_up_no_start():
    assert not Start(NODES[0], NODES[1:3], None).waits(dict.fromkeys(NODES[1:3], Report()))
