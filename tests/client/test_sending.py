"""The client's side of a chunk's way to a gateway, against a stand-in for the gateway."""

import gc
import math
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from kinmul.client.cohorts import sending, upload
from kinmul.client.cohorts.sending import Sender
from kinmul.client.transport import ids
from kinmul.client.transport.service import ServiceConnection
from kinmul.data.cohorts.sources import open_source
from kinmul.errors import Refused, Unavailable
from kinmul.net import policy
from kinmul.net.policy import Budget, TryAgain, Unreachable
from kinmul.net.proof import PROOF_HEADER
from kinmul.protocol import models
from kinmul.protocol.ids import MOST_BLOCKS
from tests.buckets.mock import serving
from tests.cluster import wait_until


def sender_to(gateway, timeout_s=20):
    """Each signing is noted in `gateway.signed`, and shows in its URL."""

    def sign(*_):
        gateway.signed += 1
        return models.Urls(urls=[[f"{gateway.url}/uploads/0?{gateway.signed}#proof"]])

    gateway.signed, service = 0, ServiceConnection(gateway.url, "token", ca=None, timeout_s=timeout_s)
    service.call = sign
    return Sender(service, models.Upload(id="c-1", chunks=1, staged=[]))


def answering(status, text=""):
    return lambda request: (
        (200, {PROOF_HEADER: "proof"}, "") if request.command == "HEAD" else (status, {}, text)
    )


def test_a_new_url_is_asked_for_after_each_of_two_restarts():
    def answer(request):
        return answering(200)(request) if int(request.path.partition("?")[2]) > 2 else (403, {}, "")

    with serving(answer) as gateway:
        sender_to(gateway).put(0, b"chunk", "digest")
    assert gateway.signed == 3 and [each.command for each in gateway.heard].count("PUT") == 1


@pytest.mark.parametrize(("status", "reason"), [(507, "no-room"), (400, "bad-input")])
def test_a_refusal_is_passed_on_in_the_gateways_words(status, reason):
    with (
        serving(answering(status, "the cause")) as gateway,
        pytest.raises(Refused, match="the cause") as refusal,
    ):
        sender_to(gateway).put(0, b"chunk", "digest")
    assert refusal.value.reason == reason


def test_sending_again_and_again_does_not_put_off_the_timeout():
    with (
        serving(answering(503, "the store is silent")) as gateway,
        pytest.raises(Unavailable, match="is silent"),
    ):
        sender_to(gateway, timeout_s=1).put(0, b"chunk", "digest")


def test_a_chunk_that_was_sent_is_freed_without_the_garbage_collector():
    """N2120. The command collects seldom, so it kept gigabytes of them."""
    data = np.zeros(100, np.uint8)
    held = weakref.ref(data)
    gc.disable()
    try:
        with serving(answering(200)) as gateway:
            sender_to(gateway).put(0, data.data, "digest")
        del data
        wait_until(lambda: held() is None, "the chunk to be freed", 10)
    finally:
        gc.enable()


def test_closing_ends_a_chunk_that_is_under_way():
    heard = threading.Event()
    with (
        serving(lambda request: heard.set() or answering(503)(request)) as gateway,
        ThreadPoolExecutor() as pool,
    ):
        putting = pool.submit((sender := sender_to(gateway, timeout_s=60)).put, 0, b"chunk", "digest")
        assert heard.wait(30)
        sender.close()
        assert isinstance(putting.exception(30), InterruptedError)


def test_threads_that_wait_for_one_signing_share_its_failure():
    """Or an upload would wait one timeout for each of its threads."""

    class Counting:
        def __init__(self):
            self.lock, self.came = threading.Lock(), []

        def __enter__(self):
            self.came.append(1)
            self.lock.acquire()

        def __exit__(self, *_):
            self.lock.release()

    def call(*_):
        wait_until(lambda: len(sender._signing.came) == 8, "all threads to wait")
        raise Unavailable("no coordinator answered")

    service = ServiceConnection("http://127.0.0.1:1", "token", ca=None, timeout_s=20)
    service.call = Mock(side_effect=call)
    sender = Sender(service, models.Upload(id="c-1", chunks=8, staged=[]))
    sender._signing = Counting()
    with ThreadPoolExecutor(8) as threads:
        puts = [threads.submit(sender.put, number, b"chunk", "digest") for number in range(8)]
    assert all(isinstance(each.exception(), Unavailable) for each in puts)
    assert service.call.call_count == 1


def test_an_upload_gives_up_its_further_streams_when_the_store_slows_down():
    sender, running, seen = SimpleNamespace(is_slow=False), set(), {}

    def send(number):
        sender.is_slow |= number >= 300
        running.add(number)
        seen[number] = len(running)
        time.sleep(0.05)
        running.remove(number)

    upload.Uploader(None, open_source([[0]]), None)._for_each(sender, send, range(700))
    assert len(seen) == 700 and max(seen.values()) <= upload.FAST_STREAMS
    assert max(seen[number] for number in range(550, 700)) <= upload.STREAMS


@pytest.mark.parametrize(
    ("answer", "raised"),
    [(Unavailable("nobody answers"), Unavailable), (Refused("not-found", "no"), Refused)],
)
def test_a_refusal_is_passed_on_only_if_the_upload_is_known_not_to_be_complete(monkeypatch, answer, raised):
    """N2662. `Refused` promises that nothing was changed."""
    refusal = Refused("bad-input", "it is complete, and takes no more chunks")
    monkeypatch.setattr(upload.ids, "sending", Mock(side_effect=refusal))
    service = SimpleNamespace(call=Mock(side_effect=answer), change=Mock(side_effect=answer))
    uploader = upload.Uploader(service, SimpleNamespace(spans=list), None)
    with pytest.raises(raised) as error:
        uploader.finish(SimpleNamespace(id="c-0"), SimpleNamespace(ids=None), None)
    assert error.value is (refusal if raised is Refused else answer)


def sender_through(monkeypatch, exchange, gateways="ab"):
    """`exchange` takes each attempt, in place of the network. The timeout is 3 s."""
    service = ServiceConnection("http://127.0.0.1:1", "token", ca=None, timeout_s=3)
    service.call = lambda *_: models.Urls(urls=[[f"http://{each}/uploads/0" for each in gateways]])
    service.connections.watching_gateways = lambda _: lambda _: math.inf
    service.connections.uploads.hedge_delay_s = 0
    service.connections.uploads.hedges = Budget(0, math.inf)
    monkeypatch.setattr(sending, "_exchange", lambda *asked: exchange(asked[4]))
    return Sender(service, models.Upload(id="c-1", chunks=1, staged=[]))


@pytest.mark.parametrize("gateways", ["a", "ab"])
@pytest.mark.parametrize("slow_try", [1, 2])
def test_the_time_for_which_a_chunk_was_being_sent_is_no_failure(monkeypatch, gateways, slow_try):
    """N3008. A gateway dies after it has been taking the chunk for longer than the timeout."""
    tries = []

    def exchange(attempt):
        tries.append(attempt)
        while len(tries) == slow_try and time.monotonic() < attempt.began + 4:
            time.sleep(0.05)
            attempt.progress()
        if len(tries) <= slow_try:
            raise TryAgain("reset")
        return 200, ""

    sender_through(monkeypatch, exchange, gateways).put(0, b"chunk", "digest")
    assert len(tries) == slow_try + 1


@pytest.mark.parametrize("failures", [0, 3])
def test_the_time_for_which_an_upload_was_suspended_is_no_failure(monkeypatch, failures):
    """N3009. The clock leaps during one attempt, as the process sees it after Ctrl-Z."""
    tries, leap, real = [], [0], time.monotonic

    def exchange(attempt):
        tries.append(attempt)
        if len(tries) == 1 + failures // 2:
            leap[0] = 1000
            time.sleep(0.6)
        if len(tries) <= failures:
            raise Unreachable("refused")
        return 200, ""

    for module in policy, sending:
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: real() + leap[0]))
    sender = sender_through(monkeypatch, exchange)
    sender._service.timeout_s = 60
    sender.put(0, b"chunk", "digest")
    assert len(tries) > failures


def test_chunks_do_not_wait_for_the_sample_ids_and_stop_when_those_are_refused(monkeypatch):
    chunk_is_sent, paths = threading.Event(), []

    def call(_, method, path, *__, **options):
        paths.append(path)
        assert method != "POST" or chunk_is_sent.wait(30)
        raise Refused("no-room", "the IDs pass the quota")

    def send_all(_, progress):
        chunk_is_sent.set()
        wait_until(lambda: progress(1, 2), "the refusal")

    service = SimpleNamespace(call=call, change=lambda method, path: paths.append(method))
    uploader = upload.Uploader(service, open_source([[0]]), None, [b"block"])
    monkeypatch.setattr(uploader, "_send_all", send_all)
    with pytest.raises(Refused, match="the IDs"):
        uploader.finish(SimpleNamespace(id="c-1"), SimpleNamespace(ids="0" * 64), None)
    assert paths[:2] == ["/uploads/c-1/ids", "DELETE"]


def test_an_interrupted_upload_does_not_go_on_sending_its_sample_ids():
    began, ended = threading.Semaphore(0), []

    def call(*_, look, **__):
        began.release()
        with pytest.raises(InterruptedError):
            wait_until(look, "the interruption")
        ended.append(True)

    blocks = [b"block"] * 10 * MOST_BLOCKS
    with pytest.raises(KeyboardInterrupt), ids.sending(SimpleNamespace(call=call), "c-1", "0" * 64, blocks):
        assert all(began.acquire(timeout=30) for _ in range(ids.STREAMS))
        raise KeyboardInterrupt
    wait_until(lambda: len(ended) == ids.STREAMS, "the end of the calls")
    assert not began.acquire(blocking=False)
