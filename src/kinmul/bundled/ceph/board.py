"""Passing the nodes' reports on, so that a node talks to three others however many there are.

Each node sends its report to the monitors' nodes, over connections that stay open, and gets all reports back.
"""

import asyncio
import contextlib
import socket
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import msgspec
import uvloop

from kinmul.bundled.ceph.programs import MONITORS, OFFSETS, has_monitor, number
from kinmul.bundled.ceph.reports import ANSWER_S, Report
from kinmul.config import MIB, Node
from kinmul.integrity import stamps
from kinmul.net.listener import Listener
from kinmul.supervision.credentials import Credentials
from kinmul.supervision.polling import Poll

OVERDUE_S = 1.2  # then the supervisor is busy, and another thread reports for it
SILENT_AFTER_S = (
    6  # a report waits `ANSWER_S` for a frozen daemon, and a second or so at each step of its way
)
RECONNECT_S = 0.4
PATIENCE_S = 10  # with one caller, who by then has stopped waiting
IDLE_S = 600  # after which a connection for stamps is closed
REPORTING = 64  # at once
LONGEST_REPORT_BYTES = MIB
_GREETING = b"EXCHANGE\r\n\r\n"


class _Note(msgspec.Struct):
    name: str
    report: msgspec.Raw
    wants_all: bool


_Heard = Mapping[str, tuple[float, msgspec.Raw]]  # by each node's name, when its report was made, and that
_Aged = dict[str, tuple[float, msgspec.Raw]]  # the same with ages, since the nodes' clocks differ


class Board:
    """Works in threads of its own, for as long as the process lives. A caller needs a certificate."""

    def __init__(
        self,
        node: Node,
        peers: Sequence[Node],
        credentials: Credentials,
        report: Callable[[], Report],
        stamp: Callable[[str, int], None],
    ) -> None:
        self._stamp, self._stamping = stamp, ThreadPoolExecutor(1)  # so a hanging disk holds up no report
        self._node, self._credentials, self._report = node, credentials, report
        self._peers = {peer.name: peer for peer in peers}
        # The first one sends this node all reports, so each hub is the first for a third of the nodes.
        hubs = sorted(filter(has_monitor, peers), key=lambda hub: (number(hub) - number(node)) % MONITORS)
        self._news = {hub: threading.Event() for hub in hubs}
        self._told: dict[str, tuple[float, msgspec.Raw]] = {}  # at first hand, its own report included
        self._relayed: dict[Node, _Heard] = {hub: {} for hub in self._news}
        self._posted_at = 0.0
        self._heard_at: dict[str, float] = {}
        self._listener, self._threads = Listener(), ThreadPoolExecutor(REPORTING)
        self._trust = credentials.context(server=False)

    def start(self) -> None:
        loop = uvloop.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        asyncio.run_coroutine_threadsafe(self._listen(), loop).result()
        for hub in self._news:
            Poll(partial(self._keep_telling, hub), RECONNECT_S)
        Poll(lambda: time.monotonic() > self._posted_at + OVERDUE_S and self.post(), OVERDUE_S / 2)

    def post(self) -> Report:
        """Makes this node's report, and sends it off."""
        self._posted_at = time.monotonic()
        report = self._report()
        self._told[self._node.name] = time.monotonic(), msgspec.Raw(msgspec.json.encode(report))
        self.repeat()
        return report

    def repeat(self) -> None:
        """Sends the last report off, if there is one."""
        if self._node.name in self._told:
            for news in self._news.values():
                news.set()

    def reports(self) -> dict[Node, Report]:
        """Of the other nodes that are not silent. They can be seconds old: take a `Survey` before a risk."""
        newest: dict[str, tuple[float, msgspec.Raw]] = {}
        for heard in (self._told, *self._relayed.values()):
            newest |= {
                n: new for n, new in _recent(heard).items() if n not in newest or new[0] > newest[n][0]
            }
        return {
            peer: msgspec.json.decode(newest[name][1], type=Report)
            for name, peer in self._peers.items()
            if name in newest
        }

    def hubs_by_last_word(self) -> list[Node]:
        """The other monitors' nodes: those that answer, and then those that fell silent last."""
        answering = self.reports()
        return sorted(self._news, key=lambda hub: (hub not in answering, -self._heard_at.get(hub.name, 0)))

    def _keep_telling(self, hub: Node) -> None:
        with (
            contextlib.suppress(OSError, msgspec.DecodeError),
            socket.create_connection((hub.host, hub.port + OFFSETS["report"]), 2 * ANSWER_S) as plain,
            self._trust.wrap_socket(plain, server_hostname=hub.host) as link,
            link.makefile("rb", 64 * 1024) as answers,
        ):
            link.sendall(_GREETING)
            while self._news[hub].wait():
                self._news[hub].clear()
                note = _Note(self._node.name, self._told[self._node.name][1], self._needs(hub))
                asked_at = time.monotonic()
                link.sendall(msgspec.json.encode(note) + b"\n")
                aged = msgspec.json.decode(answers.readline(), type=_Aged)
                self._relayed[hub] = {name: (asked_at - age, report) for name, (age, report) in aged.items()}
                self._heard_at[hub.name] = asked_at
        self._relayed[hub] = {}

    def _needs(self, hub: Node) -> bool:
        """Whether some node is heard of neither at first hand nor through an earlier hub."""
        earlier = list(self._relayed.values())[: list(self._relayed).index(hub)]
        return bool(set(self._peers).difference(*map(_recent, (self._told, *earlier))))

    async def _listen(self) -> None:
        self._listener.start(
            self._node.host,
            self._node.port + OFFSETS["report"],
            lambda: asyncio.StreamReaderProtocol(asyncio.StreamReader(LONGEST_REPORT_BYTES), self._answer),
            self._credentials.context(server=True),
        )

    async def _answer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._listener.vouch_for(writer.get_extra_info("peername"))  # the handshake has ended
        ends = OSError, EOFError, asyncio.LimitOverrunError, msgspec.DecodeError
        with contextlib.closing(writer), contextlib.suppress(*ends):
            greeting = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), PATIENCE_S)
            if greeting == _GREETING:
                await self._keep_hearing(reader, writer)
            elif greeting == stamps.GREETING:
                await self._keep_stamping(reader, writer)
            else:
                await self._answer_survey(writer)

    async def _keep_stamping(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while True:
            ledger, number = (await asyncio.wait_for(reader.readuntil(b"\n"), IDLE_S)).decode().rsplit(" ", 1)
            await asyncio.wrap_future(self._stamping.submit(self._stamp, ledger, int(number)))
            if writer.is_closing():
                return
            writer.write(b"\n")

    async def _answer_survey(self, writer: asyncio.StreamWriter) -> None:
        made = asyncio.get_running_loop().run_in_executor(self._threads, self._report)
        body = msgspec.json.encode(await asyncio.wait_for(made, PATIENCE_S))
        if not writer.is_closing():
            writer.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    async def _keep_hearing(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        name, entry = "", None
        try:
            while True:
                async with asyncio.timeout(PATIENCE_S):
                    note = msgspec.json.decode(await reader.readuntil(b"\n"), type=_Note)
                name, entry = note.name, (now := time.monotonic(), note.report)
                self._told[name], self._heard_at[name] = entry, now
                if writer.is_closing():
                    return
                heard = _recent(self._told) if note.wants_all else {}
                aged = {each: (now - made_at, report) for each, (made_at, report) in heard.items()}
                writer.write(msgspec.json.encode(aged) + b"\n")
        finally:
            if entry and self._told.get(name) is entry:  # so a node that was killed is silent at once
                del self._told[name]


def _recent(heard: _Heard) -> _Heard:
    since = time.monotonic() - SILENT_AFTER_S
    return {name: entry for name, entry in dict(heard).items() if entry[0] > since}  # other threads change it
