"""An etcd node that has restarted votes only once it has caught up, whatever its disk holds."""

import contextlib
import signal
from collections.abc import Callable
from typing import Any

import pytest

from kinmul.config import Node
from kinmul.errors import Unavailable
from kinmul.launch.replication.credentials import Credentials
from kinmul.launch.replication.etcd import Etcd
from tests.launch.ledgers import Ledgers, until


def patiently(ledgers: Ledgers, use: Callable[[Etcd], Any], *members: Node) -> Any:
    etcd = Etcd(members or ledgers.etcds, Credentials.within(ledgers.folder(ledgers.replicas[0])))
    return until("etcd to answer", lambda: [use(etcd)])[0]


def voters(ledgers: Ledgers) -> dict[str, str]:
    members = patiently(ledgers, lambda etcd: etcd.call("cluster/member/list"))["members"]
    return {one["name"]: one["ID"] for one in members if "name" in one and not one.get("isLearner")}


@pytest.fixture(autouse=True)
def three_voters(ledgers: Ledgers) -> None:
    until("three voters", lambda: len(voters(ledgers)) == 3)


def test_each_in_turn_rejoins_as_a_new_member_and_nothing_is_forgotten(ledgers: Ledgers) -> None:
    patiently(ledgers, lambda etcd: etcd.put("/kept", "yes"))
    with ledgers.under_load():
        for node in ledgers.etcds:
            before = voters(ledgers)[node.name]
            ledgers.kill(node)
            ledgers.start(node)
            until(
                "a new ID", lambda node=node, before=before: voters(ledgers).get(node.name, before) != before
            )
            assert patiently(ledgers, lambda etcd: etcd.read("/kept"), node) == {"": "yes"}
    assert not ledgers.lost()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_it_makes_no_majority_with_a_member_that_lags(ledgers: Ledgers, disk: str) -> None:
    knowing, returning, lagging = ledgers.etcds
    if disk == "old":
        ledgers.snapshot(returning)
    ledgers.signal(signal.SIGSTOP, lagging)
    patiently(ledgers, lambda etcd: etcd.put(f"/{disk}", "yes"), knowing)
    ledgers.kill(knowing, returning)
    ledgers.roll_back(returning) if disk == "old" else ledgers.empty(returning)
    ledgers.start(returning)
    ledgers.signal(signal.SIGCONT, lagging)

    etcd = Etcd([returning, lagging], Credentials.within(ledgers.folder(lagging)))
    answers = []
    for _ in range(8):  # each takes a second to time out, which is as long as an election
        with contextlib.suppress(Unavailable):
            answers.append(etcd.read(f"/{disk}"))
    assert answers == []

    ledgers.revive()
    assert not ledgers.lost()


def test_the_primary_is_replaced_and_rejoins_while_the_first_etcd_node_stays_dead(ledgers: Ledgers) -> None:
    primary, *_ = ledgers.roles()
    ledgers.kill(ledgers.etcds[0], primary)
    ledgers.write()
    ledgers.start(primary)
    ledgers.await_whole()
    assert "patroni exited" not in ledgers.said(primary)
