"""A transport for httpx that hands long downloads over TLS to pyqwest, which decrypts without Python's lock.

The standard library takes that lock for each record of 16 kB, and so reads about 300 MB/s with any number of
threads. It still makes the first requests, and decides whom to trust. journal/the-clients-link.md has the
reasons.
"""

import math
import os
import ssl
import sys
import threading
import time
from collections.abc import Iterator
from functools import cache
from typing import TYPE_CHECKING, cast

import httpx

from kinmul.client.transport.bulk import IDLE_S, BulkTransport

if TYPE_CHECKING:
    import pyqwest

LONG_BYTES = 16 << 20  # a shorter download is over in the time that importing pyqwest takes
THREADS = 4  # that decrypt, each about 1 GB/s. pyqwest would start one for each core
REST_S = 10  # after a failure, for which only the standard library asks that server

_making = threading.Lock()
_has_lost_threads = False


def _note_fork() -> None:
    """A child has none of pyqwest's threads, and cannot start them again. Its requests would hang."""
    global _has_lost_threads
    _has_lost_threads = "pyqwest" in sys.modules or _making.locked()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_note_fork)


class NativeTransport(BulkTransport):
    """Its GET requests go through pyqwest once it has been sent `LONG_BYTES` over TLS."""

    def __init__(self, trust: ssl.SSLContext) -> None:
        super().__init__(trust)
        self._answered_bytes = 0  # an update that a thread loses does no harm
        self._authorities: str | None = None
        self._rests_until: dict[bytes, float] = {}  # by server

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        if (request.method, request.url.scheme) != ("GET", "https"):
            return super().handle_request(request)
        is_resting = time.monotonic() < self._rests_until.get(request.url.netloc, 0)
        if self._answered_bytes >= LONG_BYTES and not (is_resting or _has_lost_threads):
            try:
                return self._ask_natively(request)
            except TimeoutError as error:
                kind = httpx.ConnectTimeout if isinstance(error, ConnectionError) else httpx.ReadTimeout
                raise kind("timed out") from None
            except Exception:
                # pyqwest is stricter about certificates, may not be installed, and puts the signed URL in its
                # messages. So the standard library tries too, and names the cause if it fails.
                self._rests_until[request.url.netloc] = time.monotonic() + REST_S
        response = super().handle_request(request)
        self._answered_bytes += int(response.headers.get("Content-Length", 0))
        return response

    def _ask_natively(self, request: httpx.Request) -> httpx.Response:
        # The timeout only ends an attempt that its request has given up. Rounded, it needs few transports.
        timeout_s = 2 ** math.ceil(math.log2(request.extensions["timeout"]["read"]))
        with _making:
            import pyqwest

            if self._authorities is None:  # by now, they include the one that was found in a folder
                trusted = self._trust.get_ca_certs(binary_form=True)
                self._authorities = "".join(map(ssl.DER_cert_to_PEM_cert, trusted))
            transport = _transport(self._authorities, timeout_s)
        answer = transport.execute_sync(pyqwest.SyncRequest("GET", str(request.url)))
        return httpx.Response(answer.status, stream=_Body(answer))


@cache
def _transport(authorities: str, timeout_s: float) -> "pyqwest.SyncHTTPTransport":
    """It is kept for good, since freeing it could hang a forked child. Its idle connections soon close."""
    import pyqwest

    os.environ.setdefault("TOKIO_WORKER_THREADS", str(THREADS))
    return pyqwest.SyncHTTPTransport(
        tls_ca_cert=authorities.encode(),
        http_version=pyqwest.HTTPVersion.HTTP1,
        proxy=pyqwest.Proxy("http://unused.invalid", scheme="http"),  # so that it ignores HTTPS_PROXY
        use_system_dns=True,
        connect_timeout=timeout_s,
        read_timeout=timeout_s,
        pool_idle_timeout=IDLE_S,
        pool_max_idle_per_host=64,
        follow_redirects=False,
        enable_gzip=False,
        enable_brotli=False,
        enable_zstd=False,
        enable_otel=False,
    )


class _Body(httpx.SyncByteStream):
    def __init__(self, answer: "pyqwest.SyncResponse") -> None:
        self._answer = answer

    def __iter__(self) -> Iterator[bytes]:
        import pyqwest

        try:
            yield from cast(Iterator[bytes], self._answer.content)
        except TimeoutError:
            raise httpx.ReadError("timed out") from None
        except pyqwest.RemoteProtocolError:
            raise httpx.RemoteProtocolError("the answer is cut short") from None
        except (OSError, pyqwest.ReadError) as error:
            raise httpx.ReadError(str(error).rpartition(": ")[2]) from None

    def close(self) -> None:
        self._answer.close()
