"""A frozen server is passed before its request is late, and a slow one is not."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from kinmul.client.transport import service
from kinmul.client.transport.service import ServiceConnection
from kinmul.client.transport.transfer import Transfer
from tests.buckets.mock import serving
from tests.waiting import wait_until

HOUR_S = 3600


@pytest.fixture
def connect(monkeypatch):
    """To these servers in this order. Only the lookout can make a request late."""
    monkeypatch.setattr(service, "MIN_HEDGE_DELAY_S", HOUR_S)
    monkeypatch.setattr(service, "_coordinators", lambda url: url.split(","))
    monkeypatch.setattr(service, "_http", lambda _: service.httpx.Client(trust_env=False))
    return lambda *servers: ServiceConnection(
        ",".join(each.url for each in servers), "token", ca=None, timeout_s=HOUR_S
    )


def long_poll(connection, *_):
    return connection.call(int, "GET", "/jobs/j-1", query={"wait": 30}, work_s=HOUR_S)


def read(connection, *servers):
    return int(Transfer(connection, "").bundle([f"{each.url}/tables/j-1" for each in servers]))


def requests_of(server):
    return [each.path for each in server.heard if each.path != "/healthz"]


@pytest.mark.parametrize("ask", [long_poll, read])
def test_a_frozen_server_is_passed_and_then_asked_last(connect, ask):
    thawed = threading.Event()
    with serving(lambda _: thawed.wait() and None) as frozen, serving(lambda _: (200, {}, "2")) as sound:
        try:
            connection = connect(frozen, sound)
            assert [ask(connection, frozen, sound) for _ in range(3)] == [2, 2, 2]
            assert len(requests_of(frozen)) == 1
            probes = [each for each in frozen.heard + sound.heard if each.path == "/healthz"]
            assert not any("Authorization" in each.headers for each in probes)
        finally:
            thawed.set()


@pytest.mark.parametrize("ask", [long_poll, read])
@pytest.mark.parametrize("round_trip_s", [0.3, 0.6])
def test_a_server_that_works_is_not_passed_however_slow_the_link(connect, ask, round_trip_s):
    def answer(request):
        time.sleep(round_trip_s + 2 * (request.path != "/healthz"))
        return 200, {}, "1"

    with serving(answer) as first, serving(answer) as second:
        assert ask(connect(first, second), first, second) == 1
        assert len(first.heard) > 1 and not requests_of(second)


def test_all_requests_leave_a_frozen_server_although_the_other_cannot_answer_them_yet(connect):
    """As when the lost machine had the ledger's primary too. No backup wins then, so none is refunded."""
    thawed, resumed, readers = threading.Event(), threading.Event(), 12

    def stalled(request):
        return (request.path == "/healthz" or resumed.wait()) and (200, {}, "2")

    with (
        serving(lambda _: thawed.wait() and None) as frozen,
        serving(stalled) as sound,
        ThreadPoolExecutor(readers) as threads,
    ):
        try:
            connection = connect(frozen, sound)
            reads = [threads.submit(read, connection, frozen, sound) for _ in range(readers)]
            wait_until(lambda: len(requests_of(sound)) == readers, "every request to move", 60)
            resumed.set()
            assert [each.result() for each in reads] == [2] * readers
        finally:
            resumed.set()
            thawed.set()
