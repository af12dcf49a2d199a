"""The replicas of the ledger, in every order of stops, crashes, old and empty disks, starts and elections.

The elections use the real rules. A log is a tuple of records, each a timeline and a change, or 0 for none.
etcd is taken to have forgotten how far the log had come, and the store's marks are left out too.
The tests here are of three replicas, and test_four_ledgers.py has those of four.
"""

import itertools
from typing import NamedTuple

import pytest

from kinmul.bundled.postgres import growing, losses, promotion
from kinmul.ledger.replicas.positions import Standby

CHANGES, LAST_TIMELINE = 2, 4
NAMES = "abcd"
FIRST_LOG = ((2, 0),)


class Replica(NamedTuple):
    role: str = "standby"  # or "down", "primary", or "deposed" for a primary that does not know it
    log: tuple = FIRST_LOG
    suspect: bool = False
    forgetful: bool = False  # it is on an old or an empty disk, and has not caught up
    listed: int = 3  # how many replicas its configuration lists
    has_held_data: bool = True

    @property
    def changes(self):
        return frozenset(change for _, change in self.log if change)

    @property
    def vote(self):
        if not self.log:
            return losses.EMPTY
        return Standby((self.log[-1][0], len(self.log)), self.suspect, listed=self.listed)

    @property
    def disk(self):
        return "data" if self.log else "emptied" if self.has_held_data else "new"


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
    own, listed = NAMES[index], NAMES[: state.nodes[index].listed]
    standbys = {name: node for name, node in zip(listed, state.nodes, strict=False) if node.role == "standby"}
    empty = growing.empty_voters({name: node.disk for name, node in standbys.items()}, listed)
    votes = {name: node.vote for name, node in standbys.items() if node.log or name in empty}
    for names in (each for size in (2, 3, 4) for each in itertools.combinations(votes, size)):
        voters = {name: votes[name] for name in names}
        is_chosen = promotion.choose(own, voters, len(listed)) == own
        if is_chosen and not losses.possible_loss(voters, listed, (0, 0)):
            nodes = [
                each._replace(role="deposed") if each.role == "primary" else each for each in state.nodes
            ]
            after = state._replace(nodes=tuple(nodes), timeline=state.timeline + 1)
            log = *nodes[index].log, (after.timeline, 0)
            yield after.changing(index, role="primary", log=log, suspect=False, forgetful=False)
            return


def may_copy(state, index):
    """Any one of the others may fail to answer."""
    names = NAMES[: state.nodes[index].listed]
    if not growing.is_newcomer(NAMES[index], names):
        return True
    others = dict(zip(names[:-1], state.nodes, strict=False))
    primary = next(name for name in others if others[name].role == "primary")
    listed = {name: node.listed * bool(node.log) for name, node in others.items()}
    return any(not growing.awaited(each, primary) for each in (listed, *(listed | {n: 0} for n in others)))


def following(state, index, primary):
    """The primary answers, and confirms, once enough of the standbys that it lists have all of its log."""
    node = state.nodes[index]
    if (node.changes & state.confirmed) - primary.changes:  # `losses.holds_more` keeps the disk
        return
    if not (node.log or may_copy(state, index)):
        return
    after = state.changing(index, log=primary.log, suspect=False, forgetful=False, has_held_data=True)
    level = sum(each.role == "standby" and each.log == primary.log for each in after.nodes[: primary.listed])
    if level >= primary.listed // 2:
        after = after._replace(
            confirmed=state.confirmed | primary.changes, served_without=state.confirmed - primary.changes
        )
    yield after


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


def unnamed(state):
    """The first three replicas obey the same rules, so their names do not matter."""
    return state._replace(nodes=(*sorted(state.nodes[:3]), *state.nodes[3:]))


def reachable(steps, first=None, same=unnamed):
    """Yields every state that `steps` can lead to, but only one of those for which `same` gives the same."""
    waiting, known = [first or State()], set()
    for state in waiting:
        yield state
        for after in steps(state):
            if (key := same(after)) not in known:
                known.add(key)
                waiting.append(after)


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
