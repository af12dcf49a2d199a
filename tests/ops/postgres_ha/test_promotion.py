"""The rule for promotion, against every way in which a commit can be spread and one disk can forget it."""

from itertools import combinations, product

import pytest

from kinmul.ledger.positions import Standby
from kinmul.ops.postgres_ha.losses import EMPTY, possible_loss
from kinmul.ops.postgres_ha.promotion import accept_loss, choose
from tests.ops.ledgers import configuration

BEFORE, AFTER = (1, 100), (1, 200)


@pytest.mark.parametrize("count", [2, 3, 4, 5])
def test_whoever_is_chosen_holds_the_commit(count: int) -> None:
    names, standbys = [str(index) for index in range(count)], count // 2
    statuses = product(["absent", "suspect", "trusted"], repeat=count)
    for holders, status in product(combinations(names, standbys + 1), statuses):
        states = dict(zip(names, status, strict=True))
        for forgetful in [None, *(name for name in names if states[name] == "suspect")]:
            voters = {
                name: Standby(AFTER if name in holders and name != forgetful else BEFORE, state == "suspect")
                for name, state in states.items()
                if state != "absent"
            }
            for candidate in voters:
                chosen = choose(candidate, voters, count)
                if chosen is None:
                    assert "absent" in status and status.count("trusted") < count - standbys
                else:
                    assert voters[chosen].position == AFTER


def test_a_later_timeline_beats_a_longer_log() -> None:
    voters = {
        "deposed": Standby((1, 900), True),
        "a": Standby((2, 300), True),
        "b": Standby((2, 300), True),
    }
    assert choose("deposed", voters, 3) != "deposed"
    assert choose("b", voters, 3) == "b"


@pytest.mark.parametrize("count", [2, 3, 4, 5])
def test_empty_disks_are_a_possible_loss_exactly_if_a_commit_could_have_missed_all_others(count: int) -> None:
    names = [str(index) for index in range(count)]
    for status in product(["absent", "empty", "data"], repeat=count):
        states = dict(zip(names, status, strict=True))
        voters = {name: Standby(BEFORE, True) for name in names if states[name] == "data"}
        missed = any(not voters.keys() & holders for holders in combinations(names, count // 2 + 1))
        voters |= {name: EMPTY for name in names if states[name] == "empty"}
        assert bool(possible_loss(voters, names, BEFORE)) == missed


def test_a_machine_that_does_not_reach_etcd_may_go_on_to_accept_a_stores_loss() -> None:
    assert accept_loss(configuration(3)) is None
