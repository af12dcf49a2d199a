"""When no replica holds data, each of them says so and leaves, in whatever order they find it out."""

import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from kinmul.bundled.postgres import leases
from kinmul.bundled.postgres.etcd import Etcd
from kinmul.config import Node
from tests.ops.ledgers import Ledgers, configuration, running, until


@pytest.fixture
def ledgers(tmp_path: Path) -> Iterator[Ledgers]:
    with running(configuration(3), tmp_path) as started:
        yield started


@pytest.fixture
def etcd(ledgers: Ledgers) -> Etcd:
    return ledgers.etcd()


def stop_and_prolong_its_lease(ledgers: Ledgers, etcd: Etcd, node: Node, disk: str) -> None:
    """Freezes the node. Its key stays until it is replaced, as if all that follows fell within its lease."""
    until(f"{node.name} to say {disk}", lambda: leases.disks(etcd).get(node.name) == disk)
    value = until("its key", lambda: etcd.read(leases.PREFIX).get(node.name))
    ledgers.signal(signal.SIGSTOP, node)
    until("its lease to end", lambda: node.name not in leases.disks(etcd))
    until("etcd", lambda: etcd.put(leases.PREFIX + node.name, value) is None)


def waits_for_a_copy(ledgers: Ledgers, node: Node) -> int:
    return ledgers.said(node).count("will copy the primary's")


def see_refusal(ledgers: Ledgers, *nodes: Node) -> None:
    for node in nodes:
        assert until(f"{node.name} to exit", ledgers.processes[node].poll) == 1
        assert "was emptied" in ledgers.said(node)
        del ledgers.processes[node]


def test_those_misled_by_a_dead_nodes_lease_refuse_when_it_returns_empty(
    ledgers: Ledgers, etcd: Etcd
) -> None:
    last, *misled = ledgers.replicas
    stop_and_prolong_its_lease(ledgers, etcd, last, "data")
    ledgers.kill(*ledgers.replicas)
    ledgers.empty(*ledgers.replicas)
    before = {node: waits_for_a_copy(ledgers, node) for node in misled}
    ledgers.start(*misled)
    until("both to look for its data", lambda: all(waits_for_a_copy(ledgers, n) > before[n] for n in misled))
    ledgers.start(last)
    see_refusal(ledgers, last)
    until("its key to end", lambda: etcd.delete_prefix(leases.PREFIX + last.name) is None)
    see_refusal(ledgers, *misled)


def test_one_that_was_frozen_while_the_others_left_refuses_too(ledgers: Ledgers, etcd: Etcd) -> None:
    frozen, *others = ledgers.replicas
    ledgers.kill(*ledgers.replicas)
    ledgers.empty(*ledgers.replicas)
    ledgers.start(frozen)
    stop_and_prolong_its_lease(ledgers, etcd, frozen, "emptied")
    ledgers.start(*others)
    see_refusal(ledgers, *others)
    until("their leases to end", lambda: leases.disks(etcd).keys() == {frozen.name})
    ledgers.signal(signal.SIGCONT, frozen)
    see_refusal(ledgers, frozen)


def test_a_refusal_does_not_outlast_the_return_of_a_disk(ledgers: Ledgers, etcd: Etcd) -> None:
    found, *others = ledgers.roles()
    ledgers.snapshot(found)
    ledgers.kill(*ledgers.replicas)
    ledgers.empty(*ledgers.replicas)
    ledgers.start(*ledgers.replicas)
    see_refusal(ledgers, *ledgers.replicas)
    until("their leases to end", lambda: not leases.disks(etcd))
    ledgers.start(*others)
    until("both to wait", lambda: len(leases.disks(etcd)) == len(others))
    ledgers.roll_back(found)
    ledgers.revive_and_accept_the_loss()
    assert not ledgers.lost()
