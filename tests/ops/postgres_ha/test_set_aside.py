"""N2901: what becomes of a replica's data that is taken for damaged."""

import os
import subprocess
from collections.abc import Iterator

import pytest

from kinmul.bundled.postgres import damage, leases, losses
from kinmul.bundled.postgres.server import Server
from kinmul.config import Node
from kinmul.ledger.replicas import positions
from kinmul.ops import doctor
from tests import sound_disks
from tests.cluster import KINMUL
from tests.ops.ledgers import Ledgers, configuration, running, until
from tests.ops.postgres_ha.test_busy import server_of
from tests.ops.postgres_ha.test_copying import as_superuser


@pytest.fixture
def ledgers(tmp_path) -> Iterator[Ledgers]:
    with running(configuration(3), tmp_path) as started:
        started.write(20)
        yield started


def stop_with_a_lost_block(ledgers: Ledgers, *standbys: Node) -> None:
    """Each loses another block, of a table that nobody needs, so the rest can be seen to be whole."""
    ledgers.ask("CREATE TABLE spare (n int PRIMARY KEY); INSERT INTO spare SELECT generate_series(1, 1000)")
    as_superuser(ledgers, "VACUUM (FREEZE, ANALYZE) spare")
    [heap] = ledgers.ask("SELECT pg_relation_filepath('spare')")
    as_superuser(ledgers, "CHECKPOINT")
    ledgers.await_whole()
    for node in standbys:
        server = server_of(ledgers, node)
        as_superuser(ledgers, "CHECKPOINT", node)
        until("the standby to list the table", lambda server=server: heap in str(damage._listed(server)))
    ledgers.kill(*ledgers.replicas)
    for block, node in enumerate(standbys):
        sound_disks.spoiling(node.name)
        with (ledgers.folder(node) / "data" / heap).open("r+b") as file:
            os.pwrite(file.fileno(), bytes(8192), 8192 * block)


def test_standbys_that_were_wrongly_set_aside_outlive_the_primarys_disk(ledgers: Ledgers) -> None:
    primary, *standbys = ledgers.roles()
    ledgers.kill(*ledgers.replicas)
    for node in standbys:  # as version 0.3.0 has left them
        server_of(ledgers, node).damage.write_text("pg_xact/0000 has lost the outcome of some transactions")
    ledgers.empty(primary)
    ledgers.revive()
    assert not ledgers.lost()


def test_the_operator_can_go_on_with_damaged_disks_if_no_other_is_left(ledgers: Ledgers) -> None:
    primary, *standbys = ledgers.roles()
    file = ledgers.root / "cluster.toml"
    accept = [*KINMUL, "accept-loss", "--keep-access", "--config", file]
    stop_with_a_lost_block(ledgers, *standbys)
    ledgers.empty(primary)
    ledgers.start(*standbys)
    disks = dict.fromkeys((node.name for node in standbys), "damaged")
    until("both to set their data aside", lambda: leases.disks(ledgers.etcd()) == disks)
    [said] = doctor.examine(ledgers.config, file, None)["failover"]
    assert "table spare" in said and f"start {primary.name}" in said and "accept-loss" in said
    refused = subprocess.run(accept, capture_output=True, text=True)
    assert refused.returncode and f"first start {primary.name}" in " ".join(refused.stderr.split())

    ledgers.start(primary)
    until("the third to wait", lambda: leases.disks(ledgers.etcd()) == disks | {primary.name: "emptied"})
    assert not ledgers.has_primary()
    subprocess.run(accept, check=True)
    ledgers.await_whole()
    assert not ledgers.lost()
    assert not any(damage.examine(server_of(ledgers, node)) for node in ledgers.replicas)
    assert len({ledgers.ask("SELECT sum(n) FROM spare", node)[0] for node in ledgers.replicas}) == 1


@pytest.mark.parametrize(("last_mark", "holds_more"), [(4, True), (8, False)])
def test_data_that_is_set_aside_is_replaced_only_by_a_copy_that_is_no_older(
    tmp_path, monkeypatch, last_mark: int, holds_more: bool
) -> None:
    config = configuration(3)
    primary, standby, _ = config.nodes_of("ledger")
    (server := Server(config, standby, tmp_path)).data.mkdir()
    server.damage.write_text("a block is lost")
    (tmp_path / losses.STORED_MARK).write_text("8 8 8 0 0")
    theirs = positions.MarksOf(last_mark, last_mark, last_mark)
    monkeypatch.setattr(positions, "marks", lambda _, node: theirs if node == primary else None)
    assert losses.holds_more(server, primary) == holds_more
