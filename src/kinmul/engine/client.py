"""A coordinator's connections to the drivers, through which it finds the workers and calls them.

It connects to every driver of every head, so it does not matter which head a worker has joined, and no head
has to be elected. Nothing here imports Ray, and nothing that a driver sends is unpickled.
"""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import Iterable
from dataclasses import dataclass, field

import aiohttp
import msgspec

from kinmul.config import Config, Node
from kinmul.engine import messages
from kinmul.engine.messages import Answer, Call, Roster, encode
from kinmul.errors import Unavailable
from kinmul.net import tls
from kinmul.protocol.members import Member

log = logging.getLogger(__name__)

CALL_S = 12.0  # for an answer, beyond the time for which the worker may hold it back
CONNECT_S = 5.0
RECONNECT_S = 0.3
# Ray's nodes take up to a minute to notice that their head has restarted. Jobs are not refused meanwhile.
FORGET_S = 120.0

_decode = msgspec.msgpack.Decoder(Answer | Roster).decode


@dataclass(eq=False)
class _Connection:
    socket: aiohttp.ClientWebSocketResponse[bool]
    roster: Roster
    waiting: dict[int, asyncio.Future[Answer]] = field(default_factory=dict)


class Engine:
    def __init__(self, config: Config, coordinator: Node) -> None:
        self.changed = asyncio.Event()
        self.members: dict[str, Member] = {}  # the running workers, by name
        self._config = config
        heads = config.nodes_of("head") or [coordinator]
        self._urls = [url for head in heads for url in messages.driver_urls(head)]
        self._untried = set(self._urls)
        self._connections: dict[str, _Connection] = {}
        self._routes: dict[str, _Connection] = {}  # by actor
        self._started: dict[str, float] = {}  # by actor, on this machine's clock
        self._missing_since: dict[str, float] = {}  # by actor, while a driver answers
        self._numbers = itertools.count()

    @property
    def ready(self) -> bool:
        """Whether every driver has had its chance to answer."""
        return not self._untried

    def departed(self, members: Iterable[Member]) -> list[Member]:
        """The members that have left on purpose.

        On an operator's own Ray nobody announces that, so a worker that is missing for `FORGET_S` counts too.
        """
        left = {each for connection in self._connections.values() for each in connection.roster.departed}
        members, now = list(members), time.monotonic()
        watching = bool(self._config.external.ray_address and self._connections)
        missing = (each.actor for each in members if watching and each.name not in self.members)
        self._missing_since = {actor: self._missing_since.get(actor, now) for actor in missing}
        left |= {actor for actor, since in self._missing_since.items() if now - since >= FORGET_S}
        return [each for each in members if {each.actor, each.node_start} & left]

    async def run(self) -> None:
        connector = aiohttp.TCPConnector(ssl=tls.driver_context(self._config))
        async with aiohttp.ClientSession(
            connector=connector, headers=messages.authorization(self._config)
        ) as http:
            await asyncio.gather(*(self._stay_connected(http, url) for url in self._urls))

    async def call(self, actor: str, method: str, payload: bytes, hold_s: float = 0) -> bytes:
        """The worker's answer.

        Raises the `Refused` or `Corrupt` that the worker raised, and `Unavailable` for any other failure,
        after which the call may or may not have run.
        """
        if (connection := self._routes.get(actor)) is None:
            raise Unavailable(f"{actor} is not running under any head that answers")
        number = next(self._numbers)
        message = messages.require_small(encode(Call(number, actor, method, payload)), "a call to a worker")
        connection.waiting[number] = asyncio.get_running_loop().create_future()
        answer = connection.waiting[number]
        try:
            async with asyncio.timeout(hold_s + CALL_S):
                await connection.socket.send_bytes(message)
                return (await answer).result()
        except (TimeoutError, ConnectionError) as error:
            raise Unavailable(f"{actor} did not answer: {type(error).__name__}") from None
        finally:
            del connection.waiting[number]

    async def _stay_connected(self, http: aiohttp.ClientSession, url: str) -> None:
        while True:
            with contextlib.suppress(
                TimeoutError, OSError, TypeError, aiohttp.ClientError, msgspec.DecodeError
            ):
                async with asyncio.timeout(CONNECT_S):
                    socket = await http.ws_connect(
                        f"{url}/calls", heartbeat=messages.HEARTBEAT_S, max_msg_size=messages.LARGEST_MESSAGE
                    )
                async with socket:
                    await self._listen(url, _Connection(socket, Roster([], [])))
            self._untried.discard(url)
            await asyncio.sleep(RECONNECT_S)

    async def _listen(self, url: str, connection: _Connection) -> None:
        log.info("Connected to the driver at %s.", url)
        try:
            async for frame in connection.socket:
                message = _decode(frame.data)  # a TypeError if the frame reports a broken connection
                if isinstance(message, Roster):
                    connection.roster, self._connections[url] = message, connection
                    self._untried.discard(url)
                    self._merge_rosters()
                else:
                    _deliver(connection, message)
        finally:
            log.warning("Lost the driver at %s.", url)
            self._connections.pop(url, None)
            self._merge_rosters()
            for number in connection.waiting:
                _deliver(connection, Answer.failed(number, Unavailable(f"lost the driver at {url}")))

    def _merge_rosters(self) -> None:
        """Joins the drivers' lists of workers. Of two with one name, the one that started later counts.

        Ray takes a minute to drop a lost node. So a head that was cut off still lists the former processes of
        the workers that have moved to another.
        """
        running = {
            member.actor: (member, connection)
            for connection in self._connections.values()
            for member in connection.roster.running
        }
        now = time.monotonic()
        self._started = {
            actor: self._started.get(actor, now - connection.roster.ages_s.get(actor, 0))
            for actor, (_, connection) in running.items()
        }
        order = sorted(running, key=self._started.__getitem__)
        self._routes = {actor: running[actor][1] for actor in order}
        self.members = {running[actor][0].name: running[actor][0] for actor in order}
        self.changed.set()


def _deliver(connection: _Connection, answer: Answer) -> None:
    if (waiting := connection.waiting.get(answer.number)) and not waiting.done():
        waiting.set_result(answer)
