"""Runs the nodes of one machine, restarts any that exits, and carries out the machine's part of a schedule.

    python -m tests.history.machine store-2 --config cluster.toml --dir /data --old /var/old \\
        --record /var/log/faults.jsonl --schedule schedule.jsonl --start UNIX_TIME [-- OPTIONS OF THE NODE]

It fills the disk that holds --dir, and as root it SETS THE MACHINE'S CLOCK, so keep --old and --record on
another disk, and use a machine that is there to be broken. After a power cut, run the same command again.
"""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from tests.blackbox import disks
from tests.cluster import KINMUL, freeze_tree, kill_tree, signal_all, tree
from tests.history.record import Call, Fault, read
from tests.history.recorder import Recorder
from tests.history.schedule import OUTSIDE, hosted

CATCH_UP_S = 240


class Node:
    def __init__(self, role: str, argv: list[str], folder: Path, log: Path) -> None:
        self.role, self.argv, self.folder, self.log = role, argv, folder, log
        self.lock = threading.Lock()  # held while it is down on purpose

    def start(self, **env: str) -> None:
        self._ready_before = self._ready()
        with self.log.open("ab") as log:
            self.process = psutil.Popen(
                self.argv, env=os.environ | env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def kill(self) -> None:
        kill_tree(self.process)
        self.process.wait()

    def caught_up(self) -> bool:
        """A ledger or store says so by writing a file."""
        return self.role not in ("ledger", "store") or self._ready() not in (None, self._ready_before)

    def _ready(self) -> int | None:
        with contextlib.suppress(FileNotFoundError):
            return (self.folder / "ready").stat().st_mtime_ns
        return None

    def worker(self, name: str) -> list[psutil.Process]:
        """The process that writes this worker's log, if it is running."""
        log = str(self.folder / name / "logs" / "worker.jsonl")
        for process in tree(self.process):
            with contextlib.suppress(psutil.Error):
                if any(file.path == log for file in process.open_files()):
                    return [process]
        return []


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.disk, self.old, self.recorder = options.dir, options.old, Recorder(options.record)
        self.hosted = hosted(options.name, options.workers)
        self.over = threading.Event()
        self._epoch = time.time() - time.monotonic()
        self.nodes: dict[str, Node] = {}
        is_worker = options.name.startswith("worker")
        for name, role in ({options.name: "worker"} if is_worker else self.hosted).items():
            argv = [*KINMUL, "node", role, "--config", options.config, "--dir", str(self.disk / name)]
            argv += ["--name", name, *["--workers", str(options.workers)] * is_worker, *options.more]
            self.nodes[name] = Node(role, argv, self.disk / name, options.record.with_name(f"{name}.log"))

    def now(self) -> float:
        """The true time, also while the clock is wrong."""
        return self._epoch + time.monotonic()

    def wait(self, until: float) -> None:
        self.over.wait(max(0, until - self.now()))

    def keep_old_disks(self) -> None:
        """What the nodes have when the first schedule begins."""
        if not self.old.exists():
            shutil.copytree(self.disk, self.old, symlinks=True, ignore=_sockets)

    def supervise(self, name: str, node: Node) -> None:
        """As systemd would. An exit is written down as a call, since it excuses nothing."""
        while not self.over.wait(1):
            with node.lock:
                if (code := node.process.poll()) is not None:
                    self.recorder.write(Call("exit", name, {}, self.now(), self.now(), "ok", code))
                    node.start()

    def follow(self, faults: list[Fault], start: float) -> None:
        mine = [one for one in faults if one.kind not in OUTSIDE and one.nodes.keys() & self.hosted.keys()]
        for fault in [one for one in mine if start + one.start > self.now()]:
            self.wait(start + fault.start)
            if self.over.is_set():
                return
            began, struck = (
                self.now(),
                {name: role for name, role in fault.nodes.items() if name in self.hosted},
            )
            nodes = [node for name, node in self.nodes.items() if name in struck or node.role == "worker"]
            with self.struck(fault.kind, nodes, min(struck)) as found:
                self.wait(start + fault.end)
            if found:
                threading.Thread(target=self.write_down, args=(fault.kind, struck, began, nodes)).start()

    def write_down(self, kind: str, struck: dict[str, str], began: float, nodes: list[Node]) -> None:
        """A fault lasts until its nodes have caught up."""
        deadline = self.now() + CATCH_UP_S
        while not all(node.caught_up() for node in nodes) and self.now() < deadline:
            if self.over.wait(0.2):
                break
        self.recorder.write(Fault(kind, struck, began, self.now()))

    @contextlib.contextmanager
    def struck(self, kind: str, nodes: list[Node], worker: str) -> Iterator[bool]:
        """Says whether there was anything to strike."""
        if kind == "kill process":
            signal_all(processes := nodes[0].worker(worker), signal.SIGKILL)
            yield bool(processes)
        elif kind.startswith("freeze"):
            roots = nodes[0].worker(worker) if kind == "freeze process" else [node.process for node in nodes]
            frozen = [process for root in roots for process in freeze_tree(root)]
            yield bool(frozen)
            signal_all(frozen, signal.SIGCONT)
        elif kind == "full disk":
            with filled(self.disk / "filler"):
                yield True
        elif kind.startswith("wrong clock"):
            time.clock_settime(time.CLOCK_REALTIME, self.now() + int(kind.split()[3]))
            yield True
            time.clock_settime(time.CLOCK_REALTIME, self.now())
        else:
            with contextlib.ExitStack() as restarts:
                for node in nodes:
                    restarts.enter_context(self.down(node, kind))
                yield True

    @contextlib.contextmanager
    def down(self, node: Node, kind: str) -> Iterator[None]:
        with node.lock:
            node.kill()
            if kind in ("empty disk", "old disk"):
                shutil.rmtree(node.folder, ignore_errors=True)
            if kind == "old disk":
                subprocess.run(["cp", "-a", self.old / node.folder.name, node.folder], check=True)
            if kind.startswith("drill"):
                node.start(KINMUL_DRILL=kind.split()[1])
            yield
            if kind.startswith("drill"):
                node.kill()
            node.start()


def _sockets(folder: str, names: list[str]) -> list[str]:
    return [name for name in names if Path(folder, name).is_socket()]


@contextlib.contextmanager
def filled(path: Path) -> Iterator[None]:
    """Takes all the room there is, and again whatever is freed meanwhile."""
    over = threading.Event()

    def fill() -> None:
        while not over.is_set():
            disks.fill(path)
            over.wait(2)

    path.touch()
    (filler := threading.Thread(target=fill)).start()
    yield
    over.set()
    filler.join()
    path.unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("name")
    parser.add_argument("--config", required=True)
    parser.add_argument("--dir", type=Path, required=True, help="each node gets a folder in it")
    parser.add_argument("--old", type=Path, required=True, help="where a copy of those folders is kept")
    parser.add_argument("--record", type=Path, required=True, help="the nodes' output goes beside it")
    parser.add_argument("--workers", type=int, default=15)
    parser.add_argument("--schedule", type=Path)
    parser.add_argument("--start", type=float, help="the Unix time from which the schedule counts")
    own = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_args(sys.argv[1:own], argparse.Namespace(more=sys.argv[own + 1 :]))
    machine = Machine(options)
    signal.signal(signal.SIGTERM, lambda *_: machine.over.set())
    if options.schedule:
        machine.keep_old_disks()
    for name, node in machine.nodes.items():
        node.start()
        threading.Thread(target=machine.supervise, args=(name, node)).start()
    try:
        if options.schedule:
            machine.follow(read(options.schedule), options.start)
        machine.over.wait()
    finally:
        machine.over.set()
        for node in machine.nodes.values():
            with node.lock:
                node.kill()


if __name__ == "__main__":
    main()
