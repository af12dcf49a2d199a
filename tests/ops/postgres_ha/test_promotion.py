"""The rule for promotion, against every way in which a commit can be spread and one disk can forget it."""

from itertools import combinations, product
from unittest.mock import Mock

import pytest

from kinmul.bundled.postgres import losses, promotion
from kinmul.bundled.postgres.losses import EMPTY, possible_loss
from kinmul.bundled.postgres.promotion import accept_loss, choose
from kinmul.errors import Refused
from kinmul.ledger.replicas import positions
from kinmul.ledger.replicas.positions import MarksOf, Standby
from kinmul.ops import doctor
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


@pytest.mark.parametrize("election_waits", [False, True])
@pytest.mark.parametrize(
    ("leading", "others", "better"),
    [
        (MarksOf(4, 4, 4), [MarksOf(8, 8, 8)] * 2, "ledger-1 and ledger-2"),
        (MarksOf(4, 4, 4), [MarksOf(4, 4, 4), MarksOf(8, 8, 8)], "ledger-2"),
        (MarksOf(4, 9, 4), [None, MarksOf(8, 8, 8)], "ledger-2"),  # the old one went on without the store
        (MarksOf(4, 4, 4, 8), [None, MarksOf(4, 8, 8)], "ledger-2"),  # only a coordinator is the witness
        (MarksOf(4, 4, 4), [None, MarksOf(4, 8, 8)], None),  # a deposed primary's number, never confirmed
        (MarksOf(4, 4, 4), [None, MarksOf(4, 8, 8, confirmed=8)], "ledger-2"),  # only that disk is
        (MarksOf(9, 9, 9, gaps=((4, 9),)), [None, MarksOf(4, 8, 8, confirmed=8)], "ledger-2"),
        (MarksOf(4, 9, 4, gaps=((8, 9),)), [None, MarksOf(4, 8, 4, confirmed=8)], None),  # it only lags
        (MarksOf(8, 8, 8), [MarksOf(4, 4, 4), MarksOf(8, 8, 8)], None),
        (MarksOf(9, 9, 4, 8), [MarksOf(9, 9, 4, 8)] * 2, None),  # all three have leapt over a lost number
    ],
)
def test_no_loss_is_accepted_while_a_node_has_what_would_be_lost(
    monkeypatch: pytest.MonkeyPatch,
    election_waits: bool,
    leading: MarksOf,
    others: list[MarksOf | None],
    better: str | None,
) -> None:
    """An old disk that has served is on a later timeline than the right ones."""
    config, accept = configuration(3), Mock()
    first, *rest = nodes = config.nodes_of("ledger")
    held = dict(zip(nodes, [leading, *others], strict=True))
    standbys = {node: Standby((2, 900), True) for node in rest if held[node]}
    standbys |= {first: Standby((3, 300), True)} if election_waits else {}
    monkeypatch.setattr(positions, "standby", lambda _, node: standbys.get(node))
    monkeypatch.setattr(positions, "marks", lambda _, node: held[node])
    monkeypatch.setattr(positions, "size", lambda _, node: int(node == first and not election_waits))
    monkeypatch.setattr(promotion, "awaited_loss", lambda *_: "its disks are old" if election_waits else None)
    for name, stand_in in ("confirmed", Mock()), ("await_commit", Mock()), ("accept", accept):
        monkeypatch.setattr(losses, name, stand_in)
    said = " ".join(doctor._failover(config))
    if better:
        with pytest.raises(Refused, match=f"stop ledger-0 .* do that with {better} instead"):
            accept_loss(config)
    else:
        accept_loss(config)
    assert accept.called == (election_waits and not better)
    assert ("lacks confirmed changes" in said) == bool(better)
