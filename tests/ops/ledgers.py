"""Real ledger and etcd nodes with nothing above them, and the faults that tests inflict on them."""

import contextlib
import itertools
import shutil
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import psutil
import psycopg
from psycopg.conninfo import make_conninfo

from kinmul.bundled.postgres import silence
from kinmul.bundled.postgres.etcd import Etcd
from kinmul.config import Config, Node
from kinmul.errors import Unavailable
from kinmul.ledger import connect
from kinmul.ledger.connect import SUPERUSER
from kinmul.ops import doctor
from kinmul.supervision.children import alive
from kinmul.supervision.credentials import Credentials
from kinmul.supervision.private_files import save_config
from tests import logs
from tests.cluster import KINMUL, freeze_tree, local_configuration, signal_all, tree, wait_until

T = TypeVar("T")

TIMEOUT_S = 150
TIMELINE = "SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int"


def until(what: str, condition: Callable[[], T], timeout_s: float = TIMEOUT_S) -> T:
    return wait_until(condition, what, timeout_s, despite=(psycopg.OperationalError, Unavailable))


def configuration(replicas: int) -> Config:
    return local_configuration({"ledger": replicas, "etcd": 3 if replicas > 1 else 0})


class Ledgers:
    """`confirmed` holds every number whose insertion into the table `facts` was acknowledged."""

    def __init__(self, config: Config, root: Path) -> None:
        self.root = root
        self.processes: dict[Node, subprocess.Popen[bytes]] = {}
        self.confirmed: set[int] = set()
        self._numbers = itertools.count(1)
        self.reconfigure(config)

    def reconfigure(self, config: Config) -> None:
        """A running node does not read the file again."""
        self.config = config
        self.replicas, self.etcds = config.nodes_of("ledger"), config.nodes_of("etcd")
        save_config(config, self.root / "cluster.toml")

    def start(self, *nodes: Node) -> None:
        for node in nodes:
            (self.folder(node) / "ready").unlink(missing_ok=True)
            argv = [*KINMUL, "node", node.role, "--name", node.name]
            argv += ["--config", str(self.root / "cluster.toml"), "--dir", str(self.folder(node))]
            with (self.root / f"{node.name}.log").open("ab") as log:
                self.processes[node] = subprocess.Popen(argv, stdout=log, stderr=log, group=self.group(node))

    def group(self, node: Node) -> int | None:
        """The group ID that the node runs with, if not ours."""
        return None

    def signal(self, number: signal.Signals, *nodes: Node) -> list[psutil.Process]:
        roots = [psutil.Process(self.processes[n].pid) for n in nodes if self.processes[n].poll() is None]
        find = tree if number == signal.SIGCONT else freeze_tree  # waking a running node must not stall it
        family = [process for root in roots for process in find(root)]
        signal_all(family, number)
        return family

    def kill(self, *nodes: Node) -> None:
        family = self.signal(signal.SIGKILL, *nodes)
        for node in nodes:
            self.processes.pop(node).wait()
        until("the processes to end", lambda: not any(map(alive, family)))

    def stop(self, node: Node) -> None:
        """In order, as an operator would."""
        self.processes[node].terminate()
        assert self.processes.pop(node).wait(TIMEOUT_S) == 0

    def cut_off(self, *standbys: Node) -> None:
        """Freezes them and ends their streams, so that not even their sockets get what is written next."""
        self.signal(signal.SIGSTOP, *standbys)
        end = (
            "SELECT pg_terminate_backend(pid, 500) FROM pg_stat_replication WHERE application_name = ANY(%s)"
        )
        names = [node.name for node in standbys]
        with connect.with_deadline(make_conninfo(connect.dsn(self.config), user=SUPERUSER), 60) as link:
            until("the streams to end", lambda: not link.execute(end, [names]).fetchall())

    def revive(self) -> None:
        self.wake(*self.config.nodes)
        self.await_whole()

    def revive_and_see_no_primary(self, *, without: Node) -> None:
        """Fails unless the others say that they are waiting for that node, and take no write."""
        complaint = f"no primary until {without.name} is back"
        before = self._complaints(complaint)
        self.wake(*(node for node in self.config.nodes if node != without))
        until("a decision", lambda: self.has_primary() or self._complaints(complaint) > before)
        assert not self.has_primary()

    def revive_and_accept_the_loss(self) -> str:
        """Fails unless they take no write until the operator has spoken. Returns what they waited for."""
        self.wake(*self.config.nodes)
        file = self.root / "cluster.toml"

        def awaited() -> str:
            assert not self.has_primary()
            said = " ".join(doctor.examine(self.config, file, None)["failover"])
            return said if "accept-loss" in said and self._complaints("no primary, since") > before else ""

        before = self._complaints("no primary, since")
        said = until("a decision", awaited)
        subprocess.run([*KINMUL, "accept-loss", "--config", file], check=True)
        assert len(list(self.root.glob("*/data/global/pg_control"))) > 1, "it can confirm nothing yet"
        self.await_whole()
        return said

    def has_primary(self) -> bool:
        with contextlib.suppress(psycopg.OperationalError):
            return bool(self.ask("SELECT 1"))
        return False

    def _complaints(self, text: str) -> int:
        return "".join(self.said(node, "patroni") for node in self.replicas).count(text)

    def wake(self, *nodes: Node) -> None:
        self.signal(signal.SIGCONT, *(node for node in nodes if node in self.processes))
        self.start(*(node for node in nodes if node not in self.processes))

    def etcd(self) -> Etcd:
        return Etcd(self.etcds, Credentials.within(self.folder(self.etcds[0])))

    def folder(self, node: Node) -> Path:
        return self.root / node.name

    def said(self, node: Node, log: str | None = None) -> str:
        path = self.folder(node) / "logs" / f"{log}.log" if log else self.root / f"{node.name}.log"
        return path.read_text() if path.exists() else ""

    def snapshot(self, node: Node) -> None:
        """Copies the node's disk as it would be after a crash at this moment."""
        self.signal(signal.SIGSTOP, node)
        shutil.copytree(self.folder(node), self.root / f"old-{node.name}")
        self.signal(signal.SIGCONT, node)

    def snapshot_the_primary(self) -> Node:
        """Returns the node that was copied, once its lease has outlived the pause or an election is over.

        A pause of under two seconds can have it deposed, even just after it has confirmed another commit.
        """
        primary, *_ = self.roles()
        (timeline,) = until("a primary", lambda: self.ask(TIMELINE))

        def last_beat() -> str:
            return self.etcd().read(silence._BEATS).get(primary.name, "")

        def is_decided() -> bool:
            if (beat := last_beat()).startswith(f"{lease} "):
                beats.add(beat)
            return len(beats) > 3 or self.ask(TIMELINE)[0] > timeline  # three may stem from before the pause

        lease, beats = until("a sign of life", last_beat).split()[0], set()
        self.snapshot(primary)
        until("the primary to stay or be replaced", is_decided)
        self.await_whole()
        return primary

    def empty(self, *nodes: Node) -> None:
        for node in nodes:
            logs.save(self.folder(node))
            shutil.rmtree(self.folder(node))

    def roll_back(self, node: Node) -> None:
        self.empty(node)
        (self.root / f"old-{node.name}").rename(self.folder(node))

    def ask(self, query: str, node: Node | None = None) -> list[Any]:
        """The first column, from this node or else from the primary."""
        dsn = connect.dsn(self.config)
        if node:
            dsn = make_conninfo(connect.dsn_of(self.config, (node,)), target_session_attrs="any")
        with connect.with_deadline(dsn, 5) as link:
            cursor = link.execute(query)
            return [row[0] for row in cursor] if cursor.description else [True]

    def roles(self) -> tuple[Node, ...]:
        """The primary, then the standbys."""
        (port,) = until("a primary", lambda: self.ask("SELECT inet_server_port()"))
        return tuple(sorted(self.replicas, key=lambda node: node.port != port))

    def write(self, count: int = 1) -> None:
        for _ in range(count):
            until("a commit", self.try_write)

    def try_write(self) -> bool:
        number = next(self._numbers)
        self.ask(f"INSERT INTO facts VALUES ({number})")
        self.confirmed.add(number)
        return True

    def lost(self) -> set[int]:
        expected = self.confirmed.copy()
        return expected - set(until("a primary", lambda: self.ask("SELECT * FROM facts UNION SELECT 0")))

    def await_whole(self) -> None:
        """Every replica has caught up, and holds all that was confirmed."""
        for node in self.replicas:
            until(f"{node.name} to be ready", (self.folder(node) / "ready").exists)
        until("the table", lambda: self.ask("CREATE TABLE IF NOT EXISTS facts (number int PRIMARY KEY)"))
        self.write()
        expected = self.confirmed.copy()
        for node in self.replicas:
            until(f"{node.name} to hold it all", lambda node=node: expected <= self._facts(node))

    def _facts(self, node: Node) -> set[int]:
        with contextlib.suppress(psycopg.errors.UndefinedTable):
            return set(self.ask("SELECT * FROM facts", node))
        return set()

    @contextlib.contextmanager
    def under_load(self) -> Iterator[None]:
        done = threading.Event()

        def write() -> None:
            while not done.wait(0.02):
                with contextlib.suppress(psycopg.OperationalError):
                    self.try_write()

        writer = threading.Thread(target=write)
        writer.start()
        try:
            yield
        finally:
            done.set()
            writer.join()


@contextlib.contextmanager
def running(config: Config, root: Path, kind: type[Ledgers] = Ledgers) -> Iterator[Ledgers]:
    ledgers = kind(config, root)
    try:
        with logs.watched(root):
            ledgers.start(*config.nodes)
            ledgers.await_whole()
            yield ledgers
    finally:
        ledgers.kill(*ledgers.processes)
        for data in root.glob("*/data"):
            shutil.rmtree(data)
