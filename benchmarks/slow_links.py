"""Runs a command against a cluster whose machines are network namespaces, with slow and distant links.

It needs root. Every packet passes through this process, which holds it for the delay and for its turn on both
machines' links. The command gets KINMUL_URL and KINMUL_TOKEN, and with --impaired it runs a second time while
a changing share of the machines are paused, slowed or killed.
"""

import argparse
import asyncio
import contextlib
import fcntl
import os
import struct
import subprocess
import sys
import threading
import time
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import kinmul
from benchmarks import nodes, spells
from benchmarks.cut_off import INSIDE, KINMUL, wait_until
from benchmarks.nodes import Node
from benchmarks.service import folder

NETWORK, PACKET_BYTES = "10.92.0", 60_000
_TUNSETIFF, _BARE_PACKETS = 0x400454CA, 0x1001


@dataclass
class Machine:
    host: str
    device: int  # from which its packets are read, and to which others' are written
    enter: list[str]  # what to put before a command to run it there
    sending_until: float = 0
    receiving_until: float = 0


class Network:
    """Machine 0 is this process's own namespace."""

    def __init__(self, machines: int, round_trip_s: float, bytes_s: float) -> None:
        self._delay_s, self._bytes_s, self._loop = round_trip_s / 2, bytes_s, asyncio.new_event_loop()
        self._namespaces: list[subprocess.Popen[bytes]] = []  # they end with this process
        self.machines = [self._add(number) for number in range(machines)]
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def _add(self, number: int) -> Machine:
        machine = Machine(f"{NETWORK}.{number + 1}", os.open("/dev/net/tun", os.O_RDWR), [])
        fcntl.ioctl(machine.device, _TUNSETIFF, struct.pack("16sH22x", b"wire%d" % number, _BARE_PACKETS))
        if number:
            argv = ["unshare", "--net", "sh", "-c", "echo; read _"]
            self._namespaces.append(
                own := subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            )
            own.stdout.readline()
            subprocess.run(["ip", "link", "set", f"wire{number}", "netns", str(own.pid)], check=True)
            machine.enter = ["nsenter", "--net", "--target", str(own.pid)]
        commands = (
            f"link set lo up\nlink set wire{number} up mtu {PACKET_BYTES}\n"
            f"address add {machine.host}/24 dev wire{number}\n"
        )
        subprocess.run([*machine.enter, "ip", "-batch", "-"], input=commands.encode(), check=True)
        self._loop.add_reader(machine.device, self._send, machine)
        return machine

    def _send(self, sender: Machine) -> None:
        packet = os.read(sender.device, PACKET_BYTES)
        if packet[0] >> 4 == 4 and 0 < packet[19] <= len(self.machines):  # IPv4, and the end of its address
            begins_at = max(sender.sending_until, self._loop.time())
            sender.sending_until = begins_at + len(packet) / self._bytes_s
            self._loop.call_at(begins_at, self._receive, self.machines[packet[19] - 1], packet)

    def _receive(self, receiver: Machine, packet: bytes) -> None:
        receiver.receiving_until = (
            max(receiver.receiving_until, self._loop.time()) + len(packet) / self._bytes_s
        )
        self._loop.call_at(receiver.receiving_until + self._delay_s, os.write, receiver.device, packet)


@contextlib.contextmanager
def cluster(network: Network, config: Path, workers_each: int) -> Iterator[list[Node]]:
    """Gives the workers' nodes."""
    here, started = network.machines[0].host, list[Node]()
    subprocess.run(
        [*KINMUL, "init", "--out", config, "--host", here, "--no-tls"], check=True, capture_output=True
    )

    def start(machine: Machine, role: str, name: str, *more: str) -> Node:
        argv = [
            *KINMUL,
            "node",
            role,
            "--name",
            name,
            "--config",
            str(config),
            "--dir",
            f"{config.parent}/{name}",
        ]
        started.append(Node(role, [*machine.enter, *argv, *more], config.with_name(f"{name}.log")))
        return started[-1]

    try:
        for each in tomllib.loads(config.read_text())["nodes"]:
            start(network.machines[0], each["role"], each["name"])
        size = "--workers", str(workers_each), "--set", "worker.cores=1"
        yield [
            start(machine, "worker", f"worker-{nth}", "--host", machine.host, *size)
            for nth, machine in enumerate(network.machines[1:])
        ]
    finally:
        for node in started:
            if node.role != "ledger":  # PostgreSQL, if killed, would leave its shared memory behind
                node.kill()
        nodes.stop(started)


def run(asked: argparse.Namespace, config: Path) -> None:
    network = Network(1 + asked.machines, asked.round_trip_ms / 1000, asked.mb_s * 1e6)
    with cluster(network, config, asked.workers_each) as machines:
        url, token = f"http://{NETWORK}.1:7000", tomllib.loads(config.read_text())["secrets"]["admin_token"]
        client, count = kinmul.connect(url, token=token), asked.machines * asked.workers_each
        wait_until(lambda: sum(each.state == "live" for each in client.workers()) == count)
        environment = os.environ | {"KINMUL_URL": url, "KINMUL_TOKEN": token}
        subprocess.run(asked.command, env=environment, check=True)
        if asked.impaired:
            print("impaired:", flush=True)
            planned = spells.changing(
                asked.machines, asked.impaired, asked.seed, now := time.time(), now + 3600
            )
            with nodes.impairing({nth: [node] for nth, node in enumerate(machines)}, planned):
                subprocess.run(asked.command, env=environment, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.slow_links", description=__doc__)
    parser.add_argument("--machines", type=int, default=24, help="of workers")
    parser.add_argument("--workers-each", type=int, default=1)
    parser.add_argument("--round-trip-ms", type=float, default=2)
    parser.add_argument("--mb-s", type=float, default=200, help="of each machine, each way")
    parser.add_argument("--impaired", type=float, default=0, help="a share of the machines, such as 0.05")
    parser.add_argument("--seed", type=int, default=1, help="of the faults")
    parser.add_argument("--keep", action="store_true", help="the nodes' folder")
    parser.add_argument("command", nargs="+", help="after --")
    asked = parser.parse_args()
    if INSIDE not in os.environ:
        again = [sys.executable, "-m", "benchmarks.slow_links", *sys.argv[1:]]
        os.execvpe("unshare", ["unshare", "--net", *again], os.environ | {INSIDE: "1", "no_proxy": "*"})
    with folder(None, keep=asked.keep) as directory:
        run(asked, directory / "cluster.toml")


if __name__ == "__main__":
    main()
