"""Whether two replicas that return from a power cut could elect a primary without the third.

The model of elections gets a witness on other machines, which stands for the store, the coordinators and the
workers together. It is better than they are, since it never forgets. But it can be away.
"""

from unittest.mock import patch

from kinmul.bundled.postgres import promotion
from tests.integrity.test_every_election import (
    CHANGES,
    LAST_TIMELINE,
    Replica,
    State,
    elections,
    reachable,
    steps_from,
)


def witnessed_steps(state, *, may_be_away):
    for after in steps_from(state, bad_disks=1, thawing=False):
        if after.confirmed != state.confirmed:
            yield after._replace(witnessed=after.confirmed)
        if after.confirmed == state.confirmed or may_be_away:
            yield after


def vouched_elections(state):
    """Two suspects suffice if the candidate has all that the witness knows of."""
    if state.timeline == LAST_TIMELINE or sum(node.role == "standby" for node in state.nodes) < 2:
        return []
    vouched = (at for at, node in enumerate(state.nodes) if node.changes >= state.witnessed)
    with patch.object(promotion, "is_quorum", lambda voters, _: len(voters) >= 2):
        return [after for index in vouched for after in elections(state, index)]


def vouching_loses_a_change(*, may_be_away):
    states = reachable(lambda at: [*witnessed_steps(at, may_be_away=may_be_away), *vouched_elections(at)])
    return any(each.served_without for each in states)


def test_two_sound_replicas_of_three_elect_no_primary_after_a_power_cut():
    """N1380, which is a stated limit of three replicas. The next test shows why."""
    assert not any(elections(State((Replica(suspect=True), Replica(suspect=True), Replica("down"))), 0))


def test_whatever_those_two_and_the_witness_hold_they_could_also_hold_after_a_loss():
    """So every rule that elects one of them loses a confirmed change to one old disk."""
    sound, lossy = set(), set()
    for state in reachable(lambda at: witnessed_steps(at, may_be_away=True)):
        back = [node for node in state.nodes if node.role != "down"]
        if [(node.role, node.suspect) for node in back] == [("standby", True)] * 2:
            known = *sorted(node.log for node in back), state.witnessed
            can_go_on = state.written < CHANGES and state.timeline < LAST_TIMELINE
            if state.confirmed - back[0].changes - back[1].changes:
                lossy.add(known)
            elif can_go_on and not any(node.forgetful for node in state.nodes):
                sound.add(known)
    assert sound and sound <= lossy


def test_a_witness_cannot_vouch_for_them_if_changes_are_confirmed_while_it_is_away():
    assert vouching_loses_a_change(may_be_away=True)


def test_it_could_if_every_change_waited_for_it():
    assert not vouching_loses_a_change(may_be_away=False)
