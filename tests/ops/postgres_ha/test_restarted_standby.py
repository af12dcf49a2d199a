"""When a restarted standby counts towards replacing the primary, and what `kinmul doctor` says meanwhile."""

import shutil

import psutil
from psycopg.conninfo import make_conninfo

from kinmul.config import Node
from kinmul.ledger import connect
from kinmul.ledger.replicas import positions
from kinmul.ops import doctor
from tests.ops.ledgers import Ledgers, until


def stop_cleanly(ledgers: Ledgers, node: Node) -> None:
    until("it to be trusted", lambda: not (ledgers.folder(node) / positions.SUSPECT).exists())
    ledgers.processes[node].terminate()
    assert ledgers.processes.pop(node).wait(60) == 0


def warnings(ledgers: Ledgers) -> str:
    findings = doctor.examine(ledgers.config, ledgers.root / "cluster.toml", None)
    return " ".join(findings["failover"])


def test_the_primary_is_replaced_although_it_died_during_a_standbys_reboot(ledgers: Ledgers) -> None:
    primary, rebooted, lagging = ledgers.roles()
    ledgers.cut_off(lagging)
    ledgers.write()
    stop_cleanly(ledgers, rebooted)
    ledgers.kill(primary)
    ledgers.wake(rebooted, lagging)
    ledgers.write()
    assert not ledgers.lost()


def start_and_lose_the_primary_before_streaming(ledgers: Ledgers, standby: Node, primary: Node) -> None:
    (ledgers.folder(primary) / "hba_file").write_text("host all all all scram-sha-256\n")  # no new streams
    superuser = make_conninfo(connect.dsn_of(ledgers.config, (primary,)), user=connect.SUPERUSER)
    with connect.with_deadline(superuser, 60) as connection:
        connection.execute("SELECT pg_reload_conf()")
    ledgers.start(standby)
    assert until("it to start", lambda: positions.standby(ledgers.config, standby)).suspect
    ledgers.kill(primary)


def test_a_standby_that_crashed_catches_up_from_the_other_if_the_primary_dies(ledgers: Ledgers) -> None:
    primary, crashed, _ = ledgers.roles()
    ledgers.kill(crashed)
    ledgers.write()
    start_and_lose_the_primary_before_streaming(ledgers, crashed, primary)
    ledgers.write()
    assert not ledgers.lost()


def test_catching_up_with_a_standby_that_lags_is_not_enough(ledgers: Ledgers) -> None:
    primary, old, lagging = ledgers.roles()
    ledgers.snapshot(old)
    ledgers.cut_off(lagging)
    ledgers.write()
    ledgers.kill(old)
    ledgers.roll_back(old)
    start_and_lose_the_primary_before_streaming(ledgers, old, primary)
    ledgers.revive_and_see_no_primary(without=primary)
    ledgers.revive()
    assert not ledgers.lost()


def test_a_disk_from_an_earlier_clean_stop_does_not_count_and_doctor_says_so(ledgers: Ledgers) -> None:
    primary, old, lagging = ledgers.roles()
    until("doctor to be content", lambda: not warnings(ledgers))
    stop_cleanly(ledgers, old)
    assert "only 1 of 2 standbys answer" in warnings(ledgers)
    shutil.copytree(ledgers.folder(old), ledgers.root / f"old-{old.name}")
    ledgers.revive()
    ledgers.cut_off(lagging)
    ledgers.write()
    stop_cleanly(ledgers, old)
    ledgers.kill(primary)
    ledgers.roll_back(old)
    ledgers.revive_and_see_no_primary(without=primary)
    assert f"{old.name} must first catch up" in warnings(ledgers)
    ledgers.revive()
    assert not ledgers.lost()
    until("doctor to be content", lambda: not warnings(ledgers))


def test_a_connection_from_before_a_power_cut_is_no_proof_of_having_caught_up(ledgers: Ledgers) -> None:
    primary, standby, _ = ledgers.roles()
    (pid,) = ledgers.ask(f"SELECT pid FROM pg_stat_replication WHERE application_name = '{standby.name}'")
    (sender := psutil.Process(pid)).suspend()  # like one that was not told that its peer is gone
    try:
        ledgers.kill(standby)
        assert (
            until("the primary", lambda: positions.progress(ledgers.config, primary, standby)).replayed == 0
        )
    finally:
        sender.resume()
