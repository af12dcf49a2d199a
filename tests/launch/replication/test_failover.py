"""Whatever strikes the primary, another takes over and holds every confirmed commit."""

import signal

from kinmul.launch.replication import patroni, presence
from kinmul.ledger import durability
from tests.launch.ledgers import Ledgers, until


def test_a_killed_primary_is_replaced_and_rejoins(ledgers: Ledgers) -> None:
    primary, *_ = ledgers.roles()
    with ledgers.under_load():
        ledgers.write(20)
        ledgers.kill(primary)
        ledgers.write(20)
    assert not ledgers.lost()
    assert any(primary.name in problem for problem in durability.problems(ledgers.config))

    ledgers.start(primary)
    ledgers.await_whole()
    until("full health", lambda: all("tmpfs" in problem for problem in durability.problems(ledgers.config)))


def test_a_primary_that_restarts_within_its_leases_makes_way(ledgers: Ledgers) -> None:
    primary, *_ = ledgers.roles()
    before, etcd = ledgers.said(primary), ledgers.etcd()
    ledgers.kill(primary)
    for key, value in {presence.PREFIX + primary.name: "data", patroni.LEADER_KEY: primary.name}.items():
        until("etcd", lambda key=key, value=value: etcd.put(key, value) is None)  # leases that never end
    ledgers.start(primary)
    ledgers.await_whole()
    assert "letting the others elect" in ledgers.said(primary).removeprefix(before)
    assert not ledgers.lost()


def test_a_frozen_primary_is_replaced_and_confirms_nothing_when_it_thaws(ledgers: Ledgers) -> None:
    primary, *_ = ledgers.roles()
    with ledgers.under_load():
        ledgers.write(20)
        ledgers.signal(signal.SIGSTOP, primary)
        ledgers.write(20)
        ledgers.signal(signal.SIGCONT, primary)
        ledgers.await_whole()
    assert not ledgers.lost()


def test_a_primary_with_commits_that_no_standby_has_is_rewound(ledgers: Ledgers) -> None:
    primary, *standbys = ledgers.roles()
    ledgers.cut_off(*standbys)
    ledgers.ask("SET synchronous_commit = local; INSERT INTO facts SELECT generate_series(-50000, -1)")
    ledgers.kill(primary)
    ledgers.signal(signal.SIGCONT, *standbys)
    ledgers.write(5)
    ledgers.start(primary)
    ledgers.await_whole()
    assert ledgers.ask("SELECT count(*) FROM facts WHERE number < 0", primary) == [0]


def test_all_nodes_killed_at_once_come_back_with_every_commit(ledgers: Ledgers) -> None:
    with ledgers.under_load():
        ledgers.write(20)
        ledgers.kill(*ledgers.config.nodes)
        ledgers.start(*ledgers.config.nodes)
        ledgers.await_whole()
    assert not ledgers.lost()


def test_all_nodes_stop_when_asked_and_carry_on_later(ledgers: Ledgers) -> None:
    for group in (ledgers.replicas, ledgers.etcds):
        for node in group:
            ledgers.processes[node].terminate()
        assert [ledgers.processes.pop(node).wait(60) for node in group] == [0, 0, 0]
    ledgers.revive()
    assert not ledgers.lost()
