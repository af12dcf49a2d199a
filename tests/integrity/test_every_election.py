"""Three replicas of the ledger, in every order of stops, crashes, old and empty disks, starts and elections.

The elections use the real rules. A log is a tuple of records, each a timeline and a change, or 0 for none.
etcd is taken to have forgotten how far the log had come, and the store's marks are left out too.
"""

import itertools
from typing import NamedTuple

import pytest

from kinmul.bundled.postgres import losses, promotion
from kinmul.ledger.replicas.positions import Standby

CHANGES, LAST_TIMELINE = 2, 4
NAMES = "abc"
FIRST_LOG = ((2, 0),)


class Replica(NamedTuple):
    role: str = "standby"  # or "down", "primary", or "deposed" for a primary that does not know it
    log: tuple = FIRST_LOG
    suspect: bool = False
    forgetful: bool = False  # it is on an old or an empty disk, and has not caught up

    @property
    def changes(self):
        return frozenset(change for _, change in self.log if change)

    @property
    def vote(self):
        return Standby((self.log[-1][0], len(self.log)), self.suspect) if self.log else losses.EMPTY


class State(NamedTuple):
    nodes: tuple = (Replica("primary"), Replica(), Replica())
    timeline: int = 2
    written: int = 0
    confirmed: frozenset = frozenset()
    served_without: frozenset = frozenset()  # the confirmed changes that a serving primary lacked
    witnessed: frozenset = frozenset()  # those that are known beyond these machines; see test_two_ledgers.py

    def changing(self, index, **fields):
        nodes = [each._replace(**fields) if at == index else each for at, each in enumerate(self.nodes)]
        return self._replace(nodes=tuple(nodes))


def faults(state, index, bad_disks):
    node = state.nodes[index]
    if node.role != "down":
        yield state.changing(index, role="down")
        yield state.changing(index, role="down", suspect=True)
        return
    yield state.changing(index, role="standby")
    if sum(each.forgetful for each in state.nodes) - node.forgetful < bad_disks:
        for kept in range(len(node.log)):
            yield state.changing(index, role="standby", log=node.log[:kept], suspect=True, forgetful=True)


def elections(state, index):
    standbys = {
        name: node.vote for name, node in zip(NAMES, state.nodes, strict=True) if node.role == "standby"
    }
    for names in (*itertools.combinations(standbys, 2), standbys):
        voters, own = {name: standbys[name] for name in names}, NAMES[index]
        if promotion.choose(own, voters, 3) == own and not losses.possible_loss(voters, NAMES, (0, 0)):
            nodes = [
                each._replace(role="deposed") if each.role == "primary" else each for each in state.nodes
            ]
            after = state._replace(nodes=tuple(nodes), timeline=state.timeline + 1)
            log = *nodes[index].log, (after.timeline, 0)
            yield after.changing(index, role="primary", log=log, suspect=False, forgetful=False)


def following(state, index, primary):
    """The primary answers, and confirms, once a standby has all of its log."""
    node = state.nodes[index]
    if not (node.changes & state.confirmed) - primary.changes:  # or else `losses.holds_more` keeps the disk
        after = state.changing(index, log=primary.log, suspect=False, forgetful=False)
        yield after._replace(
            confirmed=state.confirmed | primary.changes, served_without=state.confirmed - primary.changes
        )


def steps_from(state, bad_disks, thawing):
    primary = next((each for each in state.nodes if each.role == "primary"), None)
    for index, node in enumerate(state.nodes):
        yield from faults(state, index, bad_disks)
        if node.role in ("primary", "deposed") and state.written < CHANGES:
            log = *node.log, (node.log[-1][0], state.written + 1)
            yield state.changing(index, log=log)._replace(written=state.written + 1)
        if node.role == "standby" and state.timeline < LAST_TIMELINE:
            yield from elections(state, index)
        if node.role == "standby" and primary:
            yield from following(state, index, primary)
        if node.role == "deposed" and thawing and not primary:
            yield state.changing(index, role="primary")


def every_state(bad_disks, *, thawing=False):
    """So many disks may have forgotten at once. With `thawing`, a deposed primary may take a free lock."""
    return reachable(lambda state: steps_from(state, bad_disks, thawing))


def reachable(steps):
    waiting, known = [State()], set()
    for state in waiting:
        yield state
        for after in steps(state):
            if (unnamed := after._replace(nodes=tuple(sorted(after.nodes)))) not in known:
                known.add(unnamed)
                waiting.append(unnamed)


def test_with_one_bad_disk_at_a_time_no_primary_serves_without_a_confirmed_change():
    states = list(every_state(1))
    assert any(each.timeline == LAST_TIMELINE and len(each.confirmed) == CHANGES for each in states)
    assert not [each for each in states if each.served_without][:1]


def test_two_bad_disks_are_left_to_the_marks():
    assert any(each.served_without for each in every_state(2))


def test_a_suspect_must_not_count_as_a_full_vote(monkeypatch):
    monkeypatch.setattr(promotion, "is_quorum", lambda voters, _: len(voters) >= 2)
    assert any(each.served_without for each in every_state(1))


def test_after_a_thawed_primary_has_taken_the_lock_one_disk_still_has_every_confirmed_change():
    for state in every_state(0, thawing=True):
        assert any(node.changes >= state.confirmed for node in state.nodes), state


@pytest.mark.parametrize("thawing", [False, True])
def test_only_after_that_can_a_disk_be_elected_that_lacks_one(thawing):
    def is_misled(state):
        elected = (
            each for each in state.nodes if each.role == "primary" and each.log[-1][0] == state.timeline
        )
        return any(state.confirmed - each.changes for each in elected)

    assert any(map(is_misled, every_state(0, thawing=thawing))) == thawing
