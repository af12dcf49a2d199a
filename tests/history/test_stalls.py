"""The stall check fires under a steady storm, and waits only for faults that cannot be borne."""

import pytest

from tests.history import promises, stalls
from tests.history.record import Call, Fault, History, Life
from tests.history.schedule import OF_MACHINES, Machines, Schedule


def history(*faults: Fault, replicated: bool = True, workers: int = 8) -> History:
    setting = {"users": [], "workers": [f"worker-{n}" for n in range(workers)], "replicated": replicated}
    return History([Call("begin", "admin", {}, 0, 0, "ok", setting), *faults])


def stalled(record: History, start: float, end: float) -> bool:
    return any(stalls.unexcused(record, start, end, stalls.spare_workers(record)))


def down(start: float, end: float, *names: str, kind: str = "kill") -> Fault:
    return Fault(kind, {name: name.split("-")[0] for name in names}, start, end)


def test_a_minute_without_any_fault_is_a_stall() -> None:
    assert not stalled(history(), 0, 59)
    assert stalled(history(), 0, 61)


@pytest.mark.parametrize("role", ["coordinator", "head", "ledger", "etcd", "store"])
def test_one_replica_after_another_does_not_set_the_clock_back(role: str) -> None:
    record = history(*(down(at, at + 5, f"{role}-{at % 3}") for at in range(0, 200, 10)))
    assert not stalled(record, 0, 89)
    assert stalled(record, 0, 91)


def test_workers_that_come_and_go_give_no_more_time() -> None:
    assert stalled(history(*(down(at, at + 5, "worker-0") for at in range(0, 100, 10))), 0, 61)


@pytest.mark.parametrize(
    "unbearable",
    [
        down(50, 250, "ledger-0", "ledger-1"),
        down(50, 250, "worker-0", "worker-1", "worker-2"),
        down(50, 250, "store-0", kind="full disk"),
    ],
)
def test_the_clock_stands_during_an_unbearable_fault_and_then_goes_on(unbearable: Fault) -> None:
    assert not stalled(history(unbearable), 0, 259)
    assert stalled(history(unbearable), 0, 291)


def test_the_only_ledger_may_be_waited_for() -> None:
    assert stalled(history(down(0, 200, "ledger-0")), 0, 200)
    assert not stalled(history(down(0, 200, "ledger-0"), replicated=False), 0, 200)


@pytest.mark.parametrize("seed", range(3))
def test_an_outage_of_three_minutes_is_found_anywhere_in_a_real_schedule(seed: int) -> None:
    record = history(*Schedule(Machines(), 500, seed, OF_MACHINES).faults, workers=330)
    assert all(stalled(record, start, start + 180) for start in range(0, 320, 20))


def test_calls_are_futile_only_while_some_are_under_way_and_none_is_answered() -> None:
    times = [(0, 15), (10, 25), (25.5, 40), (60, 75), (70, 85)]
    calls = [Call("read", "ada", {}, start, end, "unavailable", None) for start, end in times]
    assert stalls.futile_spans(calls) == [(0, 40), (60, 85)]
    answered = Call("read", "ada", {}, 19, 20, "ok", None)
    assert stalls.futile_spans([*calls, answered]) == [(0, 15), (20, 40), (60, 85)]


def test_one_full_ledger_disk_is_no_excuse_where_there_are_three() -> None:
    full = down(0, 200, "ledger-0", kind="full disk")
    assert stalled(history(full), 0, 61)
    assert not stalled(history(full, replicated=False), 0, 200)


def excused(op: str, at: float, *faults: Fault) -> bool:
    return stalls.may_go_unanswered(history(*faults), Call(op, "ada", {}, at, at + 15, "unavailable", None))


def test_a_worker_that_stays_frozen_excuses_no_unanswered_call() -> None:
    frozen = down(0, 500, "worker-0", kind="freeze")
    assert excused("upload", 10, frozen)
    assert not excused("upload", 21, frozen)
    assert not excused("status", 10, frozen)


def test_a_replica_that_stays_away_excuses_calls_only_for_a_while() -> None:
    away = down(0, 500, "ledger-0")
    assert [excused("status", at, away) for at in (50, 61, 480, 490, 561)] == [
        True,
        False,
        False,
        True,
        False,
    ]
    assert excused("status", 300, away, down(100, 400, "ledger-1"))
    assert not excused("status", 300, away, down(290, 310, "head-0"))


def test_the_daemons_of_an_operators_store_are_an_excuse_like_a_store_node() -> None:
    assert excused("misuse-url", 10, down(0, 30, "rgw-0"))
    assert excused("read", 200, down(0, 300, "mon-0", "mon-1", "rgw-0"))
    assert not excused("read", 200, down(0, 300, "rgw-0"))


def stripes_may_fall(*faults: Fault) -> bool:
    """Of a job that was submitted at 100, between its reports at 200 and at 210."""
    calls = [Call("status", "ada", {}, at, at, "ok", {"epoch": at}) for at in (100, 200, 210)]
    return promises.may_have_lost_tiles(history(*faults), Life("j", calls[0]), *calls[1:])


def test_stripes_may_fall_only_if_two_workers_that_could_hold_a_tile_were_without_it_at_once() -> None:
    killed = down(202, 208, "worker-1")
    assert stripes_may_fall(down(190, 205, "worker-0"), killed)
    assert stripes_may_fall(down(120, 125, "worker-0", kind="empty disk"), killed)
    assert not stripes_may_fall(down(120, 125, "worker-0"), killed)
    assert not stripes_may_fall(down(0, 500, "worker-0", kind="freeze"), killed)
    assert not stripes_may_fall(down(190, 195, "worker-1"), killed)


def test_a_dead_coordinator_excuses_only_a_refused_connection_of_a_call_that_tries_no_other() -> None:
    def is_excused(name: str, op: str, error: str) -> bool:
        call = Call(op, "ada", {}, 100, 101, "unavailable", error)
        return stalls.may_go_unanswered(history(down(0, 200, name)), call)

    assert is_excused("coordinator-1", "visit", "[Errno 111] Connection refused")
    assert not is_excused("coordinator-1", "visit", "the ledger is away")
    assert not is_excused("coordinator-1", "submit", "[Errno 111] Connection refused")
    assert not is_excused("ledger-1", "visit", "[Errno 111] Connection refused")
