"""Calls in both directions between a coordinator and one of its deputies.

They are pickled, which is safe since the two share a pair of sockets that nobody else can reach.
"""

import asyncio
import contextlib
import itertools
import logging
import pickle
import socket
import traceback
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, Literal, Self

from kinmul.errors import Unavailable
from kinmul.integrity.bucket import NotLost
from kinmul.ledger.records.ownership import Fenced

log = logging.getLogger(__name__)

Kind = Literal["call", "cancel", "return", "raise"]
Methods = Callable[[str], Callable[..., Awaitable[object]]]  # finds one by its name


class Gone(Exception):
    """The other process has ended."""


class Bug(Exception):
    """The other process met an error that no caller expects. The message is that of `describe`."""


def describe(error: Exception) -> str:
    """What a user is told if this error fails their job."""
    if isinstance(error, Bug):
        return str(error)
    place = traceback.extract_tb(error.__traceback__)[-1]
    said = traceback.format_exception_only(error)[0].strip()[:300]
    return f"it raised {said} ({Path(place.filename).name}, line {place.lineno})"


class Link:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self._numbers = itertools.count()
        self._waiting: dict[int, asyncio.Future[Any]] = {}
        self._answering: dict[int, asyncio.Task[None]] = {}

    @classmethod
    async def over(cls, end: socket.socket) -> Self:
        return cls(*await asyncio.open_unix_connection(sock=end))

    async def call(self, method: str, /, *arguments: object, **named: object) -> Any:
        """Cancelling it cancels the method too."""
        if self._writer.is_closing():
            raise Gone
        self._send("call", number := next(self._numbers), (method, arguments, named))
        self._waiting[number] = asyncio.get_running_loop().create_future()
        try:
            return await self._waiting[number]
        except asyncio.CancelledError:
            self._send("cancel", number, None)
            raise
        finally:
            del self._waiting[number]

    async def serve(self, methods: Methods) -> None:
        """Returns once the other process has ended."""
        try:
            with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
                while True:
                    size = int.from_bytes(await self._reader.readexactly(8))
                    self._take(methods, *pickle.loads(await self._reader.readexactly(size)))
        finally:
            self._writer.close()
            for task in self._answering.values():
                task.cancel()
            for number in self._waiting:
                self._take(methods, "raise", number, Gone())

    def _take(self, methods: Methods, kind: Kind, number: int, body: Any) -> None:
        if kind == "call":
            self._answering[number] = task = asyncio.create_task(self._answer(methods, number, *body))
            task.add_done_callback(lambda _: self._answering.pop(number))
        elif kind == "cancel":
            if number in self._answering:
                self._answering[number].cancel()
        elif (waiting := self._waiting.get(number)) and not waiting.done():
            (waiting.set_result if kind == "return" else waiting.set_exception)(body)

    async def _answer(
        self, methods: Methods, number: int, method: str, arguments: tuple[Any], named: dict[str, Any]
    ) -> None:
        try:
            self._send("return", number, await methods(method)(*arguments, **named))
        except (Fenced, NotLost, Bug) as error:
            self._send("raise", number, error)
        except Unavailable as error:  # not every kind of it can be unpickled
            self._send("raise", number, Unavailable(str(error)))
        except Exception as error:
            log.exception("%s failed", method)
            self._send("raise", number, Bug(describe(error)))

    def _send(self, kind: Kind, number: int, body: object) -> None:
        if not self._writer.is_closing():
            message = pickle.dumps((kind, number, body))
            self._writer.write(len(message).to_bytes(8) + message)
