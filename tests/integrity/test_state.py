"""Races that random histories seldom reach."""

from collections import Counter

from kinmul.ledger.witnessing import CONFIRMED, MarkState, Position, Recall, Report


def reading(run: str, issued: int, *gaps: tuple[int, int]) -> Position:
    return Position("ledger", run, issued, 0, 0, None, issued, [*gaps], True, None, False)


def test_a_number_that_arrives_during_a_reading_is_not_replaced_by_an_old_ledgers():
    state = MarkState()
    assert state.read(reading("first", 20), Counter()) is None
    assert state.read(reading("second", 30, (10, 30)), Counter()) == Recall(20, in_a_gap=True)
    assert state.seen == {"ledger": 20}


def test_a_report_from_another_run_confirms_nothing():
    state = MarkState()
    job = state.changed(is_job=True)
    state.note_ended(state.note_began(), reading("first", 20), is_synced=True)
    state.heard(Report("other", "second", 30))
    assert state.answer(job, ["other"]) is None
    state.heard(Report("other", "first", 20))
    assert state.answer(job, ["other"]) == CONFIRMED


def test_a_job_whose_note_fails_still_has_its_round():
    state = MarkState()
    job = state.changed(is_job=True)
    state.note_failed(state.note_began(), "the ledger has just started anew")
    assert state.answer(job, []) is None
    state.round_ended(state.round_began(0), "", was_silent=False)
    assert state.answer(job, []) == CONFIRMED


def test_a_job_whose_note_fails_gets_one_more_when_the_store_has_had_its_time():
    state = MarkState()
    job, early = state.changed(is_job=True), state.note_began()
    state.waited_enough(job)
    state.note_failed(early, "first")
    assert state.answer(job, []) is None
    state.note_failed(state.note_began(), "second")
    assert state.answer(job, []) == "second"
