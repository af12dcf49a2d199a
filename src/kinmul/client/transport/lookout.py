"""Telling a frozen coordinator or gateway from one that is working on a request, or waiting for a job.

A server that has been quiet is sent a probe, which takes it no work. It counts as frozen only once another
server has answered a probe several times as fast, so a slow link or a busy client accuses nobody.
"""

import contextlib
import math
import threading
import time
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

import httpx

from kinmul.net.policy import POLL_S, Attempt

QUIET_S = 0.12  # before a server is probed, and as long again before its probe is late
# Patience is at least this share of the time since the user last asked for anything. So a long wait is made
# little longer, and its probes grow only with its logarithm.
WAITED_SHARE = 0.2
SLOWER = 4  # times as long as another server's probe


@dataclass
class _Server:
    asked_at: float = -math.inf
    answered_at: float = -math.inf
    is_asked: bool = False  # a probe is under way


class Lookout:
    """Any number of threads may share it, and they share its probes."""

    def __init__(self, http: httpx.Client) -> None:
        self._http, self._lock = http, threading.Lock()
        self._servers: defaultdict[str, _Server] = defaultdict(_Server)  # by the URL of the probe
        self._waiting_since = time.monotonic()

    def note_activity(self) -> None:
        self._waiting_since = time.monotonic()

    def frozen_at(self, probes: Mapping[str, str], attempt: Attempt) -> float:
        """A past time if the attempt's server is frozen, and otherwise the time at which to ask again.

        `probes` has a URL for each endpoint that could serve the request.
        """
        if len(probes) < 2:
            return math.inf
        with self._lock:
            now, url = time.monotonic(), probes[attempt.endpoint]
            own, patience_s = self._servers[url], max(QUIET_S, WAITED_SHARE * (now - self._waiting_since))
            served_at = attempt.policy.answered_at.get(attempt.endpoint, 0) if attempt.policy else 0
            heard_at = max(attempt.began, attempt.heard_at, served_at, own.answered_at)
            if now < heard_at + patience_s:
                return heard_at + patience_s
            if not own.is_asked:
                self._probe(url, unless_since=now - patience_s)
                return now + patience_s
            if now < own.asked_at + patience_s:
                return own.asked_at + patience_s
            for other_url in {*probes.values()} - {url}:
                other = self._probe(other_url, unless_since=max(own.asked_at, attempt.began))
                if 0 <= SLOWER * (other.answered_at - other.asked_at) < now - own.asked_at:
                    return 0
            return now + max(POLL_S, (now - max(own.asked_at, heard_at)) * WAITED_SHARE)

    def _probe(self, url: str, *, unless_since: float) -> _Server:
        server = self._servers[url]

        def ask() -> None:
            with contextlib.suppress(httpx.HTTPError, RuntimeError):  # the client may have been closed
                self._http.get(url)
                server.answered_at = time.monotonic()
            server.is_asked = False

        if not server.is_asked and server.asked_at <= unless_since:
            server.is_asked, server.asked_at = True, time.monotonic()
            threading.Thread(target=ask, name="kinmul-probe", daemon=True).start()
        return server
