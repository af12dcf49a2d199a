"""Ray's driver: it keeps an actor for each worker, and tells the coordinators which of them run.

A head may run several drivers, which share its nodes out by a hash and need not know of each other.
"""

import asyncio
import contextlib
import hmac
import logging
import signal
import time
from collections import deque
from collections.abc import Awaitable
from dataclasses import dataclass, field
from typing import Any

import msgspec
import ray
from aiohttp import ClientError, ClientSession, web
from aiohttp.typedefs import Handler
from ray.exceptions import ActorDiedError, RayError
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from kinmul.config import Config, Node
from kinmul.engine import messages, stock
from kinmul.engine.actor import StartWorker, WorkerActor
from kinmul.engine.messages import RosterChanges, Status, encode
from kinmul.engine.placement import Placement, RayNode, placements, start_of
from kinmul.engine.turns import Turns
from kinmul.net import calls, tls
from kinmul.net.listener import Listener
from kinmul.protocol.members import Member

log = logging.getLogger(__name__)

DRAIN_S = 7  # for each step of leaving; a worker gives itself a little less
DESCRIBE_S = 5
RETRY_S = 0.5
PEER_S = 5  # for another driver to say whether it stays
FAILED_START_S = 30  # until the next try, which gives its node time to hear of the failure

_decode_description = msgspec.msgpack.Decoder(Member | str).decode


@dataclass(eq=False)
class _Actor:
    placement: Placement
    handle: Any = None
    member: Member | None = None  # while its process is known to run
    running_since: float = 0
    failure: str | None = None
    creating: asyncio.Lock = field(default_factory=asyncio.Lock)
    task: asyncio.Task[None] = field(init=False)


class Driver:
    def __init__(self, config: Config, start_worker: StartWorker, index: int = 0, drivers: int = 1) -> None:
        self.listener = Listener()
        self._config = config
        self._leaving = False
        self._index, self._drivers = index, drivers
        self._start_worker = start_worker
        self._class = ray.remote(WorkerActor)
        self._incarnation = ray.get_runtime_context().get_node_id()
        self._actors: dict[str, _Actor] = {}  # by their names in Ray
        self._running: dict[str, _Actor] = {}  # by `Member.actor`, in the order in which they answered
        self._nodes = 0
        self._turns = Turns()
        self._departed: deque[str] = deque(maxlen=messages.DEPARTURES)
        self._coordinators: set[asyncio.Event] = set()  # each is set when its roster is out of date
        self._removals: set[asyncio.Future[None]] = set()

    def application(self) -> web.Application:
        expected = messages.authorization(self._config)["Authorization"].encode()

        @web.middleware
        async def authenticate(request: web.Request, handler: Handler) -> web.StreamResponse:
            given = request.headers.get("Authorization", "").encode(errors="replace")
            if not hmac.compare_digest(given, expected):
                return web.Response(status=401)
            self.listener.vouch_for(request.get_extra_info("peername"))
            return await handler(request)

        application = web.Application(middlewares=[authenticate])
        application.router.add_get("/roster", self._serve_coordinator)
        application.router.add_get("/nodes/{start}", self._serve_status)
        application.router.add_delete("/nodes/{start}", self._drain_node)
        application.router.add_put("/turns/{node}", self._take_turn)
        application.router.add_delete("/turns/{node}", self._give_turn_back)
        return application

    async def follow_nodes(self) -> None:
        while True:
            await asyncio.sleep(0.2 + self._nodes / 500)  # listing them should take a small share of a core
            await self.reconcile()

    async def reconcile(self) -> None:
        """Takes up the nodes that have joined Ray, and lets go of those that have left."""
        nodes = await _list_nodes()
        self._nodes = len(nodes)
        own = (each for each in placements(self._config, nodes) if self._is_ours(each.start))
        wanted = {each.actor_name: each for each in own}
        for name in self._actors.keys() - wanted.keys():
            _in_background(self._remove(self._actors.pop(name)), self._removals)
        for name in wanted.keys() - self._actors.keys():
            actor = self._actors[name] = _Actor(wanted[name])
            actor.task = asyncio.create_task(self._supervise(actor))

    def remove_strays(self) -> None:
        """Kills the actors that an earlier driver left where none is wanted now."""
        for name in set(ray.util.list_named_actors()) - self._actors.keys():
            if self._is_ours(start_of(name)):
                with contextlib.suppress(ValueError):  # it has ended meanwhile
                    ray.kill(ray.get_actor(name))

    def _is_ours(self, start: str) -> bool:
        return messages.driver_for(start, self._drivers) == self._index

    async def leave(self, node: Node) -> None:
        """Removes the detached actors if this is the last driver to stop, since an operator's Ray goes on.

        Each driver marks itself as leaving before it asks the others. So two that stop together cannot each
        leave the actors to the other.
        """
        self._leaving = True
        others = (each for each in messages.driver_nodes(self._config) if each.name != node.name)
        if any(await asyncio.gather(*(_keeps_running(self._config, each, self._index) for each in others))):
            await asyncio.gather(*self._removals)
        else:
            await self.remove_workers()

    async def remove_workers(self) -> None:
        await asyncio.gather(*map(self._remove, self._actors.values()), *self._removals)

    async def _supervise(self, actor: _Actor) -> None:
        """Follows one actor through the restarts that Ray gives it."""
        while True:
            try:
                async with actor.creating:
                    actor.handle = actor.handle or await asyncio.to_thread(self._create, actor.placement)
                described = _decode_description(await _describe(actor.handle))
                if isinstance(described, str):
                    log.error("%s cannot start: %s", actor.placement.name, described)
                    actor.failure = described
                    await asyncio.sleep(FAILED_START_S)
                    await asyncio.to_thread(ray.kill, actor.handle, no_restart=False)
                elif described.actor not in self._departed:
                    await self._list_while_running(actor, described)
            except ActorDiedError as error:
                log.info("%s has died: %s", actor.placement.name, str(error)[-300:])
                actor.handle = None
            except Exception as error:  # Ray has no common base for what a lookup or a call raises
                log.info("%s does not answer: %s", actor.placement.name, type(error).__name__)
            await asyncio.sleep(RETRY_S)

    def _create(self, placement: Placement) -> Any:
        on_operators_ray = bool(self._config.external.ray_address)  # our own nodes have these set already
        return self._class.options(
            name=placement.actor_name,
            get_if_exists=True,
            lifetime="detached",
            max_restarts=-1,
            num_cpus=self._config.external.ray_cpus,
            resources=placement.resources,
            scheduling_strategy=NodeAffinitySchedulingStrategy(placement.node.id, soft=False),
            enable_task_events=False,
            runtime_env={"env_vars": stock.WORKER_VARIABLES} if on_operators_ray else None,
        ).remote(self._start_worker, placement)

    async def _list_while_running(self, actor: _Actor, member: Member) -> None:
        actor.member, actor.failure, self._running[member.actor] = member, None, actor
        actor.running_since = time.monotonic()
        self._announce()
        try:
            await actor.handle.drained.remote()
            self._departed.append(member.actor)
        finally:
            actor.member = None
            del self._running[member.actor]
            self._announce()

    async def _drain(self, actor: _Actor) -> None:
        if actor.member:
            with contextlib.suppress(TimeoutError, RayError):
                last_round = time.monotonic() + messages.LEAVE_S - 2 * DRAIN_S
                while await asyncio.wait_for(actor.handle.archive.remote(), DRAIN_S):
                    if time.monotonic() > last_round:
                        break
                async with asyncio.timeout(DRAIN_S):
                    await actor.handle.drain.remote()
                    while actor.member:
                        await asyncio.sleep(0.01)

    async def _remove(self, actor: _Actor) -> None:
        await self._drain(actor)
        async with actor.creating:  # cancelling in mid-creation would leave an actor that nobody knows of
            actor.task.cancel()
        if actor.handle:
            await asyncio.to_thread(ray.kill, actor.handle)

    def _announce(self) -> None:
        for out_of_date in self._coordinators:
            out_of_date.set()

    async def _serve_coordinator(self, request: web.Request) -> web.StreamResponse:
        socket = web.WebSocketResponse(heartbeat=calls.HEARTBEAT_S)
        await socket.prepare(request)
        self._coordinators.add(out_of_date := asyncio.Event())
        sending = asyncio.create_task(self._send_changes(socket, out_of_date))
        try:
            async for _ in socket:  # which answers pings
                pass
        finally:
            self._coordinators.remove(out_of_date)
            sending.cancel()
        return socket

    async def _send_changes(self, socket: web.WebSocketResponse, out_of_date: asyncio.Event) -> None:
        running, departed = set[str](), set[str]()  # as this coordinator has been told
        while True:
            out_of_date.clear()
            new = {name: actor for name, actor in self._running.items() if name not in running}
            changes = RosterChanges(
                [actor.member for actor in new.values() if actor.member],
                {name: time.monotonic() - actor.running_since for name, actor in new.items()},
                list(running.difference(self._running)),
                [each for each in self._departed if each not in departed],
            )
            running, departed = set(self._running), set(self._departed)
            with contextlib.suppress(ConnectionError):  # the coordinator has gone
                await socket.send_bytes(encode(changes))
            await asyncio.sleep(len(running) / 2000)  # changes to a large pool go out together
            await out_of_date.wait()

    def _actors_of(self, request: web.Request) -> list[_Actor]:
        return [each for each in self._actors.values() if each.placement.start == request.match_info["start"]]

    async def _serve_status(self, request: web.Request) -> web.Response:
        actors = self._actors_of(request)
        failure = next((actor.failure for actor in actors if actor.failure), None)
        status = Status(
            self._incarnation,
            len(self._coordinators),
            self._nodes,
            bool(actors),
            failure,
            self._leaving,
            stock.RAY_VERSION,
        )
        return web.Response(body=msgspec.json.encode(status), content_type="application/json")

    async def _take_turn(self, request: web.Request) -> web.Response:
        return web.Response(status=204 if self._turns.take(request.match_info["node"], self._nodes) else 409)

    async def _give_turn_back(self, request: web.Request) -> web.Response:
        self._turns.give_back(request.match_info["node"])
        return web.Response(status=204)

    async def _drain_node(self, request: web.Request) -> web.Response:
        """Drains a node's workers. With `node_start`, also those that were killed count as departed."""
        await asyncio.gather(*map(self._drain, self._actors_of(request)))
        if node_start := request.query["node_start"]:
            self._departed.append(node_start)
            self._announce()
        return web.Response(status=204)


def _in_background(work: Awaitable[None], unfinished: set[asyncio.Future[None]]) -> None:
    unfinished.add(task := asyncio.ensure_future(work))
    task.add_done_callback(unfinished.discard)


async def _keeps_running(config: Config, node: Node, index: int) -> bool:
    """Whether this node's driver for the same workers answers, and has not been told to stop."""
    url = f"{messages.driver_urls(node)[index % node.drivers]}/nodes/none"
    with contextlib.suppress(TimeoutError, ClientError, msgspec.DecodeError):
        async with asyncio.timeout(PEER_S), ClientSession(headers=messages.authorization(config)) as http:
            answer = await http.get(url, ssl=tls.pool_context(config))
            return not msgspec.json.decode(await answer.read(), type=Status).leaving
    return False


def _living_nodes() -> list[RayNode]:
    return [
        RayNode(node["NodeID"], node["NodeManagerAddress"], node["NodeManagerHostname"], node["Resources"])
        for node in ray.nodes()  # type: ignore[no-untyped-call, unused-ignore]
        if node["Alive"]
    ]


async def _list_nodes() -> list[RayNode]:
    """It asks again, like `_describe`, but ever less often, since each unanswered call keeps a thread."""
    patience_s = DESCRIBE_S
    while True:
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(asyncio.to_thread(_living_nodes), patience_s)
        patience_s *= 2


async def _describe(handle: Any) -> bytes:
    """It asks again, since only traffic shows that the other end has lost the connection."""
    patience_s = DESCRIBE_S
    while True:
        with contextlib.suppress(TimeoutError):
            return bytes(await asyncio.wait_for(handle.describe.remote(), patience_s))
        patience_s = min(2 * patience_s, 12 * DESCRIBE_S)  # the calls queue at a frozen worker


async def run(config: Config, node: Node, index: int, start_worker: StartWorker) -> None:
    """Serves until SIGTERM. It must run on a machine that is one of Ray's nodes."""
    address = config.external.ray_address or stock.head_address(node)
    ray.init(address, namespace=f"kinmul-{config.cluster_id}", log_to_driver=False, configure_logging=False)
    driver = Driver(config, start_worker, index, node.drivers)
    await driver.reconcile()
    driver.remove_strays()
    following = asyncio.create_task(driver.follow_nodes())
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, following.cancel)
    runner = web.AppRunner(driver.application(), access_log=None, keepalive_timeout=75)
    await runner.setup()
    port = node.driver_ports[index]
    assert runner.server
    driver.listener.start(node.host, port, runner.server, tls.pool_context(config, server=True))
    with contextlib.suppress(asyncio.CancelledError):
        await following
    if config.external.ray_address:
        await driver.leave(node)
