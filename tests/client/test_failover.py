"""The race between servers, with tries that answer, fail or hang when the test says so."""

import threading

import pytest

from kinmul.client.failover import Declined, Failover, TryAgain
from kinmul.errors import Refused, Unavailable

URLS = [
    "http://one:1/?signature=secret",
    "http://two:2/?signature=secret",
    "http://three:3/?signature=secret",
]


@pytest.fixture
def thaw():
    event = threading.Event()
    yield event
    event.set()


def ask(failover, attempt, patience_s=60.0):
    return failover.first_answer(URLS, attempt, late_s=0.5, patience_s=patience_s)


def test_a_frozen_server_is_asked_once_and_then_remembered(thaw):
    failover, asked = Failover("server", grudge_s=600), []

    def attempt(url):
        asked.append(url)
        return thaw.wait() if url == URLS[0] else url

    assert [ask(failover, attempt) for _ in range(5)] == [URLS[1]] * 5
    assert asked.count(URLS[0]) == 1


def test_a_slow_server_still_wins_if_it_answers_first(thaw):
    asked = []

    def attempt(url):
        asked.append(url)
        if url != URLS[0]:
            thaw.set()
            raise TryAgain("down")
        thaw.wait()
        return "slow"

    assert ask(Failover("server", grudge_s=600), attempt) == "slow"
    assert asked.count(URLS[0]) == 1


def test_a_server_that_lacks_one_chunk_is_not_ranked_behind_a_frozen_one(thaw):
    failover, asked = Failover("server", grudge_s=600), []

    def holder(holding):
        def attempt(url):
            asked.append(url)
            if url == URLS[0]:
                thaw.wait()
            if url != holding:
                raise Declined("not here")
            return url

        return attempt

    for holding in (URLS[2], URLS[1], URLS[2], URLS[1]):
        assert ask(failover, holder(holding)) == holding
    assert asked.count(URLS[0]) == 1


def test_a_refusal_is_an_answer():
    asked = []

    def attempt(url):
        asked.append(url)
        raise Refused("not-found", "no such job")

    with pytest.raises(Refused):
        ask(Failover("server", grudge_s=600), attempt)
    assert asked == URLS[:1]


def test_giving_up_names_each_server_and_no_signature(thaw):
    asked = []

    def attempt(url):
        asked.append(url)
        if url == URLS[1]:
            thaw.wait()
        raise TryAgain("refused")

    with pytest.raises(Unavailable) as error:
        ask(Failover("server", grudge_s=600), attempt, patience_s=3)
    assert "one:1: refused; two:2: silent; three:3: refused" in str(error.value)
    assert "secret" not in str(error.value)
    assert asked.count(URLS[1]) == 1  # tries do not pile up at a frozen server
    assert len(asked) < 25  # nor are dead ones hammered


def test_many_servers_that_are_all_late_are_not_all_asked(thaw):
    urls, asked = [f"http://server:{port}/" for port in range(44)], []

    def attempt(url):
        asked.append(url)
        thaw.wait()

    with pytest.raises(Unavailable):
        Failover("server", grudge_s=600).first_answer(urls, attempt, late_s=0.02, patience_s=1)
    assert len(asked) <= 5
