"""An emptied replica catches up from the others, and never stands in for them."""

from pathlib import Path

from kinmul.supervision import history
from tests.ops.ledgers import Ledgers, configuration, running, until


def test_an_emptied_standby_and_a_lagging_one_wait_for_the_primary(ledgers: Ledgers) -> None:
    primary, emptied, lagging = ledgers.roles()
    ledgers.cut_off(lagging)
    ledgers.write(20)
    ledgers.kill(primary, emptied)
    ledgers.empty(emptied)
    ledgers.revive_and_see_no_primary(without=primary)
    ledgers.revive()
    assert not ledgers.lost()


def test_after_a_power_cut_two_wait_for_the_third_and_go_on_once_an_empty_one_replaces_it(
    ledgers: Ledgers,
) -> None:
    """The remedy for N1380."""
    primary, *_ = ledgers.roles()
    ledgers.write(20)
    ledgers.kill(*ledgers.config.nodes)
    ledgers.revive_and_see_no_primary(without=primary)
    ledgers.empty(primary)
    history.held_data(ledgers.config, primary, ledgers.folder(primary)).unlink()  # as on a new machine
    ledgers.revive()
    assert not ledgers.lost()


def test_the_last_copy_refills_the_others_only_on_the_operators_word(ledgers: Ledgers) -> None:
    """Even with etcd emptied too. This copy lacks nothing, but no node can know that."""
    primary, standby, _ = ledgers.roles()
    ledgers.kill(*ledgers.config.nodes)
    ledgers.empty(primary, standby, *ledgers.etcds)
    for node in (primary, standby):  # as on new machines
        history.held_data(ledgers.config, node, ledgers.folder(node)).unlink()
    assert "lost disks" in ledgers.revive_and_accept_the_loss()
    assert not ledgers.lost()


def test_with_every_copy_emptied_they_refuse_and_say_why(tmp_path: Path) -> None:
    with running(configuration(3), tmp_path) as ledgers:  # its own, since they never recover
        ledgers.await_whole()
        ledgers.kill(*ledgers.replicas)
        ledgers.empty(*ledgers.replicas)
        ledgers.start(*ledgers.replicas)
        for node in ledgers.replicas:
            assert until("it to exit", ledgers.processes[node].poll) == 1
            assert "was emptied" in ledgers.said(node)
