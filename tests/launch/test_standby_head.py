"""With --replicated, a second head takes over from one that is lost, and only then."""

import time

import pytest

from kinmul.errors import Unavailable
from kinmul.launch import head_node
from kinmul.ledger import heads, members
from kinmul.ledger.visit import visit
from tests.cluster import Cluster, running, wait_until
from tests.launch.products import multiplies


@pytest.fixture(scope="module")
def cluster():
    with running(workers=2, replicated=True) as started:
        yield started


def beat(cluster: Cluster) -> int:
    try:
        with visit(cluster.config) as connection:
            return connection.execute("SELECT beat FROM head").fetchall()[0][0]
    except Unavailable:
        return -1


def actors(cluster: Cluster) -> set[str]:
    return {member.actor for member in members.registered(cluster.config)}


def test_replicated_means_no_role_has_a_single_node(cluster):
    counts = {role: len(cluster.role(role)) for role in ("ledger", "etcd", "store", "head", "coordinator")}
    assert counts == {"ledger": 3, "etcd": 3, "store": 3, "head": 2, "coordinator": 2}
    assert len(cluster.url.split(",")) == 2


def test_the_standby_takes_over_from_a_frozen_head_which_then_stands_by(cluster):
    first, before = heads.current(cluster.config), actors(cluster)
    cluster[first.name].freeze()
    wait_until(lambda: heads.current(cluster.config).name != first.name, "the takeover")
    second = heads.current(cluster.config)
    wait_until(lambda: not actors(cluster) & before, "the workers to move")
    cluster[first.name].thaw()
    for coordinator in 0, 1:
        cluster.wait_for_state("live", coordinator=coordinator)
    assert multiplies(cluster)
    assert heads.current(cluster.config) == second

    cluster[second.name].kill()
    wait_until(lambda: heads.current(cluster.config).name == first.name, "the takeover back")
    assert heads.current(cluster.config) != first
    cluster[second.name].restart()
    assert multiplies(cluster)


def test_an_outage_of_the_ledger_longer_than_the_lease_does_not_depose_the_head(cluster):
    head, before = heads.current(cluster.config), beat(cluster)
    holder = cluster[head.name]
    (standby,) = [node for node in cluster.role("head") if node is not holder]
    for node in *cluster.role("etcd"), *cluster.role("ledger"):
        node.freeze()
    wait_until(lambda: beat(cluster) < 0, "the outage")
    time.sleep(head_node.LEASE_S + 2)  # the length of the fault, not a wait for anything
    holder.freeze()  # the standby is the first to reach the ledger again
    for node in *cluster.role("etcd"), *cluster.role("ledger"):
        node.thaw()
    wait_until(lambda: beat(cluster) >= 0, "the ledger")
    time.sleep(head_node.LEASE_S / 4)
    holder.thaw()
    wait_until(lambda: beat(cluster) > before + 3, "renewals")
    assert standby.alive
    assert heads.current(cluster.config) == head
