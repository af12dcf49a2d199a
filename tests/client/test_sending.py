"""The client's side of a chunk's way to a gateway, against a stand-in for the gateway."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from kinmul.client.cohorts.sending import Sender
from kinmul.client.transport.service import ServiceConnection
from kinmul.errors import Refused, Unavailable
from kinmul.net.proof import PROOF_HEADER
from kinmul.protocol import models
from tests.buckets.mock import serving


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
