"""A ledger of three grows to four, and then goes on after a power cut without any one machine."""

from collections.abc import Iterator

import psycopg
import pytest
from msgspec.structs import replace

from kinmul.config import Config, Node
from kinmul.ledger.replicas import positions
from tests.ops.ledgers import Ledgers, configuration, running, until
from tests.ops.postgres_ha.test_restarted_standby import warnings


def grow(ledgers: Ledgers, four: Config) -> None:
    """Follows docs/operating.md, except that the fourth node is started first, which must do no harm."""
    primary, *standbys = ledgers.roles()
    ledgers.reconfigure(four)
    ledgers.start(newcomer := ledgers.replicas[-1])
    order = [*standbys, primary]
    for done, node in enumerate(order):
        awaited = ", ".join(sorted(each.name for each in order[done:]))
        until("the newcomer to wait", lambda names=awaited: f"for {names} to run" in ledgers.said(newcomer))
        assert not (ledgers.folder(newcomer) / "data").exists()
        ledgers.stop(node)
        ledgers.start(node)
        until(f"{node.name} to be ready", (ledgers.folder(node) / "ready").exists)
        ledgers.write(5)
    ledgers.await_whole()
    assert [positions.listed(four, node) for node in ledgers.replicas] == [4] * 4


@pytest.fixture(scope="module")
def shared(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ledgers]:
    four = configuration(4)
    three = replace(four, nodes=tuple(node for node in four.nodes if node.name != "ledger-3"))
    with running(three, tmp_path_factory.mktemp("four")) as ledgers:
        with ledgers.under_load():
            grow(ledgers, four)
        assert not ledgers.lost()
        yield ledgers


def machine_of(ledgers: Ledgers, replica: Node) -> list[Node]:
    """The first three replicas each have an etcd node beside them."""
    index = ledgers.replicas.index(replica)
    return [replica, *ledgers.etcds[index : index + 1]]


def bring_back_all_but(ledgers: Ledgers, dead: Node) -> None:
    ledgers.wake(*(node for node in ledgers.config.nodes if node not in machine_of(ledgers, dead)))


@pytest.mark.parametrize("dead", ["the primary", "a standby"])
def test_three_go_on_after_a_power_cut(ledgers: Ledgers, dead: str) -> None:
    """N1380."""
    primary, standby, *_ = ledgers.roles()
    with ledgers.under_load():
        ledgers.write(20)
        ledgers.kill(*ledgers.config.nodes)
        bring_back_all_but(ledgers, primary if dead == "the primary" else standby)
        ledgers.write(5)
    assert not ledgers.lost()
    until("the doctor's warning", lambda: "only 2 of 3 standbys answer" in warnings(ledgers))


def test_they_lose_nothing_if_one_of_them_is_old_and_another_had_been_cut_off(ledgers: Ledgers) -> None:
    """Only one of the three has the last commits."""
    primary, old, lagging, _ = ledgers.roles()
    ledgers.snapshot(old)
    ledgers.cut_off(lagging)
    ledgers.write(20)
    ledgers.kill(*ledgers.config.nodes)
    ledgers.roll_back(old)
    bring_back_all_but(ledgers, primary)
    ledgers.write(5)
    assert not ledgers.lost()


def test_no_commit_is_confirmed_on_two_disks(ledgers: Ledgers) -> None:
    _, *away, _ = ledgers.roles()
    ledgers.cut_off(*away)
    with pytest.raises(psycopg.OperationalError):
        ledgers.try_write()
