"""To whom a holder of the leader's lock gives way, and that a primary which is only slow stays."""

import time
from unittest.mock import Mock

import psutil
import pytest

from kinmul.bundled.postgres import losses
from kinmul.bundled.postgres.health import SLOW, UNHEARD, Health, Report, succession
from tests.ops.ledgers import TIMELINE, Ledgers, until
from tests.ops.sick_ledgers import await_trusted


def successor(trouble: str = "no commit", **reports: Report) -> str | None:
    verdict = succession("p", trouble, reports, 3)
    return verdict and verdict[0]


def sound(reaches: str, *, suspect: bool = False, heard: bool = False) -> Report:
    return Report(suspect, list(reaches), heard)


def test_a_primary_gives_way_only_to_standbys_that_could_elect_one_of_themselves() -> None:
    assert successor(a=sound("b"), b=sound("a")) == "a"
    assert not successor(a=sound("b"))
    assert not successor(a=sound("b"), b=sound(""))
    assert not successor(a=sound("b"), b=sound("a", suspect=True))


def test_a_primary_that_no_coordinator_reaches_gives_way_only_to_a_standby_that_one_does() -> None:
    assert not successor(UNHEARD, a=sound("b"), b=sound("a"))
    assert successor(UNHEARD, a=sound("b"), b=sound("a", heard=True)) == "b"


def test_a_primary_with_a_slow_disk_gives_way_only_to_standbys_with_quick_ones() -> None:
    assert successor(SLOW, a=sound("b"), b=sound("a")) == "a"
    assert not successor(SLOW, a=sound("b"), b=Report(False, ["a"], heard=True, quick=False))


@pytest.mark.parametrize(
    ("sync_s", "unheard", "trouble"), [(0.4, False, None), (1.25, False, SLOW), (3, True, UNHEARD)]
)
def test_a_disk_is_slow_once_four_syncs_fill_a_calls_deadline(
    sync_s: float, unheard: bool, trouble: str | None
) -> None:
    health = Mock(_disk_fault=None, _polls=1, _committed_at=0, _synced_at=0, _sync_s=sync_s, _unheard=unheard)
    assert Health._trouble(health) == trouble


def test_after_a_power_cut_the_lock_goes_to_the_candidate_that_reaches_all() -> None:
    assert (
        successor(p=sound("b", suspect=True), a=sound("b", suspect=True), b=sound("ap", suspect=True)) == "b"
    )
    assert not successor(p=sound("ab", suspect=True), a=sound("p", suspect=True), b=sound("p", suspect=True))


def test_a_primary_whose_every_commit_takes_seconds_stays(ledgers: Ledgers) -> None:
    """It is in trouble nearly all the time, for longer than it may be at a stretch, beside sound standbys."""
    await_trusted(ledgers)
    before, etcd = ledgers.ask(TIMELINE), ledgers.etcd()
    for _ in range(4):
        pids = until(
            "the streams", lambda: ledgers.ask("SELECT pid FROM pg_stat_replication WHERE sent_lsn > '0/0'")
        )
        senders = [psutil.Process(pid) for pid in pids]
        for sender in senders:
            sender.suspend()
        time.sleep(3.5)  # the fault itself
        reached = until("etcd", lambda: losses.confirmed(etcd))
        for sender in senders:
            sender.resume()
        until("a commit", lambda reached=reached: losses.confirmed(etcd) > reached)
    assert until("a primary", lambda: ledgers.ask(TIMELINE)) == before
