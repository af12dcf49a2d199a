"""A node that reaches etcd, but not those whom it must serve, does not keep the leader's lock."""

import signal
from collections.abc import Iterator

import pytest

from kinmul.bundled.postgres import patroni
from kinmul.ledger.replicas import heartbeats
from tests.cluster import local_configuration
from tests.ops.ledgers import running, until
from tests.ops.sick_ledgers import BehindAFirewall, await_successor, await_trusted, own_network


@pytest.fixture(scope="module")
def shared(tmp_path_factory: pytest.TempPathFactory) -> Iterator[BehindAFirewall]:
    with own_network():
        config = local_configuration({"ledger": 3, "etcd": 3, "coordinator": 1, "head": 1, "store": 1})
        with running(config, tmp_path_factory.mktemp("ledgers"), BehindAFirewall) as started:
            yield started


def test_a_primary_that_is_cut_off_from_the_standbys_gives_way(ledgers: BehindAFirewall) -> None:
    await_trusted(ledgers)
    primary, *standbys = ledgers.roles()
    with ledgers.under_load():
        ledgers.write(5)
        with ledgers.cut(primary, *standbys):
            await_successor(ledgers, primary)


@pytest.mark.parametrize("only", ["", "tcp flags & syn == syn"], ids=["all", "new connections"])
def test_a_primary_that_is_cut_off_from_the_coordinators_gives_way(
    ledgers: BehindAFirewall, only: str
) -> None:
    """Even if only new connections are dropped, as by a wrong rule in a stateful firewall."""
    await_trusted(ledgers)
    primary, *_ = ledgers.roles()
    [coordinator] = ledgers.config.nodes_of("coordinator")
    until("a heartbeat", lambda: heartbeats.heard(ledgers.config, primary, 5))
    with ledgers.under_load(), ledgers.cut(primary, coordinator, only=only):
        await_successor(ledgers, primary)


def test_a_candidate_that_is_cut_off_from_the_others_gives_way(ledgers: BehindAFirewall) -> None:
    await_trusted(ledgers)
    primary, other, lonely = ledgers.roles()
    etcd = ledgers.etcd()
    with ledgers.cut(lonely, primary, other):
        until("it to say that it is not ready", lambda: not (ledgers.folder(lonely) / "ready").exists())
        ledgers.write()
        ledgers.signal(signal.SIGSTOP, other)  # so that it loses the race for the lock
        ledgers.processes[primary].terminate()
        ledgers.processes.pop(primary).wait(60)
        until("it to take the lock", lambda: patroni.leader(etcd) == lonely.name)
        ledgers.wake(primary, other)
        await_successor(ledgers, lonely)
