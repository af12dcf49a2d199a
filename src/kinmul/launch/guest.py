"""Inside a worker's actor: the worker itself, and its line to the supervisor."""

import asyncio
import contextlib
import json
import os
from pathlib import Path

from kinmul.launch import logs, setup
from kinmul.worker.service import Worker

SILENCE_S = 10


class Guest:
    def __init__(self, worker: Worker, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._silent = True
        self._worker = worker
        self._writer = writer
        self._tasks = [asyncio.create_task(self._notice_silence()), asyncio.create_task(self._obey(reader))]

    async def handle(self, method: str, payload: bytes) -> bytes:
        if self._silent:
            self._silent = False
            self._writer.write(setup.CALLED)
        return await self._worker.handle(method, payload)

    def doubt_head(self) -> None:
        self._silent = True
        self._writer.write(setup.SILENT)

    async def _notice_silence(self) -> None:
        while True:
            await asyncio.sleep(1)
            if not self._silent and self._worker.silent_for() > SILENCE_S:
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
    worker = Worker(config, node, Path.cwd())
    await worker.start()
    reader, writer = await asyncio.open_unix_connection(str(setup.SUPERVISOR_SOCKET))
    writer.write(json.dumps(worker.member_facts()).encode() + b"\n")
    return Guest(worker, reader, writer)
