"""An etcd node that has restarted votes only once it has caught up, whatever its disk holds."""

import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from kinmul.bundled.postgres.etcd import Etcd
from kinmul.bundled.postgres.peer_probe import PeerProbe
from kinmul.config import Node
from kinmul.supervision.credentials import Credentials, issue
from tests.ops.ledgers import Ledgers, configuration, until


def retrying(ledgers: Ledgers, use: Callable[[Etcd], Any], *members: Node) -> Any:
    etcd = Etcd(members or ledgers.etcds, Credentials.within(ledgers.folder(ledgers.replicas[0])))
    return until("etcd to answer", lambda: [use(etcd)])[0]


def voters(ledgers: Ledgers) -> dict[str, str]:
    members = retrying(ledgers, lambda etcd: etcd.call("cluster/member/list"))["members"]
    return {one["name"]: one["ID"] for one in members if "name" in one and not one.get("isLearner")}


def cluster_id(ledgers: Ledgers, *members: Node) -> str:
    """From the first answer to a read that needs a majority."""
    return retrying(ledgers, lambda etcd: etcd.call("kv/range", key="AA=="), *members)["header"]["cluster_id"]


@pytest.fixture(autouse=True)
def three_voters(ledgers: Ledgers) -> None:
    until("three voters", lambda: len(voters(ledgers)) == 3)


def test_each_in_turn_rejoins_as_a_new_member_and_nothing_is_forgotten(ledgers: Ledgers) -> None:
    retrying(ledgers, lambda etcd: etcd.put("/kept", "yes"))
    with ledgers.under_load():
        for node in ledgers.etcds:
            before = voters(ledgers)[node.name]
            ledgers.kill(node)
            ledgers.start(node)
            until(
                "a new ID", lambda node=node, before=before: voters(ledgers).get(node.name, before) != before
            )
            assert retrying(ledgers, lambda etcd: etcd.read("/kept"), node) == {"": "yes"}
    assert not ledgers.lost()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_it_makes_no_majority_with_a_member_that_lags(ledgers: Ledgers, disk: str) -> None:
    knowing, returning, lagging = ledgers.etcds
    if disk == "old":
        ledgers.snapshot(returning)
    ledgers.signal(signal.SIGSTOP, lagging)
    retrying(ledgers, lambda etcd: etcd.put(f"/{disk}", "yes"), knowing)
    before = cluster_id(ledgers, knowing)
    ledgers.kill(knowing, returning)
    ledgers.roll_back(returning) if disk == "old" else ledgers.empty(returning)
    ledgers.start(returning)
    ledgers.signal(signal.SIGCONT, lagging)

    # Whatever they answer first would lack the key, so it must not come from the cluster that confirmed it.
    assert cluster_id(ledgers, returning, lagging) != before

    ledgers.revive()
    assert not ledgers.lost()


def test_the_primary_is_replaced_and_rejoins_while_the_first_etcd_node_stays_dead(ledgers: Ledgers) -> None:
    primary, *_ = ledgers.roles()
    ledgers.kill(ledgers.etcds[0], primary)
    ledgers.write()
    ledgers.start(primary)
    ledgers.await_whole()
    assert "patroni exited" not in ledgers.said(primary)


@pytest.mark.parametrize("lost", [0, 2])
def test_two_etcd_nodes_replace_the_primary_although_one_of_them_restarted(
    ledgers: Ledgers, lost: int
) -> None:
    primary, *_ = ledgers.roles()
    ledgers.kill(ledgers.etcds[lost], ledgers.etcds[1], primary)
    ledgers.start(ledgers.etcds[1])
    ledgers.write()
    assert not ledgers.lost()


def test_a_member_that_slept_through_a_new_cluster_joins_that_one(ledgers: Ledgers) -> None:
    sleeper, *others = ledgers.etcds
    ledgers.signal(signal.SIGSTOP, sleeper)
    ledgers.kill(*others)
    ledgers.start(*others)
    new = cluster_id(ledgers, *others)
    ledgers.signal(signal.SIGCONT, sleeper)
    assert cluster_id(ledgers, sleeper) == new


def test_a_node_starts_no_cluster_with_one_that_has_chosen_another(tmp_path: Path) -> None:
    alone = Ledgers(configuration(3), tmp_path)
    first, second, third = alone.etcds
    peer = PeerProbe(second, issue(alone.config, second, tmp_path))
    peer.status = {second.name: "nonce"}
    alone.start(first)
    try:
        until("its proposal", lambda: second.name in peer.ask(first))
        peer.status = {second.name: "nonce", third.name: "another"}
        until("it to wait again", lambda: list(peer.ask(first)) == [first.name])
        assert "starting a new etcd cluster" not in alone.said(first)
    finally:
        alone.kill(first)
