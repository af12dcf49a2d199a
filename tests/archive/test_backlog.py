"""The archiver's decisions, on a clock that the test sets."""

import pytest
from msgspec.structs import replace

from kinmul.coordinator.results import backlog as rules
from kinmul.coordinator.results.backlog import Backlog, Call
from kinmul.coordinator.results.pacing import Pace
from kinmul.ledger.records.archive import UnarchivedTile
from kinmul.protocol.tiles import Copied

POOL = {f"w{number}" for number in range(8)}


def tile(number: int, table: str = "t", holders: tuple[str, ...] = ()) -> UnarchivedTile:
    return UnarchivedTile(
        table, number, 1, "digest", 2_000_000, holders or (f"w{number % 8}", f"w{(number + 1) % 8}")
    )


def backlog_of(*tiles: UnarchivedTile, streams: int = 4, silent: frozenset[str] = frozenset()) -> Backlog:
    backlog = Backlog(streams)
    backlog.see_pool(POOL, POOL - silent, 0)
    for each in tiles:
        backlog.add(each)
    return backlog


def calls_at(backlog: Backlog, now: float) -> list[Call]:
    assert backlog.plan(now) == []
    return backlog.start(now)


def answer(backlog: Backlog, calls: list[Call], now: float, kind: str = "stored") -> None:
    for call in calls:
        backlog.ended(call, Copied(**{kind: tuple(range(len(call.entries)))}), now)


def test_while_a_cohort_is_uploaded_only_tiles_that_are_awaited_get_all_the_streams():
    backlog = backlog_of(*map(tile, range(1024)), streams=16)
    backlog.yielding = True
    assert [call.awaited for call in calls_at(backlog, 0)] == [False] * 4
    backlog.hurry(["t"], 0)
    assert [call.awaited for call in calls_at(backlog, 0)] == [True] * 12


def test_large_segments_take_several_streams_unless_they_are_awaited():
    backlog = backlog_of(*(replace(tile(number), size_bytes=30_000_000) for number in range(64)), streams=16)
    answer(backlog, first := calls_at(backlog, 0), 1)
    assert len(first) == len(calls_at(backlog, 1)) == 4
    backlog.hurry(["t"], 1)
    assert len(calls_at(backlog, 1)) == 12


def test_a_large_segment_is_not_asked_of_its_other_holder_as_soon_as_a_small_one():
    backlog = backlog_of(tile(0), replace(tile(2), size_bytes=60_000_000), streams=16)
    assert len(calls_at(backlog, 0)) == 2
    assert [call.holder for call in calls_at(backlog, 2)] == ["w1"]
    assert [call.holder for call in calls_at(backlog, 4)] == ["w3"]


def test_slow_marks_slow_the_archive_until_they_are_quick_again():
    pace, shares = Pace(), []
    for took_s, is_held_back in (0.5, False), (0.7, True), (2, True), (2, True), (0.5, False), (0.5, True):
        pace.marked(took_s, is_held_back=is_held_back)
        shares.append(round(pace.share, 4))
    assert shares == [0.25, 0.275, 0.1375, 0.125, 0.125, 0.1375]


def test_writes_that_hang_at_a_slow_disk_do_not_pile_up_there():
    backlog = backlog_of(
        *(replace(tile(number), size_bytes=30_000_000) for number in range(640)), streams=128
    )
    backlog.share = 1 / 8
    assert [len(calls_at(backlog, now)) for now in (0, 10, 20, 30)] == [4, 4, 0, 0]


def test_nothing_more_of_a_deleted_table_is_sent():
    backlog = backlog_of(*map(tile, range(64)))
    answer(backlog, calls_at(backlog, 0), 0.1)
    backlog.drop({"t"})
    assert backlog.start(0.1) == calls_at(backlog, 0.1) == []


def test_a_slowed_archive_still_gives_an_awaited_table_all_streams():
    backlog = backlog_of(*map(tile, range(1024)), streams=32)
    backlog.share = 0.5
    assert len(calls_at(backlog, 0)) == 16 and backlog.is_held_back
    backlog.hurry(["t"], 0)
    assert len(calls_at(backlog, 0)) == 16


def test_the_tiles_of_many_tiny_tables_go_in_one_call_for_each_holder():
    backlog = backlog_of(
        *(replace(tile(number, str(number)), size_bytes=5000) for number in range(64)), streams=16
    )
    assert [len(call.entries) for call in calls_at(backlog, 0)] == [8] * 8


def test_a_large_table_takes_few_calls_and_keeps_every_stream_busy_to_its_end():
    backlog, rounds = backlog_of(*map(tile, range(1024))), []
    while calls := calls_at(backlog, len(rounds) / 100):
        rounds.append(calls)
        answer(backlog, calls, len(rounds) / 100)
    copied = [entry.tile.tile for calls in rounds for call in calls for entry in call.entries]
    assert sorted(copied) == list(range(1024))
    assert sum(map(len, rounds)) < 1024 / 4 + 12  # four tiles a call, but for the last
    assert {len(calls) for calls in rounds[:-1]} == {4}
    assert max(len(call.entries) for call in rounds[-2]) == 1


def test_a_small_table_does_not_wait_behind_a_large_one():
    backlog = backlog_of(*map(tile, range(1024)), tile(7, "small"))
    assert "small" in {entry.tile.table_id for call in calls_at(backlog, 0) for entry in call.entries}


def test_a_readers_tile_takes_the_next_free_stream():
    backlog = backlog_of(*map(tile, range(1024)), *(tile(number, "other") for number in range(64)))
    running = calls_at(backlog, 0)
    backlog.want([tile(1000)], 0.01)
    answer(backlog, running[:1], 0.01)
    [call] = calls_at(backlog, 0.01)
    assert call.awaited and [entry.tile for entry in call.entries] == [tile(1000)]


def test_the_second_holder_is_asked_when_the_first_is_late():
    backlog = backlog_of(tile(0))
    assert [call.holder for call in calls_at(backlog, 0)] == ["w0"]
    assert calls_at(backlog, 0.5) == []
    assert [call.holder for call in calls_at(backlog, 1.5)] == ["w1"]
    backlog.add(tile(8))
    assert [call.holder for call in calls_at(backlog, 1.6)] == ["w1"], "w0 is still late"


def test_calls_to_workers_that_have_fallen_silent_do_not_hold_their_streams():
    backlog = backlog_of(*(tile(number, holders=("w0", "w1")) for number in range(6)))
    assert len(calls_at(backlog, 0)) == 4
    backlog.see_pool(POOL, POOL - {"w0"}, 0.5)
    assert [call.holder for call in calls_at(backlog, 0.5)] == ["w1", "w1"]


def test_a_tile_is_lost_only_when_both_holders_lack_it():
    backlog = backlog_of(tile(0))
    answer(backlog, calls_at(backlog, 0), 0, "lacking")
    backlog.ended(calls_at(backlog, 0)[0], Copied(unavailable="the store is away"), 0)
    answer(backlog, calls_at(backlog, 100), 100, "lacking")
    assert [entry.tile for entry in backlog.plan(100)] == [tile(0)]


def test_paused_holders_are_waited_for_and_the_store_is_looked_at_before_they_are_given_up():
    backlog = backlog_of(tile(0), silent=frozenset({"w0", "w1"}))
    assert calls_at(backlog, rules.AWAY_S - 1) == []
    [look] = calls_at(backlog, rules.AWAY_S)
    answer(backlog, [look], rules.AWAY_S, "lacking")
    [lost] = backlog.plan(rules.AWAY_S)
    assert lost.tile == tile(0)
    lost.reported_lost = True
    assert backlog.plan(rules.AWAY_S) == []


def test_with_no_worker_left_the_coordinator_looks_in_the_store_and_gives_no_tile_up():
    backlog = backlog_of(tile(0))
    backlog.see_pool(set(), set(), 0)
    for now in (0, 100, 200):
        [look] = calls_at(backlog, now)
        assert look.holder == rules.RELAY
        answer(backlog, [look], now, "lacking")
        assert calls_at(backlog, now + 1) == []
    backlog.see_pool(POOL, POOL, 201)
    assert [call.holder for call in calls_at(backlog, 201)] == ["w0"]


def test_a_coordinator_that_was_cut_off_gives_no_holder_up_when_it_is_back():
    backlog = backlog_of(tile(0), silent=frozenset(POOL))
    backlog.see_pool(POOL, set(), 100)
    backlog.see_pool(POOL, POOL - {"w0", "w1"}, 101)
    assert calls_at(backlog, 101) == []


def fail(backlog: Backlog, *times: float) -> None:
    """The calls that begin at these times all end with nothing copied."""
    for call in [call for now in times for call in calls_at(backlog, now)]:
        backlog.ended(call, Copied(), times[-1])


def test_a_tile_whose_holders_both_keep_failing_is_relayed_and_is_lost_if_they_cannot_send_it():
    backlog = backlog_of(tile(0), streams=16)
    fail(backlog, 0, 2)
    calls = [call for now in (10, 12, 14) for call in calls_at(backlog, now)]
    assert [call.holder for call in calls] == ["w0", "w1", rules.RELAY]
    answer(backlog, calls[2:], 20, "lacking")
    answer(backlog, calls_at(backlog, 21), 29, "lacking")
    assert [entry.tile for entry in backlog.plan(29)] == [tile(0)]


def test_holders_that_keep_failing_leave_the_streams_to_the_others_until_they_recover():
    backlog = backlog_of(*(tile(number, holders=(f"w{number % 4}", "w7")) for number in range(64)))
    fail(backlog, 0)
    calls = calls_at(backlog, 8) + calls_at(backlog, 8.1)
    assert [call.holder for call in calls if call.holder != "w7"] == ["w0"] and len(calls) > 1
    answer(backlog, calls, 8.2)
    assert "w0" in [call.holder for call in calls_at(backlog, 8.2)][1:]


def test_during_an_upload_a_slow_holder_does_not_keep_the_archive_from_the_other_copies():
    backlog = backlog_of(*(tile(n, holders=("w0", f"w{1 + n % 7}")) for n in range(40)), streams=16)
    backlog.yielding = True
    assert [call.holder for call in calls_at(backlog, 0)] == ["w0"] * 4
    others = calls_at(backlog, 1.5)
    assert len(others) == 4 and "w0" not in {call.holder for call in others}
    assert calls_at(backlog, 1.51) == []


def resting_backlog(*tiles: UnarchivedTile, room: int = 1 << 40) -> Backlog:
    backlog = backlog_of(streams=10_000)
    backlog.may_rest, backlog.resting_bytes = {"t"}, room
    for each in tiles:
        backlog.add(each, rests_until=60)
    return backlog


def asked_for(backlog: Backlog, now: float) -> set[tuple[str, int]]:
    calls = calls_at(backlog, now)
    return {(entry.tile.table_id, entry.tile.tile) for call in calls for entry in call.entries}


@pytest.mark.parametrize("end", ["nobody uses it", "its time is up", "somebody waits", "a read is late"])
def test_a_table_in_use_rests_until(end):
    backlog = resting_backlog(tile(0), tile(1), tile(2, "other"))
    assert asked_for(backlog, 0) == {("other", 2)} and not backlog.only_rests
    backlog.drop({"other"})
    assert not asked_for(backlog, 59) and backlog.only_rests
    if end == "nobody uses it":
        backlog.may_rest = set()
    elif end == "somebody waits":
        backlog.hurry(["t"], 59)
    elif end == "a read is late":
        backlog.want([tile(0)], 59)
    assert asked_for(backlog, 60 if end == "its time is up" else 59) == {("t", 0), ("t", 1)}
    assert not backlog.only_rests


def test_a_segment_rests_only_while_it_is_safe_in_two_racks():
    backlog = resting_backlog(tile(0), tile(2), tile(4), replace(tile(6), awaited=True))
    assert asked_for(backlog, 0) == {("t", 6)}
    backlog.see_pool(POOL - {"w0"}, POOL - {"w0", "w3"}, 0)
    assert asked_for(backlog, 0) == {("t", 0), ("t", 2)}


def test_only_so_many_segments_rest_as_each_holder_has_room_for(monkeypatch):
    tiles = [tile(number, holders=("w0", f"w{1 + number}")) for number in range(4)] + [tile(6)]
    assert asked_for(resting_backlog(*tiles, room=4_000_000), 0) == {("t", 2), ("t", 3)}
    monkeypatch.setattr(rules, "MOST_RESTING", 4)
    assert asked_for(resting_backlog(*tiles), 0) == {("t", 6)}


@pytest.mark.parametrize("store_works", [True, False])
def test_holders_copy_small_segments_once_they_overtake_a_frozen_gateway(store_works):
    """N3012. Other tables keep this archiver's lease alive, so nobody else would help."""
    backlog, copied = backlog_of(streams=16), set()
    for second in range(20):
        if second < 8:  # more packs than the gateway is given at once
            backlog.add(replace(tile(0, f"pairs{second}"), size_bytes=500), pack_at=second)
        backlog.add(tile(second, "dense"))
        calls = [call for call in calls_at(backlog, second) if not call.packed]
        copied |= {entry.tile.table_id for call in calls for entry in call.entries}
        answer(backlog, calls if store_works else [], second)
    assert copied == {"dense", *(f"pairs{number}" for number in range(8) if store_works)}
