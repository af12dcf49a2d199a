"""The policy, from threads and from an event loop, with attempts that answer, fail or hang as told."""

import asyncio
import logging
import threading
import time
from collections import Counter

import pytest

from kinmul.errors import Refused, Unavailable
from kinmul.net import policy as module
from kinmul.net.policy import Budget, Declined, Policy, TryAgain, Unreachable
from tests.net.clock import in_simulated_time

ENDPOINTS = ["one", "two", "three"]


@pytest.fixture
def thaw():
    event = threading.Event()
    yield event
    event.set()


@pytest.fixture
def no_refill(monkeypatch):
    """Only successes earn tokens, so that counts do not depend on the machine's speed."""
    monkeypatch.setattr(module, "HEDGE_REFILL_S", 1e9)
    monkeypatch.setattr(module, "RETRY_REFILL_S", 1e9)


def ask(policy, send, timeout_s=60.0):
    return policy.call_blocking(ENDPOINTS, lambda attempt: send(attempt.endpoint), timeout_s=timeout_s)


def remembering():
    return Policy("server", min_delay_s=0.3, cool_down_s=600)


def test_a_frozen_server_is_asked_once_and_then_remembered(thaw):
    policy, asked = remembering(), []

    def send(endpoint):
        asked.append(endpoint)
        return thaw.wait() if endpoint == "one" else endpoint

    assert [ask(policy, send) for _ in range(5)] == ["two"] * 5
    assert asked.count("one") == 1


def test_a_slow_server_still_wins_if_it_answers_first(thaw):
    asked = []

    def send(endpoint):
        asked.append(endpoint)
        if endpoint != "one":
            thaw.set()
            raise TryAgain("down")
        thaw.wait()
        return "slow"

    assert ask(remembering(), send) == "slow"
    assert asked.count("one") == 1


def test_a_server_that_lacks_one_chunk_is_not_ranked_behind_a_frozen_one(thaw):
    policy, asked = remembering(), []

    def holder(holding):
        def send(endpoint):
            asked.append(endpoint)
            if endpoint == "one":
                thaw.wait()
            if endpoint != holding:
                raise Declined("not here")
            return endpoint

        return send

    for holding in ("three", "two", "three", "two"):
        assert ask(policy, holder(holding)) == holding
    assert asked.count("one") == 1


def test_a_refusal_is_an_answer():
    asked = []

    def send(endpoint):
        asked.append(endpoint)
        raise Refused("not-found", "no such job")

    with pytest.raises(Refused):
        ask(remembering(), send)
    assert asked == ["one"]


def test_giving_up_names_each_server(thaw, caplog, monkeypatch):
    monkeypatch.setattr(module, "WARN_AFTER_S", 0)
    asked = []

    def send(endpoint):
        asked.append(endpoint)
        if endpoint == "two":
            thaw.wait()
        raise Unreachable("refused")

    with pytest.raises(Unavailable, match="one: refused; two: silent; three: refused"):
        ask(remembering(), send, timeout_s=3)
    assert asked.count("two") == 1  # attempts do not pile up at a frozen server
    assert len(asked) < 25  # nor are dead ones hammered
    assert [record.levelno for record in caplog.records] == [logging.WARNING]


def test_many_servers_that_are_all_late_are_not_all_asked(thaw):
    asked = []

    def send(attempt):
        asked.append(attempt)
        thaw.wait()

    with pytest.raises(Unavailable):
        Policy("server", min_delay_s=0.005).call_blocking([*map(str, range(44))], send, timeout_s=1)
    assert len(asked) <= 5
    assert all(attempt.abandoned for attempt in asked)


@in_simulated_time
async def test_a_server_that_thaws_is_used_again_after_its_cool_down():
    policy, frozen = Policy("server", min_delay_s=0.1, cool_down_s=0.5), {"one"}

    async def send(attempt):
        await asyncio.sleep(3600 if attempt.endpoint in frozen else 0)
        return attempt.endpoint

    assert await policy.call(ENDPOINTS, send, timeout_s=60) == "two"
    frozen.clear()
    assert policy.failed_at("one")
    await asyncio.sleep(0.6)
    assert await policy.call(ENDPOINTS, send, timeout_s=60) == "one"


@in_simulated_time
async def test_every_request_at_a_frozen_server_moves_on_though_the_bucket_is_small(no_refill):
    """The others answer only once all have moved, so no token comes back meanwhile."""
    policy, moved, everyone = Policy("server", min_delay_s=0.1), [], asyncio.Event()

    async def send(attempt):
        await asyncio.sleep(3600 if attempt.endpoint == "one" else 0)
        moved.append(attempt)
        if len(moved) >= 16:
            everyone.set()
        if len(moved) > 1:
            await everyone.wait()

    async with asyncio.timeout(20):
        await asyncio.gather(*(policy.call(ENDPOINTS, send, timeout_s=600) for _ in range(16)))


@in_simulated_time
async def test_backups_that_win_are_free_however_many_are_needed(no_refill):
    policy = Policy("server", min_delay_s=0.02, cool_down_s=0)

    async def send(attempt):
        await asyncio.sleep(3600 if attempt.endpoint == "one" else 0)

    async with asyncio.timeout(20):
        for _ in range(10):
            await policy.call(ENDPOINTS, send, timeout_s=600)


@in_simulated_time
async def test_backups_that_lose_are_a_bounded_share_however_late_every_request_is(no_refill, monkeypatch):
    monkeypatch.setattr(module, "LATE_FACTOR", 0)
    policy, attempts, queue = Policy("server", min_delay_s=0.001), [], asyncio.Lock()

    async def send(attempt):
        attempts.append(attempt)
        async with queue:  # behind all endpoints, one overloaded server
            await asyncio.sleep(0.004)

    await asyncio.gather(*(policy.call(ENDPOINTS, send, timeout_s=60) for _ in range(200)))
    assert 200 < len(attempts) <= 200 * (1 + module.HEDGE_SHARE) + 2


@in_simulated_time
async def test_a_server_that_is_slow_for_all_soon_gets_no_backups():
    policy, attempts = Policy("server", min_delay_s=0.001, burst=100), Counter()

    async def send(attempt):
        attempts[turn] += 1
        await asyncio.sleep(0.2)

    for turn in range(5):  # noqa: B007
        await policy.call(ENDPOINTS, send, timeout_s=60)
    assert attempts[0] > 1 == attempts[4]


@pytest.mark.parametrize(
    ("failure", "least", "most"), [(TryAgain, 18, 18), (Unreachable, 16 * 3, 16 * 3 * 8)]
)
@in_simulated_time
async def test_only_failures_that_cost_the_server_work_are_rationed(no_refill, failure, least, most):
    policy, attempts = Policy("server", min_delay_s=1), []

    async def send(attempt):
        attempts.append(attempt)
        raise failure("no")

    calls = (policy.call(ENDPOINTS, send, timeout_s=1) for _ in range(16))
    assert {type(each) for each in await asyncio.gather(*calls, return_exceptions=True)} == {Unavailable}
    assert least <= len(attempts) <= most


@in_simulated_time
async def test_one_token_brings_every_waiting_request_back_after_an_outage(no_refill):
    policy, down = Policy("server", min_delay_s=1), True

    async def send(_):
        if down:
            raise TryAgain("HTTP 503")

    calls = asyncio.gather(*(policy.call(ENDPOINTS, send, timeout_s=20) for _ in range(16)))
    while policy.retries.add(0) >= 1:
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.1)
    down = False
    policy.retries.add(1)
    await calls


@in_simulated_time
async def test_a_request_that_makes_progress_outlasts_its_timeout():
    async def send(attempt):
        for _ in range(30):
            await asyncio.sleep(0.05)
            attempt.progress()
        return "whole"

    assert await Policy("server", min_delay_s=60).call(["one"], send, timeout_s=1) == "whole"


@in_simulated_time
async def test_a_dead_connection_is_passed_even_with_no_token_for_backups(no_refill):
    policy = Policy("server", min_delay_s=0.01)
    policy.hedges.add(-2)

    async def send(attempt):
        await asyncio.sleep(3600 if attempt.slot == 0 else 0)

    await policy.call(["one", "one"], send, timeout_s=2)


@in_simulated_time
async def test_requests_wait_their_turn_for_as_long_as_the_server_answers_others():
    policy, running, most = Policy("server", min_delay_s=60, in_flight=2), set(), 0

    async def send(attempt):
        nonlocal most
        running.add(attempt)
        most = max(most, len(running))
        await asyncio.sleep(0.1)
        running.remove(attempt)

    await asyncio.gather(*(policy.call(ENDPOINTS, send, timeout_s=1) for _ in range(30)))
    assert most == 2


@in_simulated_time
async def test_requests_that_queued_behind_a_silent_server_give_up_with_the_first():
    policy, attempts = Policy("server", min_delay_s=60, in_flight=1), []

    async def send(attempt):
        attempts.append(attempt)
        await asyncio.sleep(3600)

    calls = (policy.call(ENDPOINTS, send, timeout_s=0.3) for _ in range(50))
    assert {type(each) for each in await asyncio.gather(*calls, return_exceptions=True)} == {Unavailable}
    assert len(attempts) < 10


@in_simulated_time
async def test_one_long_pause_does_not_put_off_later_backups_for_as_long():
    policy = Policy("server", min_delay_s=0.01)
    await asyncio.gather(*(policy.call(["one"], lambda _: asyncio.sleep(1), timeout_s=60) for _ in range(16)))
    assert policy.hedge_delay_s < 1


@in_simulated_time
async def test_a_process_that_was_paused_reads_its_answer_before_it_gives_up():
    async def send(_):
        module.time.sleep(0.3)
        for _ in range(10):  # it takes a few turns of the loop to read an answer
            await asyncio.sleep(0)
        return "answer"

    assert await Policy("server", min_delay_s=60).call(["one"], send, timeout_s=0.1) == "answer"


def test_a_bucket_refills_with_time_up_to_its_capacity(monkeypatch):
    now = 0.0
    monkeypatch.setattr(time, "monotonic", lambda: now)
    budget = Budget(2, refill_s=10)
    assert [budget.take() for _ in range(3)] == [True, True, False]
    now = 1000
    assert [budget.take(leaving=1), budget.take(leaving=1), budget.take(), budget.take()] == [1, 0, 1, 0]


@pytest.mark.parametrize("link_is_busy", [False, True])
@in_simulated_time
async def test_a_silent_request_is_late_at_once_if_nothing_else_arrives(link_is_busy):
    policy, asked = Policy("server", min_delay_s=60, idle_s=0.1), []
    policy.hedge_delay_s = 4

    async def send(attempt):
        asked.append(attempt.endpoint)
        for _ in range(150 if attempt.endpoint != "two" else 0):
            await asyncio.sleep(0.01)
            if attempt.endpoint == "busy":
                attempt.progress()

    routes = [ENDPOINTS, *[["busy"]] * link_is_busy]
    await asyncio.gather(*(policy.call(route, send, timeout_s=60) for route in routes))
    assert ("two" in asked) != link_is_busy
