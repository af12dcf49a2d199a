"""Downloads share a fixed number of the store's streams."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

from kinmul.client.transport import transfer
from kinmul.client.transport.transfer import Transfer, in_parallel
from kinmul.coordinator.results.readers import Readers
from kinmul.data.chunks import digest
from kinmul.errors import Unavailable
from kinmul.ops.configure import fresh, with_settings
from kinmul.protocol.models import RENEW_STREAMS_S
from tests.cluster import wait_until
from tests.net.fake_s3 import fake_s3
from tests.net.test_overload import researcher


def test_each_download_gets_its_share_and_has_it_all_back_when_the_others_have_ended():
    readers = Readers(with_settings(fresh([]), ["policy.read_streams=60"]))
    shares = [readers.streams_for("ada", str(download), 0) for download in range(110)]
    assert (shares[0], shares[11], shares[-1]) == (60, 5, 1)
    assert readers.streams_for("ada", "0", RENEW_STREAMS_S) == 1
    assert readers.streams_for("ada", "0", 4 * RENEW_STREAMS_S) == 60


def test_a_download_keeps_to_its_share(monkeypatch):
    under_way, most, counting = 0, 0, threading.Lock()
    objects = [os.urandom(100) for _ in range(40)]

    def call_blocking(*_, **__):
        nonlocal under_way, most
        with counting:
            most = max(most, under_way := under_way + 1)
        time.sleep(0.01)
        with counting:
            under_way -= 1

    with fake_s3(1) as coordinator:
        service = researcher(coordinator)
        signed = service.call
        monkeypatch.setattr(service, "call", lambda *asked: signed(*asked).model_copy(update={"streams": 3}))
        monkeypatch.setattr(service.connections.chunks, "call_blocking", call_blocking)
        download = Transfer(service, "/urls", range(40))
        assert len(list(in_parallel(lambda n: download.get(n, digest(objects[n])), range(40)))) == 40
    assert most <= 3


def test_a_thread_that_comes_back_for_a_stream_waits_behind_those_that_were_there():
    """Or the tile that is wanted first could be the last to be fetched."""
    streams, order = transfer._Streams(), []
    streams.set_limit(1)

    def fetch(name: str) -> None:
        with streams.one():
            order.append(name)

    with streams.one():
        (waiting := threading.Thread(target=fetch, args=("earlier",))).start()
        wait_until(lambda: streams._came == 2, "it to queue")
    fetch("later")
    waiting.join()
    assert order == ["earlier", "later"]


def test_threads_that_wait_for_one_signing_share_its_failure():
    """Or a reader would wait one timeout for each of its threads."""

    class Counting:
        def __init__(self):
            self.lock, self.came = threading.Lock(), []

        def __enter__(self):
            self.came.append(1)
            self.lock.acquire()

        def __exit__(self, *_):
            self.lock.release()

    def call(*_):
        wait_until(lambda: len(download._signing.came) == 8, "all threads to wait")
        raise Unavailable("no coordinator answered")

    download = Transfer(service := Mock(call=Mock(side_effect=call)), "/urls", range(8))
    download._signing = Counting()
    with ThreadPoolExecutor(8) as threads:
        reads = [threads.submit(download.get, number, "") for number in range(8)]
    assert all(isinstance(each.exception(), Unavailable) for each in reads)
    assert service.call.call_count == 1
