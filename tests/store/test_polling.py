"""A store node acts on what its polls last saw, so none may stop and leave an old answer standing."""

import queue

from kinmul.supervision.polling import Poll
from tests.cluster import wait_until


def test_a_poll_outlives_an_answer_that_it_cannot_read() -> None:
    pages: queue.SimpleQueue[dict[str, str]] = queue.SimpleQueue()
    poll = Poll(lambda: pages.get()["leader"], 0)
    for page in ({"leader": "first"}, {}, {"leader": "second"}):
        pages.put(page)
        wait_until(lambda page=page: poll.value == page.get("leader"), f"the poll to report {page}")
