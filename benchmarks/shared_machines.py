"""The cluster of `kinmul init --machines` on one machine, with a network namespace for each of its machines.

It needs root, and a network namespace of its own in which to put the switch.
"""

import contextlib
import signal
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

import kinmul
from benchmarks import nodes
from benchmarks.cut_off import wait_until
from benchmarks.nodes import Node
from kinmul.bundled.ceph import reports, rules
from kinmul.config import load
from kinmul.ledger.replicas import positions
from kinmul.supervision import ports

NETWORK = "10.93.0"
FAULTS = "killed", "frozen", "cut"


class Host:
    """A network namespace on the switch. It ends with this process, or when it is closed."""

    def __init__(self, number: int, bytes_s: float = 0) -> None:
        self.address, self._wire = f"{NETWORK}.{number}", f"wire-{number}"
        argv = ["unshare", "--net", "sh", "-c", "echo; read _"]
        self._holder = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._holder.stdout.readline()
        self.enter = ["nsenter", "--net", "--target", str(self._holder.pid)]  # to put before a command
        _ip([], f"link add name {self._wire} type veth peer name net netns {self._holder.pid}")
        _ip([], f"link set dev {self._wire} master switch up")
        _ip(self.enter, "link set dev lo up", "link set dev net up", f"address add {self.address}/24 dev net")
        for side, device in (([], self._wire), (self.enter, "net")) if bytes_s else ():
            limit = f"qdisc add dev {device} root tbf rate {bytes_s:.0f}bps burst 256kb latency 50ms"
            subprocess.run([*side, "tc", *limit.split()], check=True)

    @contextlib.contextmanager
    def cut(self) -> Iterator[None]:
        """Its link stays up, so nobody is told that the packets are lost."""
        _ip([], f"link set dev {self._wire} nomaster")
        yield
        _ip([], f"link set dev {self._wire} master switch")

    def close(self) -> None:
        self._holder.communicate()

    def carried(self) -> tuple[int, int]:
        """The bytes that it has sent and received so far."""
        lines = Path(f"/proc/{self._holder.pid}/net/dev").read_text().replace(":", " ").splitlines()
        counts = next(words for words in map(str.split, lines) if words[0] == "net")
        return int(counts[9]), int(counts[1])


class Machines:
    def __init__(self, folder: Path, machines: int, python: str = sys.executable) -> None:
        """`python` may have another version of kinmul."""
        _ip([], "link set dev lo up", "link add name switch type bridge", "link set dev switch up")
        _ip([], f"address add {NETWORK}.254/24 dev switch")
        self.folder, self.kinmul = folder, [python, "-m", "kinmul"]
        self.hosts = {host.address: host for host in map(Host, range(1, machines + 1))}
        self.nodes: dict[str, dict[str, Node]] = {address: {} for address in self.hosts}

    def lay_out(self, workers: int, options: Sequence[str]) -> Iterator[tuple[str, str, str, list[str]]]:
        """Runs `init` with these further options. Yields each node's role, name, machine and command.

        Each machine gets so many worker nodes, of one worker each.
        """
        whole, pool = self.folder / "cluster.toml", self.folder / "cluster.pool.toml"
        init = [*self.kinmul, "init", "--out", whole, "--machines", ",".join(self.hosts), *options]
        subprocess.run(init, check=True, capture_output=True)
        self.config, self._workers = load(whole), workers * len(self.hosts)
        wanted = [(node.role, node.name, node.host) for node in self.config.nodes]
        wanted += [("worker", f"worker-{at}", host) for at, host in enumerate(workers * list(self.hosts))]
        for role, name, address in wanted:
            argv = [*self.hosts[address].enter, *self.kinmul, "node", role, "--name", name]
            argv += ["--config", str(pool if role in ("head", "worker") else whole)]
            yield role, name, address, [*argv, "--dir", str(self.folder / name)]

    @contextlib.contextmanager
    def running(self, workers: int, options: Sequence[str]) -> Iterator[None]:
        """Takes what `lay_out` does. The options must limit a worker's cores or memory."""
        try:
            for role, name, address, argv in self.lay_out(workers, options):
                self.nodes[address][name] = Node(role, argv, self.folder / f"{name}.log")
            self.await_whole()
            yield
        finally:
            for node in (node for held in self.nodes.values() for node in held.values()):
                if node.role != "ledger":
                    node.kill()
            # A killed PostgreSQL would leave its shared memory behind.
            nodes.stop([node for held in self.nodes.values() for node in held.values()])

    def variables(self, first: str = "") -> dict[str, str]:
        """What a client needs. It asks the coordinator on the machine `first` before the others."""
        listed = sorted(self.config.nodes_of("coordinator"), key=lambda node: node.host != first)
        return {
            "KINMUL_URL": ",".join(f"https://{node.host}:{node.port}" for node in listed),
            "KINMUL_TOKEN": self.config.secrets.admin_token,
            "KINMUL_CA": str(self.folder / "cluster.ca.pem"),
        }

    def connect(self, url: str = "") -> kinmul.Client:
        urls, token, authority = self.variables().values()
        return kinmul.connect(url or urls, token=token, ca=authority)

    def primary(self) -> str:
        """The address of the machine on which the ledger's primary runs."""
        ledgers = self.config.nodes_of("ledger")
        return next(node.host for node in ledgers if not positions.standby(self.config, node))

    def await_data(self) -> None:
        """Until the ledger and the store have caught up, so that another machine may be lost."""
        stores, ledgers = self.config.nodes_of("store"), self.config.nodes_of("ledger")
        wait_until(lambda: sum(map(self._follows, ledgers)) == len(ledgers) - 1)
        wait_until(lambda: not list(rules.problems(stores, reports.of_all(self.config))))
        for node in ledgers + stores:
            wait_until((self.folder / node.name / "ready").exists)
        wait_until(lambda: all(ports.listens(node.host, node.port) for node in self.config.nodes_of("etcd")))

    def await_whole(self) -> None:
        """As `await_data`, and until every coordinator can use every worker."""
        self.await_data()
        for url in self.variables()["KINMUL_URL"].split(","):
            with self.connect(url) as client:
                wait_until(lambda: self._usable(client) == self._workers)

    @contextlib.contextmanager
    def struck(self, address: str, fault: str) -> Iterator[None]:
        """Everything on that machine is killed, frozen or cut off until the block ends."""
        held = self.nodes[address]
        if fault == "cut":
            with self.hosts[address].cut():
                yield
            return
        for _ in range(2):  # the second pass catches a child forked during the first
            nodes.send(stopped := nodes.processes(list(held.values())), signal.SIGSTOP)
        nodes.send(stopped if fault == "killed" else [], signal.SIGKILL)
        yield
        nodes.send(stopped, signal.SIGCONT)
        for name, node in held.items() if fault == "killed" else ():
            (self.folder / name / "ready").unlink(missing_ok=True)
            node.restart()

    def _follows(self, ledger: kinmul.config.Node) -> bool:
        standby = positions.standby(self.config, ledger)
        return standby is not None and not standby.suspect

    @staticmethod
    def _usable(client: kinmul.Client) -> int:
        try:
            return sum(worker.state in ("live", "slow") for worker in client.workers())
        except kinmul.Unavailable:
            return 0


def _ip(enter: Sequence[str], *commands: str) -> None:
    subprocess.run([*enter, "ip", "-batch", "-"], input="\n".join(commands).encode(), check=True)
