"""With --replicated, a second head takes over from one that is lost, and only then."""

import contextlib
import time

import psutil
import pytest

from kinmul.ledger.records import members
from kinmul.ops.nodes.ray_node import Drivers
from tests.cluster import Cluster, running, wait_until
from tests.ops.products import multiplies


@pytest.fixture(scope="module")
def cluster():
    with running(workers=2, replicated=True) as started:
        yield started


def heads_joined(cluster: Cluster) -> set[str]:
    """By the address that each worker's node gave to `ray start`."""
    words = set()
    for process in [process for node in cluster.workers for process in node.processes()]:
        with contextlib.suppress(psutil.NoSuchProcess):
            words.update(process.cmdline())
    return {head.name for head in cluster.role("head") if f"--address=0.0.0.0:{head.ports[0]}" in words}


def all_live(cluster: Cluster) -> None:
    for coordinator in 0, 1:
        cluster.wait_for_state("live", coordinator=coordinator)


def actors(cluster: Cluster) -> set[str]:
    return {member.actor for member in members.registered(cluster.config)}


def test_replicated_means_no_role_has_a_single_node(cluster):
    counts = {role: len(cluster.role(role)) for role in ("ledger", "etcd", "store", "head", "coordinator")}
    assert counts == {"ledger": 3, "etcd": 3, "store": 3, "head": 2, "coordinator": 2}
    assert len(cluster.url.split(",")) == 2


def test_the_standby_takes_over_from_a_frozen_head_which_then_stands_by(cluster):
    first, second = cluster.role("head")
    for lost, standby in (second, first), (first, second):  # the workers may have begun under either
        before = actors(cluster) if heads_joined(cluster) == {lost.name} else set()
        lost.freeze()
        wait_until(lambda standby=standby: heads_joined(cluster) == {standby.name}, "the takeover")
        wait_until(lambda before=before: not actors(cluster) & before, "the workers to move")
        assert multiplies(cluster)
        lost.thaw()
        all_live(cluster)
        assert multiplies(cluster)
        assert heads_joined(cluster) == {standby.name}

    second.wipe()
    wait_until(lambda: heads_joined(cluster) == {first.name}, "the takeover back")
    assert multiplies(cluster, p=1, q=2, workers=2)
    second.restart()


def test_an_outage_of_the_ledger_and_the_coordinators_moves_no_worker(cluster):
    all_live(cluster)
    before, away = (
        actors(cluster),
        [*cluster.role("etcd"), *cluster.role("ledger"), *cluster.role("coordinator")],
    )
    drivers, heads = Drivers(cluster.config), cluster.config.nodes_of("head")
    for node in away:
        node.freeze()
    wait_until(
        lambda: all(s and not s.coordinators for s in map(drivers.status, heads)), "the heads to notice"
    )
    time.sleep(10)  # the length of the fault, not a wait for anything
    for node in away:
        node.thaw()
    all_live(cluster)
    assert multiplies(cluster)
    assert actors(cluster) == before
