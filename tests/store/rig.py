"""Real store nodes with nothing around them, and ways to hurt them. One is a folder; three are Ceph."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import Self

import psutil
from blake3 import blake3
from msgspec.structs import replace
from obstore.store import S3Store

from kinmul.bundled.ceph import reports, rules
from kinmul.config import Config, Node
from kinmul.net import tls
from kinmul.ops import configure
from kinmul.store import keys
from kinmul.store.client import Store, connect
from kinmul.supervision import ports
from kinmul.supervision.children import alive
from kinmul.supervision.private_files import save_config
from tests import health, logs, needs
from tests.cluster import (
    free_segments,
    freeze_tree,
    is_stopped,
    local_configuration,
    signal_all,
    tree,
    wait_until,
)
from tests.store.images import mounted
from tests.waiting import timed_out

DEADLINE_S = 90


class Stores:
    def __init__(self, root: Path, config: Config) -> None:
        self.root = root
        self.config = config
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.struck = False
        self._output_from: dict[str, int] = {}
        self._watching = contextlib.ExitStack()
        if config.runs_ceph:
            needs.ceph()

    @classmethod
    def of(cls, root: Path, count: int, *settings: str, ledger: bool = False) -> Self:
        config = local_configuration({"store": count, "ledger": ledger})
        return cls(root, configure.with_settings(config, settings))

    def __enter__(self) -> Self:
        self._watching.enter_context(logs.watched(self.root))
        self._watching.enter_context(health.checked(self))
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

    @property
    def names(self) -> list[str]:
        return [node.name for node in self.config.nodes_of("store")]

    def node(self, name: str) -> Node:
        return next(node for node in self.config.nodes if node.name == name)

    def add_nodes(self, count: int) -> list[str]:
        """To the configuration, which a running node does not read again."""
        blocks, names = ports.free_blocks(), [f"store-{len(self.names) + n}" for n in range(count)]
        new = (Node(name=name, role="store", host=configure.LOOPBACK, port=next(blocks)) for name in names)
        self.config = replace(self.config, nodes=(*self.config.nodes, *new))
        return names

    def url(self, name: str) -> str:
        return self.config.store_urls[self.names.index(name)]

    @property
    def authority(self) -> str:
        return tls.for_store(self.config).authority

    @property
    def trust(self) -> ssl.SSLContext:
        return ssl.create_default_context(cadata=self.authority)

    def connection(self, name: str = "store-0") -> ssl.SSLSocket:
        node = self.node(name)
        plain = socket.create_connection((node.host, node.port), DEADLINE_S)
        return self.trust.wrap_socket(plain, server_hostname=node.host)

    def bucket(self, name: str) -> S3Store:
        """Single attempts at one node."""
        return connect(self.config, self.url(name))

    def problems(self) -> list[str]:
        """What `kinmul doctor` says about the copies."""
        return list(rules.problems(self.config.nodes_of("store"), reports.of_all(self.config)))

    def waiting_for(self, name: str) -> str:
        report = reports.of_all(self.config).get(self.node(name))
        return report.waiting_for if report else ""

    def ceph(self, name: str, *words: object) -> str:
        """As docs/store.md tells an operator to run it."""
        argv = ["ceph", "-c", "run/ceph.conf", *map(str, words)]
        done = subprocess.run(argv, cwd=self.root / name, capture_output=True, text=True, timeout=DEADLINE_S)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def groups_held(self, name: str) -> int:
        return json.loads(self.ceph(name, "daemon", "run/osd.socket", "status"))["num_pgs"]

    def all_have_peered(self) -> bool:
        """Whether every OSD is up, and knows which objects there are, though it may lack some."""
        seen = reports.of_all(self.config)
        epochs = [report.osd_epoch for report in seen.values()]
        return (
            len(epochs) == len(self.names)
            and all(epochs)
            and rules.all_groups_are("active", seen, max(epochs))
        )

    def leader(self) -> str:
        """The node whose monitor leads."""

        def leading() -> list[str]:
            return [node.name for node, report in reports.of_all(self.config).items() if report.leads]

        return wait_until(leading, "a monitor to lead")[0]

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
        save_config(self.config, file)
        command = ["node", self.node(name).role, "--config", file, "--dir", self.root / name, "--name", name]
        with (self.root / f"{name}.out").open("ab") as output:
            self._output_from[name] = output.tell()
            self.processes[name] = subprocess.Popen(
                [Path(sys.executable).with_name("kinmul"), *command], stdout=output, stderr=output
            )
        return self.processes[name]

    def output(self, name: str) -> str:
        """Since it was last started."""
        return (self.root / f"{name}.out").read_bytes()[self._output_from[name] :].decode()

    def start(self, *names: str) -> None:
        for name in names:
            self.spawn(name)
        self.await_serving(*names)

    def await_serving(self, *names: str) -> None:
        began = time.monotonic()
        for name in names:
            while not (self.root / name / "ready").exists():
                if self.processes[name].poll() is not None:
                    raise RuntimeError(f"{name} does not serve:\n{self.output(name)}")
                if time.monotonic() > began + DEADLINE_S:
                    seen = self.problems() if self.config.runs_ceph else None
                    raise timed_out(f"{name} to be ready", began, seen, self.output(name)[-3000:])
                time.sleep(0.05)

    def await_healthy(self) -> None:
        for name in self.names:
            assert name in self.processes, f"{name} is dead"
            assert not any(map(is_stopped, self.family(name))), f"{name} is frozen"
        if self.config.runs_ceph:  # a node that was frozen still has its file `ready`
            wait_until(lambda: not self.problems(), "every object to have all its copies", DEADLINE_S)
        self.await_serving(*self.names)

    def revive(self) -> None:
        for name in self.names:
            if name in self.processes and (family := self.family(name)):
                signal_all(family, signal.SIGCONT)
            else:
                self.spawn(name)
        self.await_healthy()

    def family(self, name: str) -> list[psutil.Process]:
        self.struck = True  # the caller may signal them
        process = self.processes[name]  # once it has been waited for, its pid may be a stranger's
        return tree(psutil.Process(process.pid)) if process.poll() is None else []

    def kill(self, *names: str) -> None:
        for name in names:
            family = self._freeze(name)
            signal_all(family, signal.SIGKILL)
            self.processes.pop(name).wait()
            wait_until(lambda family=family: not any(map(alive, family)), f"{name} to end")

    def stop(self, *names: str) -> None:
        """In order, as an operator would."""
        for name in names:
            self.family(name)[0].terminate()
        for name in names:
            assert self.processes.pop(name).wait(DEADLINE_S) == 0

    @contextlib.contextmanager
    def paused(self, name: str) -> Iterator[None]:
        self._freeze(name)
        try:
            yield
        finally:
            signal_all(self.family(name), signal.SIGCONT)

    def _freeze(self, name: str) -> list[psutil.Process]:
        return freeze_tree(family[0]) if (family := self.family(name)) else []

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
        content = b"".join(data for path in _object_files(self.root / name) for _, data in written(path))
        return {key for key, data in objects.items() if data[:64] in content}


@contextlib.contextmanager
def on_disks(stores: Stores, sizes: list[int]) -> Iterator[Stores]:
    with contextlib.ExitStack() as stack:
        for name, size in zip(stores.names, sizes, strict=True):
            (disk := stores.root / f"disk-of-{name}").mkdir()
            (folder := stack.enter_context(mounted(disk, "ext4", size)).point / name).mkdir()
            (stores.root / name).symlink_to(folder)
        yield stack.enter_context(stores)


def short_of_copies(stores: Stores, objects: dict[str, bytes], *names: str) -> set[str]:
    """Those that are on fewer than three of these nodes' disks, or of all."""
    held = [stores.holdings(name, objects) for name in names or stores.names]
    return {key for key in objects if sum(key in each for each in held) < 3}


def _object_files(directory: Path) -> list[Path]:
    folders = [each for name in ("drafts", "objects") for each in os.walk(directory / "data" / name)]
    return [
        *(Path(top, name) for top, _, names in folders for name in names),
        *directory.glob("data/osd/block*"),
    ]


def written(path: Path) -> Iterator[tuple[int, bytes]]:
    """The parts of a file that are not holes, with their offsets. An OSD's file is huge, and mostly holes."""
    with contextlib.suppress(OSError), path.open("rb", buffering=0) as file:  # it has gone, or has no more
        end = 0
        while True:
            start = os.lseek(file.fileno(), end, os.SEEK_DATA)
            end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
            yield start, os.pread(file.fileno(), end - start, start)


def flip_on_disk(directory: Path, data: bytes) -> bool:
    """Flips a bit in the middle of every copy of `data` on a store node's disk. False if there is none."""
    found = False
    for path in _object_files(directory):
        for offset, content in list(written(path)):
            at = -1
            while (at := content.find(data, at + 1)) >= 0:
                with path.open("r+b") as file:
                    file.seek(offset + at + len(data) // 2)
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
    began, seen = time.monotonic(), None
    try:
        async with asyncio.timeout(DEADLINE_S):
            while not (seen := await condition()):
                await asyncio.sleep(0.2)
    except TimeoutError:
        raise timed_out(condition.__qualname__, began, seen) from None
