"""Real store nodes with nothing around them but the ledger that several need, and ways to hurt them."""

import asyncio
import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import Self

import psutil
from blake3 import blake3
from obstore.store import S3Store

from kinmul.config import Config, Node
from kinmul.ops import configure
from kinmul.ops.children import alive
from kinmul.store import keys
from kinmul.store.client import Store, connect
from tests import logs
from tests.cluster import free_segments, local_configuration, signal_all, tree, wait_until

DEADLINE_S = 90


class Stores:
    def __init__(self, root: Path, config: Config) -> None:
        self.root = root
        self.config = config
        self.names = [node.name for node in config.nodes_of("store")]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._watching = contextlib.ExitStack()

    @classmethod
    def of(cls, root: Path, count: int, *settings: str) -> Self:
        config = local_configuration({"store": count, "ledger": count > 1})
        return cls(root, configure.with_settings(config, settings))

    def __enter__(self) -> Self:
        self._watching.enter_context(logs.watched(self.root))
        try:
            self.start(*(node.name for node in self.config.nodes))
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self._watching.close()
        self.kill(*self.processes)
        free_segments()

    def node(self, name: str) -> Node:
        return next(node for node in self.config.nodes if node.name == name)

    def url(self, name: str) -> str:
        return self.config.store_urls[self.names.index(name)]

    def bucket(self, name: str) -> S3Store:
        """Single attempts at one node."""
        return connect(self.config, self.url(name))

    def leader(self) -> str:
        """The node of the leading master, as the running nodes last logged it."""

        def agreed() -> str | None:
            running = (name for name in self.names if name in self.processes)
            last = {re.findall(r"following the master on ([\w-]+)", self.output(n))[-1] for n in running}
            return last.pop() if len(last) == 1 else None

        return wait_until(agreed, "the nodes to agree on a leader")

    def followers(self) -> list[str]:
        return sorted(set(self.names) - {self.leader()})

    def part(self, name: str, command: str) -> list[psutil.Process]:
        found = []
        for process in self.family(name):
            with contextlib.suppress(psutil.NoSuchProcess):
                found += [process] if command in process.cmdline() else []
        return found

    def spawn(self, name: str) -> subprocess.Popen[bytes]:
        (self.root / name / "ready").unlink(missing_ok=True)
        file = self.root / "cluster.toml"
        configure.save(self.config, file)
        command = ["node", self.node(name).role, "--config", file, "--dir", self.root / name, "--name", name]
        with (self.root / f"{name}.out").open("wb") as output:
            self.processes[name] = subprocess.Popen(
                [Path(sys.executable).with_name("kinmul"), *command], stdout=output, stderr=output
            )
        return self.processes[name]

    def output(self, name: str) -> str:
        return (self.root / f"{name}.out").read_text()

    def start(self, *names: str) -> None:
        for name in names:
            self.spawn(name)
        self.await_serving(*names)

    def await_serving(self, *names: str) -> None:
        deadline = time.monotonic() + DEADLINE_S
        for name in names:
            while not (self.root / name / "ready").exists():
                if self.processes[name].poll() is not None or time.monotonic() > deadline:
                    raise RuntimeError(f"{name} does not serve:\n{self.output(name)}")
                time.sleep(0.05)

    def family(self, name: str) -> list[psutil.Process]:
        process = self.processes[name]  # once it has been waited for, its pid may be a stranger's
        return tree(psutil.Process(process.pid)) if process.poll() is None else []

    def kill(self, *names: str) -> None:
        for name in names:
            family = self.family(name)
            signal_all(family, signal.SIGKILL)
            self.processes.pop(name).wait()
            wait_until(lambda family=family: not any(map(alive, family)), f"{name} to end")

    @contextlib.contextmanager
    def paused(self, name: str) -> Iterator[None]:
        signal_all(self.family(name), signal.SIGSTOP)
        try:
            yield
        finally:
            signal_all(self.family(name), signal.SIGCONT)

    def empty(self, name: str) -> None:
        logs.save(self.root / name)
        shutil.rmtree(self.root / name)

    def rot(self, name: str, data: bytes) -> bool:
        return flip_on_disk(self.root / name, data)

    def bytes_on_disk(self, name: str) -> int:
        total = 0
        for path in (self.root / name / "data").rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                total += path.stat().st_blocks * 512
        return total

    def holdings(self, name: str, objects: dict[str, bytes]) -> set[str]:
        """Those of these random objects whose bytes are on this node's disk."""
        content = b""
        for path in (self.root / name / "data" / "volumes").iterdir():
            with contextlib.suppress(FileNotFoundError):
                content += path.read_bytes()
        return {key for key, data in objects.items() if data[:64] in content}


def flip_on_disk(directory: Path, data: bytes) -> bool:
    """Flips a bit in the middle of every copy of `data` on a store node's disk. False if there is none."""
    found = False
    for path in directory.rglob("*.dat"):
        content, at = path.read_bytes(), -1
        while (at := content.find(data, at + 1)) >= 0:
            with path.open("r+b") as file:
                file.seek(at + len(data) // 2)
                file.write(bytes([data[len(data) // 2] ^ 1]))
            found = True
    return found


def chunk(job: str, size: int = 50_000) -> tuple[str, bytes]:
    data = os.urandom(size)
    return keys.table_tile(job, blake3(data).hexdigest()), data


async def fill(store: Store, job: str, count: int, size: int = 50_000) -> dict[str, bytes]:
    objects = dict(chunk(job, size) for _ in range(count))
    await asyncio.gather(*(store.put(key, data) for key, data in objects.items()))
    return objects


async def unreadable(store: Store, objects: dict[str, bytes]) -> list[str]:
    got = await asyncio.gather(*map(store.get, objects), return_exceptions=True)
    return [f"{key}: {data!r:.200}" for key, data in zip(objects, got, strict=True) if data != objects[key]]


async def until(condition: Callable[[], Awaitable[object]]) -> None:
    async with asyncio.timeout(DEADLINE_S):
        while not await condition():
            await asyncio.sleep(0.2)
