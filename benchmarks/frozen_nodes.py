"""A 16 x 16 code on 300 workers, some frozen in mid-job: who spends the CPU, and who moves the bytes.

Bytes are counted by the kernel for each TCP connection, and read with iproute2's `ss`.
"""

import argparse
import random
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Sequence

from benchmarks import nodes, options
from benchmarks.cohorts import Cohort, Population
from benchmarks.nodes import Node
from benchmarks.on_kinmul import Kinmul, blocks, open_kinmul
from benchmarks.service import say

_SOCKET = re.compile(r"^\d+ +\d+ +(\S+) +(\S+) +users:\(\(.*?pid=(\d+).*\n(.*)", re.MULTILINE)


class Meter:
    """Bytes that each role has sent to, and received from, other nodes."""

    def __init__(self, local: Sequence[Node]) -> None:
        self._owners = {
            p.pid: node for node, tree in zip(local, nodes.trees(local), strict=True) for p in tree
        }
        self._latest: dict[tuple[str, str], tuple[Node, int, int]] = {}
        self.sample()
        self._first = dict(self._latest)

    def sample(self) -> None:
        """A connection's bytes since the last sample are missed if it closes."""
        listing = subprocess.run(
            ["ss", "-tinpH", "state", "established"], capture_output=True, text=True
        ).stdout
        for here, there, pid, facts in _SOCKET.findall(listing):
            if node := self._owners.get(int(pid)):
                counts = dict(re.findall(r"bytes_(acked|received):(\d+)", facts))
                self._latest[here, there] = node, int(counts.get("acked", 0)), int(counts.get("received", 0))

    def totals(self) -> tuple[Counter[str], Counter[str]]:
        sent: Counter[str] = Counter()
        received: Counter[str] = Counter()
        for (here, there), (node, out, into) in self._latest.items():
            if self._latest.get((there, here), (None,))[0] is not node:
                _, out_before, into_before = self._first.get((here, there), (node, 0, 0))
                sent[node.role] += out - out_before
                received[node.role] += into - into_before
        return sent, received


def run(service: Kinmul, a: Cohort, b: Cohort, frozen: int) -> int:
    client, running = service.administrator, nodes.processes(service.nodes)
    workers = [process for process in running if "".join(process.cmdline()).startswith("ray::WorkerActor")]
    stored = client.upload(a), client.upload(b)
    victims = random.sample(workers, frozen)
    meter, cpu = Meter(service.nodes), nodes.cpu_by_role(service.nodes)
    began = time.time()
    job = client.submit(*stored, p=16, q=16, workers=len(workers), reuse=False)
    while not (report := job.report())["stripes_done"]:
        time.sleep(0.5)
    nodes.send(victims, signal.SIGSTOP)
    say(f"{frozen} workers frozen with {report['stripes_done']} of {report['stripes']} stripes done")
    meter.sample()
    table = job.result(timeout=3600)
    seconds, cpu = time.time() - began, nodes.cpu_since(cpu, service.nodes)
    meter.sample()
    sent, received = meter.totals()
    wrong = service.wrong_in(service.token, job.id, a, b, blocks(table))
    nodes.send(victims, signal.SIGCONT)

    report = job.report()
    print(f"done in {seconds:.0f} s, {wrong} wrong entries; {report['plan']}\nby phase {report['cpu_s']}")
    shares = {role: f"{seconds / sum(cpu.values()):.2%}" for role, seconds in cpu.items()}
    print(f"CPU seconds {cpu}, shares {shares}")
    print(f"bytes sent {dict(sent)}: coordinator {(sent + received)['coordinator'] / sent.total():.2%}")
    return wrong


def main(argv: Sequence[str] | None = None) -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.frozen_nodes", description=__doc__)
    parser.add_argument("--samples", type=int, default=16_000)
    parser.add_argument("--frozen", type=int, default=44)
    options.add_cluster(parser, workers=300)
    options.add_data(parser)
    asked = parser.parse_args(argv)
    population = Population(asked.markers, asked.values)
    a, b = (Cohort(population, asked.samples, (time.time_ns(), side)) for side in (0, 1))
    with open_kinmul(asked) as service:
        return int(run(service, a, b, asked.frozen) > 0)


if __name__ == "__main__":
    sys.exit(main())
