"""A store node acts on what its polls last saw, so none may stop and leave an old answer standing."""

import queue
from types import SimpleNamespace

import httpx

from kinmul.config import GIB, Node, StoreSettings
from kinmul.ops import store_survey
from kinmul.ops.store_survey import Absence, Poll, Survey
from tests.cluster import wait_until


def test_a_poll_outlives_an_answer_that_it_cannot_read() -> None:
    pages: queue.SimpleQueue[dict[str, str]] = queue.SimpleQueue()
    poll = Poll(lambda: pages.get()["leader"], 0)
    for page in ({"leader": "first"}, {}, {"leader": "second"}):
        pages.put(page)
        wait_until(lambda page=page: poll.value == page.get("leader"), f"the poll to report {page}")


def test_a_full_node_that_stops_answering_keeps_the_store_closed_for_a_while(monkeypatch) -> None:
    clock, node = SimpleNamespace(now=1.0), Node(name="store-0", role="store", host="127.0.0.1", port=1)
    monkeypatch.setattr(store_survey, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(store_survey, "Poll", lambda *_: SimpleNamespace(value=None))
    credentials = SimpleNamespace(context=lambda server: False)
    survey = Survey(SimpleNamespace(nodes=[node], masters=[], credentials=credentials), StoreSettings())

    def full_after_answering(free: int) -> bool:
        page = {"DiskStatuses": [{"all": 8 * GIB, "free": free}], "Volumes": []}
        monkeypatch.setattr(survey, "_get", lambda *_: httpx.Response(200, json=page))
        survey._report(node)
        return survey.any_full()

    assert [full_after_answering(free) for free in (0, GIB, 0)] == [True, False, True]
    clock.now += store_survey.STILL_FULL_S - 1
    assert survey.any_full() and not survey.reports()
    clock.now += 1
    assert not survey.any_full()


def test_a_node_that_misses_a_few_answers_has_not_been_away():
    absence = Absence()
    looks = [(0, True), (300, False), (304, False), (305, True), (400, False), (403, True)]
    assert not any(absence.is_long(now, everyone=everyone) for now, everyone in looks)


def test_a_long_absence_counts_even_if_it_has_ended_by_the_next_look():
    absence = Absence()
    looks = [(0, False), (30, True), (31, True)]
    assert [absence.is_long(now, everyone=everyone) for now, everyone in looks] == [False, True, False]
