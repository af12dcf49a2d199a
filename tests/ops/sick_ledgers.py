"""Ledger nodes whose disks can be filled or hung, and whose links can be cut. All of it needs root."""

import contextlib
import ctypes
import os
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pyqwest
import pytest

from kinmul.config import MIB, Node
from kinmul.ledger.replicas import positions
from kinmul.net import bulk
from tests import needs
from tests.ops.ledgers import Ledgers, until
from tests.store.images import mounted

_CLONE_NEWNET = 0x40000000


def await_trusted(ledgers: Ledgers) -> None:
    suspects = [ledgers.folder(node) / positions.SUSPECT for node in ledgers.replicas]
    until("every node to count", lambda: not any(file.exists() for file in suspects))


def await_successor(ledgers: Ledgers, former: Node) -> None:
    """Returns once another node has confirmed a commit, and holds all earlier ones."""

    def is_primary(node: Node) -> bool:
        return not (ledgers.folder(node) / "data" / "standby.signal").exists()

    until("another primary", lambda: any(is_primary(node) for node in ledgers.replicas if node != former), 90)
    ledgers.write()
    assert ledgers.roles()[0] != former
    assert not ledgers.lost()


class OnImages(Ledgers):
    """Each replica's folder is on a filesystem of its own, which `images` must have mounted."""

    def folder(self, node: Node) -> Path:
        return self.root / node.name / "mounted" / "node" if node.role == "ledger" else super().folder(node)

    @contextlib.contextmanager
    def full(self, node: Node) -> Iterator[None]:
        ballast = self.folder(node).parent / "ballast"
        try:
            with ballast.open("ab", buffering=0) as file:
                for size in (16 * MIB, MIB, 1024):
                    with contextlib.suppress(OSError):
                        while True:
                            os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
            yield
        finally:
            ballast.unlink()

    @contextlib.contextmanager
    def hung(self, node: Node) -> Iterator[None]:
        """The shell thaws it when its input ends, and so even if this process is killed."""
        script = 'fsfreeze --freeze "$0" && echo frozen; read _; fsfreeze --unfreeze "$0"'
        argv = ["sh", "-c", script, self.folder(node).parent]
        pipe = subprocess.PIPE
        with subprocess.Popen(argv, stdin=pipe, stdout=pipe, start_new_session=True) as shell:
            assert shell.stdout.readline() == b"frozen\n"
            yield


@contextlib.contextmanager
def images(root: Path, nodes: tuple[Node, ...]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for node in nodes:
            (root / node.name).mkdir()
            stack.enter_context(mounted(root / node.name, "ext4", 512 * MIB))
        yield


class BehindAFirewall(Ledgers):
    """It knows each node's connections by a group ID. Use it within `own_network`."""

    def start(self, *nodes: Node) -> None:
        """A coordinator must be told of a head and a store, but it reaches for the ledger without them."""
        super().start(*(node for node in nodes if node.role not in ("head", "store")))

    def group(self, node: Node) -> int:
        return 5000 + self.config.nodes.index(node)

    @contextlib.contextmanager
    def cut(self, node: Node, *others: Node, only: str = "") -> Iterator[None]:
        """Drops all that either side sends on its connections to the other, even on those that are open."""
        pairs = [pair for other in others for pair in ((node, other), (other, node))]
        rules = "".join(
            f"meta skgid {self.group(a)} tcp dport {b.port}-{b.port + 1} {only} drop;" for a, b in pairs
        )
        table = f"table inet cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}"
        subprocess.run(["nft", table], check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete table inet cut"], check=True)


def start_pyqwest() -> None:
    """Starts pyqwest's threads. They last as long as the process, and stay in the network of their start."""
    with socket.socket() as closed, contextlib.suppress(*bulk.FAILURES):
        closed.bind(("127.0.0.1", 0))
        request = pyqwest.SyncRequest("GET", f"http://127.0.0.1:{closed.getsockname()[1]}")
        direct = pyqwest.Proxy("http://unused.invalid", no_proxy="127.0.0.1")
        pyqwest.SyncHTTPTransport(proxy=direct).execute_sync(request)


@contextlib.contextmanager
def own_network() -> Iterator[None]:
    """Moves this thread, and all that it starts, into a network namespace, which takes its rules with it."""
    if not (shutil.which("nft") and shutil.which("ip")):
        pytest.skip(needs.packages("nftables", "iproute2"))
    start_pyqwest()
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as former:
        if libc.unshare(_CLONE_NEWNET):
            pytest.skip("a network namespace needs root")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            assert libc.setns(former.fileno(), _CLONE_NEWNET) == 0
