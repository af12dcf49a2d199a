"""Inside a worker's actor: the worker itself, and its line to the supervisor."""

import asyncio
import contextlib
import json
import os
import time
from pathlib import Path

from kinmul.config import Config, Node
from kinmul.launch import logs, setup
from kinmul.worker.service import Worker

SILENCE_S = 10


class Guest:
    def __init__(self, config: Config, node: Node) -> None:
        self._worker = Worker(config, node, Path.cwd(), self._called)
        self._called_at: float | None = None  # None once the supervisor has been told of silence
        self.card = self._worker.card

    async def start(self) -> None:
        await self._worker.start()
        reader, self._writer = await asyncio.open_unix_connection(str(setup.SUPERVISOR_SOCKET))
        self._writer.write(json.dumps(self._worker.member_facts()).encode() + b"\n")
        self._tasks = [asyncio.create_task(self._notice_silence()), asyncio.create_task(self._obey(reader))]

    def doubt_head(self) -> None:
        self._called_at = None
        self._writer.write(setup.SILENT)

    def _called(self) -> None:
        if self._called_at is None:
            self._writer.write(setup.CALLED)
        self._called_at = time.monotonic()

    async def _notice_silence(self) -> None:
        while True:
            await asyncio.sleep(1)
            if self._called_at is not None and time.monotonic() - self._called_at > SILENCE_S:
                self.doubt_head()

    async def _obey(self, reader: asyncio.StreamReader) -> None:
        try:
            with contextlib.suppress(OSError):
                if await reader.read(1) == setup.DRAIN:
                    await self._worker.drain()
        finally:
            os._exit(0)  # also when the supervisor was killed, so that no actor is orphaned


async def open_worker() -> Guest:
    config, node = setup.configuration()
    logs.configure(node.name, "worker")
    guest = Guest(config, node)
    await guest.start()
    return guest
