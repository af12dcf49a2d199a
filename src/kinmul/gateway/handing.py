"""Handing an uploaded chunk to a worker, which keeps it for the pool and counts its calls again."""

import asyncio
import contextlib
import ipaddress
import socket
import time
from http import HTTPStatus

import msgspec

from kinmul.config import Config, Node
from kinmul.data import chunks
from kinmul.data.chunk_counts import Counts
from kinmul.errors import Unavailable
from kinmul.ledger.records.members import Members
from kinmul.net import tls
from kinmul.net.bulk import BulkClient
from kinmul.net.policy import Attempt, Declined, Policy
from kinmul.pool.spreading import Homes
from kinmul.protocol.tasks import PROTOCOL, Confirm

CANDIDATES = 16  # workers, in the order of the chunk's homes
LATE_S = 0.1  # the least wait before the next is asked too
GIVE_UP_S = 3.0  # the completion then has the chunk read from the store and counted
POOL_FOR_S = 2.0  # after which the ledger is asked again who the workers are
AT_ONCE = 64


class Keepers:
    def __init__(self, config: Config, node: Node, members: Members) -> None:
        ip = socket.gethostbyname(node.host)
        self._machine = node.name if ipaddress.ip_address(ip).is_loopback else ip  # as workers name theirs
        self._members = members
        self._http = BulkClient(config.secrets.pool_key, tls.pool_context(config), bounded=False)
        # A frozen worker can hold up every chunk that is under way, and each of those needs a backup.
        self._policy = Policy("worker", min_delay_s=LATE_S, burst=AT_ONCE, in_flight=AT_ONCE)
        self._homes, self._counters = Homes(()), set[str]()
        self._listed_until, self._listing = 0.0, asyncio.Lock()

    async def hand_over(self, chunk: Confirm, stored: chunks.Bytes) -> Counts | None:
        """The counts of a worker on another machine, or None if none answers soon.

        Only one worker is sent the chunk, which spares this machine's link. It tells the other homes.
        """
        with contextlib.suppress(Unavailable):
            await self._list_workers()
            ranked = self._homes.of(chunk.digest, CANDIDATES)
            workers = [f"{each.host}:{each.port}" for each in ranked if each.name in self._counters]
            target = f"/uploads/{chunk.cohort}/{chunk.samples}/{chunk.markers}/{chunk.index}/{chunk.digest}"

            async def send(attempt: Attempt) -> Counts:
                reply = await self._http.request(attempt, "PUT", target, stored)
                with contextlib.suppress(msgspec.DecodeError):
                    if reply.status == HTTPStatus.OK:
                        return msgspec.msgpack.decode(reply.body, type=Counts)
                raise Declined(f"HTTP {reply.status}")

            return await self._policy.call(workers, send, timeout_s=GIVE_UP_S)
        return None

    async def _list_workers(self) -> None:
        async with self._listing:
            if time.monotonic() < self._listed_until:
                return
            pool = [each for each in await self._members.all() if each.protocol == PROTOCOL]
            self._homes = Homes([each.address for each in pool])
            elsewhere = [each for each in pool if each.machine != self._machine]
            if pool and not elsewhere and await self._members.machines() == {self._machine}:
                elsewhere = pool  # and not merely because the other machines have left
            able = {each.name for each in elsewhere if each.quarantined is None and not each.draining}
            self._counters = able - await self._members.silent()
            self._listed_until = time.monotonic() + POOL_FOR_S * bool(pool)
