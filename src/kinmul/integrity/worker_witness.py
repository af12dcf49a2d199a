"""Workers as witnesses of a ledger that has no replicas.

A change that is confirmed without a mark in the store must be known outside the ledger's machine. So some
workers are told its number, and are asked after a crash. See docs/old-disks.md.

POST /marks/LEDGER/NUMBER
    The worker syncs the number to its disk, and answers with the one that it had before, signed. If it
    cannot write, it answers 503. The number 0 only asks.
"""

import asyncio
import contextlib
import hmac
import logging
from collections import Counter
from http import HTTPStatus
from pathlib import Path

from aiohttp import web

from kinmul.config import Config
from kinmul.integrity.number_file import FILE, read_numbers, worth_keeping, write_numbers
from kinmul.net import http, tls
from kinmul.net.policy import Attempt, Unreachable
from kinmul.protocol.members import Member

ANSWER_S = 2.0

log = logging.getLogger(__name__)


class WorkerWitness:
    """The worker's end. It answers only once the number would outlive a power cut."""

    def __init__(self, config: Config, directory: Path) -> None:
        self._key, self._path = config.secrets.pool_key, directory / FILE
        self._seen = Counter(read_numbers(self._path))
        self._synced = Counter[str]()  # what was only read may never have been synced
        self._writing = asyncio.Lock()

    def routes(self) -> dict[tuple[str, str], http.Handler]:
        return {("POST", "/marks/{ledger}/{number:[0-9]{1,18}}"): self._exchange}

    async def _exchange(self, request: web.Request) -> http.Reply:
        ledger, number = request.match_info["ledger"], int(request.match_info["number"])
        before = self._seen[ledger]
        self._seen[ledger] = max(before, number)
        # Shielded, so that a caller who gives up cannot let a second write overtake the first.
        if number and not await asyncio.shield(self._sync(ledger, number)):
            return http.Reply(HTTPStatus.SERVICE_UNAVAILABLE, b"")
        return http.Reply(HTTPStatus.OK, _signed(self._key, request.path, b"%d" % before))

    async def _sync(self, ledger: str, number: int) -> bool:
        """Writes all that was seen, unless the file has this number already. False if the disk fails."""
        async with self._writing:
            if self._synced[ledger] < number:
                latest = worth_keeping(self._seen)
                try:
                    await asyncio.to_thread(write_numbers, self._path, dict(latest))
                except OSError as error:
                    log.info("this worker cannot note how far the ledger has come: %s", error)
                    return False
                self._synced = latest
        return True


class Caller:
    """The coordinator's end."""

    def __init__(self, config: Config) -> None:
        self._key = config.secrets.pool_key
        self._client = http.HttpClient(self._key, tls.pool_context(config)).unbounded()

    async def exchange(self, worker: Member, ledger: str, number: int) -> int | None:
        """Tells the worker a number. Returns the one that it had, or None if it does not answer."""
        target = f"/marks/{ledger}/{number}"
        with contextlib.suppress(Unreachable, TimeoutError):
            async with asyncio.timeout(ANSWER_S):
                reply = await self._client.request(Attempt(f"{worker.host}:{worker.port}"), "POST", target)
            before = (body := bytes(reply.body)).partition(b" ")[0]
            if hmac.compare_digest(body, _signed(self._key, target, before)):
                return int(before)
        return None

    async def close(self) -> None:
        await self._client.close()


def _signed(key: str, target: str, answer: bytes) -> bytes:
    """Or whoever has taken a dead worker's port could stop the service with a large number."""
    seal = hmac.digest(key.encode(), b"witnessed %s %s" % (target.encode(), answer), "sha256")
    return answer + b" " + seal.hex().encode()
