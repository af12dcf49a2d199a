"""A replica that returns on an old disk neither serves nor counts before it has caught up."""

from types import SimpleNamespace
from unittest.mock import Mock

import psycopg
import pytest

from kinmul.bundled.postgres import copying, losses, patroni
from kinmul.bundled.postgres.replica import Replica
from kinmul.config import Node
from kinmul.errors import Unavailable
from kinmul.ledger import connect
from kinmul.ledger.replicas import positions
from kinmul.supervision import history
from tests.ops.ledgers import TIMELINE, Ledgers, until


@pytest.mark.parametrize("missing", [1, 200])
def test_a_primary_restarted_on_an_old_disk_does_not_stay_primary(ledgers: Ledgers, missing: int) -> None:
    """One missing commit is less log than a primary's own crash recovery would write."""
    primary, *_ = ledgers.roles()
    ledgers.snapshot(primary)
    ledgers.write(missing)
    ledgers.kill(primary)
    ledgers.roll_back(primary)
    ledgers.start(primary)
    assert not ledgers.lost()
    ledgers.await_whole()


def test_an_old_standby_and_a_lagging_one_wait_for_the_primary(ledgers: Ledgers) -> None:
    primary, old, lagging = ledgers.roles()
    ledgers.snapshot(old)
    ledgers.cut_off(lagging)
    ledgers.write(20)
    ledgers.kill(primary, old)
    ledgers.roll_back(old)
    ledgers.revive_and_see_no_primary(without=primary)
    ledgers.revive()
    assert not ledgers.lost()


def test_after_a_power_cut_the_one_disk_with_every_commit_wins(ledgers: Ledgers) -> None:
    primary = ledgers.snapshot_the_primary()
    *_, lagging = (node for node in ledgers.roles()[1:] if node != primary)
    ledgers.cut_off(lagging)
    ledgers.write()
    ledgers.kill(*ledgers.config.nodes)
    ledgers.roll_back(primary)
    ledgers.revive()
    assert not ledgers.lost()


def test_they_do_not_wait_for_a_timeline_that_no_disk_holds(ledgers: Ledgers) -> None:
    primary, old, other = ledgers.roles()
    ledgers.snapshot(old)
    before = until("etcd", lambda: [ledgers.etcd().read(patroni.HISTORY_KEY)])[0]
    (timeline,) = ledgers.ask(TIMELINE)
    ledgers.kill(primary)
    until("a new timeline", lambda: ledgers.etcd().read(patroni.HISTORY_KEY) != before)
    until("a commit on it", lambda: losses.confirmed(ledgers.etcd())[0] > timeline)
    ledgers.kill(old, other)
    ledgers.roll_back(old)
    ledgers.empty(other)
    ledgers.start(primary)
    until("the leader to be deposed", lambda: patroni.leader(ledgers.etcd()) is None)
    assert "disks are old" in ledgers.revive_and_accept_the_loss()
    assert not ledgers.lost()


def test_two_old_disks_and_a_stale_one_are_recognised_even_after_a_power_cut(ledgers: Ledgers) -> None:
    """No disk has the last commits, and etcd has forgotten. The markers beside the folders have not."""
    primary, other, stale = ledgers.roles()
    ledgers.kill(stale)
    ledgers.snapshot(primary)
    ledgers.snapshot(other)
    kept = ledgers.confirmed.copy()
    ledgers.write(20)
    (timeline,), (end,) = ledgers.ask(TIMELINE), ledgers.ask("SELECT pg_current_wal_lsn() - '0/0'")
    place = ledgers.config, other, ledgers.folder(other)
    until("a marker to know", lambda: history.last_count(*place) >= timeline << 64 | int(end))
    ledgers.kill(primary, other, *ledgers.etcds)
    ledgers.roll_back(primary)
    ledgers.roll_back(other)
    ledgers.confirmed = kept
    assert "disks are old" in ledgers.revive_and_accept_the_loss()
    assert not ledgers.lost()


def test_a_disk_that_knows_a_mark_which_the_primary_never_issued_is_not_overwritten(
    ledgers: Ledgers, monkeypatch: pytest.MonkeyPatch
) -> None:
    """One row stands for both disks, since only the standby's `stored` and the primary's last mark count."""

    def would_copy(*silent: Node) -> bool:
        primary, standby, _ = ledgers.roles()
        ledgers.await_whole()
        replica = Mock(_etcd=ledgers.etcd(), _name=standby.name, _retry_in={}, _source=None)
        replica._nodes, replica._awaited_as_a_newcomer = {primary.name: primary}, lambda _: []
        replica._server = Mock(config=ledgers.config, node=standby, directory=ledgers.folder(standby))

        def answer(conninfo: str, deadline_s: float):
            if any(f"port={node.port}" in conninfo for node in silent) and "dbname=kinmul" in conninfo:
                raise psycopg.OperationalError("connection timeout expired")
            return connect.with_deadline(conninfo, deadline_s)

        with monkeypatch.context() as patch:
            patch.setattr(positions, "connect", SimpleNamespace(**vars(connect) | {"with_deadline": answer}))
            return Replica._find_source(replica)

    def would_copy_from_a_silent_primary() -> list[bool]:
        try:
            return [would_copy(ledgers.roles()[0])]
        except Unavailable as error:
            if "did not say how far" not in str(error):
                raise
            return [False]

    monkeypatch.setattr(copying, "has_room", lambda *_: True)
    columns = "5 stored, 4 issued, 0 recalled, NULL::int unverified_from"
    table = f"CREATE TABLE IF NOT EXISTS marks AS SELECT {columns}"
    until("the table", lambda: ledgers.ask(table))
    notes = [ledgers.folder(node) / "stored-mark" for node in ledgers.replicas]
    assert not until("a decision", lambda: [would_copy()])[0]

    until(
        "a change without the store", lambda: ledgers.ask("UPDATE marks SET issued = 6, unverified_from = 4")
    )
    assert not until("a decision", lambda: [would_copy()])[0]
    assert not until("a decision", would_copy_from_a_silent_primary)[0]
    until("the notes", lambda: all(note.exists() and note.read_text() == "5 6 4 0 0" for note in notes))
    assert not until("a decision", lambda: [would_copy(ledgers.roles()[1])])[0]

    until("the loss to be accepted", lambda: ledgers.ask("UPDATE marks SET unverified_from = NULL"))
    until("a source", would_copy)
    until("a source for data that does not start", lambda: would_copy(ledgers.roles()[1]))

    unmarked = "UPDATE marks SET stored = 4, unverified_from = 4"
    until("a number that may never have been confirmed", lambda: ledgers.ask(unmarked))
    until("a source for a deposed primary", would_copy)
    until("a coordinator to miss it", lambda: ledgers.ask("UPDATE marks SET recalled = 6"))
    assert not until("a decision", lambda: [would_copy()])[0]
    until("that loss to be accepted", lambda: ledgers.ask("UPDATE marks SET unverified_from = NULL"))

    recorded = "ALTER TABLE marks ADD COLUMN IF NOT EXISTS confirmed int DEFAULT 8"
    until("a confirmed change that no coordinator has missed yet", lambda: ledgers.ask(recorded))
    until("the notes", lambda: all(note.read_text() == "4 6 6 6 8" for note in notes))
    assert not until("a decision", lambda: [would_copy()])[0]
    assert not until("a decision", lambda: [would_copy(ledgers.roles()[1])])[0]
    leap = "CREATE TABLE IF NOT EXISTS mark_gaps AS SELECT 6 low, 9 high; UPDATE marks SET issued = 9"
    until("the primary to leap over its number", lambda: ledgers.ask(leap))
    assert not until("a decision", lambda: [would_copy()])[0]
    until("that loss to be accepted", lambda: ledgers.ask("DELETE FROM mark_gaps"))
    until("a source", would_copy)
