"""Four replicas of the ledger, and three that are growing to four, in the model of test_every_election.py.

The tests allow one change and one election. Run as a module, it allows three elections.
"""

from dataclasses import replace

import pytest

from kinmul.bundled.postgres import growing
from tests.integrity import test_every_election as model
from tests.integrity.test_every_election import Replica, State, elections, faults, reachable, steps_from

FOUR = State((Replica("primary", listed=4), *[Replica(listed=4)] * 3))
GROWING = State((*State().nodes, Replica("standby", (), suspect=True, listed=4, has_held_data=False)))


@pytest.fixture(autouse=True)
def short_histories(monkeypatch):
    monkeypatch.setattr(model, "CHANGES", 1)
    monkeypatch.setattr(model, "LAST_TIMELINE", 3)


def every_state(first, bad_disks=1):
    """The operator may give any replica the longer list when it restarts.

    A replica that goes down is restarted in the same step. That loses no history, since a running one need
    neither vote nor follow.
    """

    def steps(state):
        for after in steps_from(state, bad_disks, thawing=False):
            roles = [node.role for node in after.nodes]
            if "down" not in roles:
                yield after
                continue
            for configured in {after, after.changing(index := roles.index("down"), listed=4)}:
                yield from faults(configured, index, bad_disks)

    return reachable(steps, first)


@pytest.mark.parametrize("dead", range(4))
def test_any_three_elect_a_primary_after_a_power_cut(dead):
    """N1380."""
    state = State((Replica(suspect=True, listed=4),) * 4).changing(dead, role="down")
    assert all(any(elections(state, index)) for index in range(4) if index != dead)


def is_misled(state):
    """Whether a replica that lacks a confirmed change was elected, even if nobody follows it yet."""
    return any(state.confirmed - node.changes for node in state.nodes if node.role == "primary")


def loses_a_change(first, bad_disks=1):
    return any(map(is_misled, every_state(first, bad_disks)))


@pytest.mark.parametrize("first", [FOUR, GROWING], ids=["four", "growing"])
def test_with_one_bad_disk_at_a_time_no_replica_is_elected_without_a_confirmed_change(first):
    states = list(every_state(first))
    assert any(each.timeline == model.LAST_TIMELINE and each.confirmed for each in states)
    assert not [each for each in states if is_misled(each)][:1]


def test_two_bad_disks_are_left_to_the_marks():
    assert loses_a_change(FOUR, bad_disks=2)


def test_the_newcomer_must_not_vote_before_it_has_held_data(monkeypatch):
    monkeypatch.setattr(growing, "empty_voters", lambda disks, _: [n for n in disks if disks[n] != "data"])
    assert loses_a_change(GROWING)


def test_it_must_not_copy_from_a_primary_that_does_not_list_it(monkeypatch):
    monkeypatch.setattr(growing, "awaited", lambda *_: [])
    assert loses_a_change(GROWING)


@pytest.mark.parametrize("is_careless", [False, True])
def test_after_it_has_copied_no_replica_with_the_shorter_list_may_be_elected(monkeypatch, is_careless):
    """One replica was silent meanwhile, and returns with the old configuration."""
    monkeypatch.setattr(model, "LAST_TIMELINE", 4)
    if is_careless:
        vote = Replica.vote.fget
        monkeypatch.setattr(Replica, "vote", property(lambda node: replace(vote(node), listed=0)))
    assert loses_a_change(FOUR.changing(2, listed=3), bad_disks=0) == is_careless


if __name__ == "__main__":
    model.CHANGES, model.LAST_TIMELINE = 1, 5
    assert not loses_a_change(GROWING)
