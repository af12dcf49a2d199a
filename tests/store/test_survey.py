"""A store node acts on what its polls last saw, so none may stop and leave an old answer standing."""

import queue
from types import SimpleNamespace

import httpx

from kinmul.bundled.seaweed import survey as store_survey
from kinmul.bundled.seaweed.survey import Survey
from kinmul.config import GIB, Node, StoreSettings
from kinmul.supervision.polling import Poll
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
    survey = Survey(
        node, SimpleNamespace(credentials=credentials), SimpleNamespace(log_bytes=int), StoreSettings()
    )

    def full_after_answering(free: int) -> bool:
        page = {"DiskStatuses": [{"all": 8 * GIB, "free": free}], "Volumes": []}
        monkeypatch.setattr(survey, "_get", lambda *_: httpx.Response(200, json=page))
        survey._report()
        return survey.is_full()

    assert [full_after_answering(free) for free in (0, GIB, 0)] == [True, False, True]
    clock.now += store_survey.STILL_FULL_S - 1
    assert survey.is_full() and not survey.report.value
    clock.now += 1
    assert not survey.is_full()
