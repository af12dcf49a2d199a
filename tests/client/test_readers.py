"""Downloads share a fixed number of the store's streams."""

import threading

from kinmul.client.transport import transfer
from kinmul.coordinator.results.readers import Readers
from kinmul.ops.configure import fresh, with_settings
from kinmul.protocol.models import RENEW_STREAMS_S
from tests.cluster import wait_until


def test_each_download_gets_its_share_and_has_it_all_back_when_the_others_have_ended():
    readers = Readers(with_settings(fresh([]), ["policy.read_streams=60"]))
    shares = [readers.streams_for("ada", str(download), 0) for download in range(110)]
    assert (shares[0], shares[11], shares[-1]) == (60, 5, 1)
    assert readers.streams_for("ada", "0", RENEW_STREAMS_S) == 1
    assert readers.streams_for("ada", "0", 4 * RENEW_STREAMS_S) == 60


def test_a_thread_that_comes_back_for_a_stream_waits_behind_those_that_were_there():
    """Or the tile that is wanted first could be the last to be fetched."""
    streams, order = transfer.Streams(), []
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
