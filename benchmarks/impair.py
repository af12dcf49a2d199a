"""Parents one machine's worker nodes, impairs them all together on schedule, and logs the machine's load.

Every machine derives the same schedule from the same arguments, so the machines need only a common clock.
In the command, {machine} and {slot} stand for this machine's index and the node's index on it. Options may
be kept in a file named as @FILE; SIGHUP reads the schedule from it again, and the nodes keep their caches.
"""

import argparse
import contextlib
import json
import queue
import signal
import time
from collections.abc import Sequence
from pathlib import Path

import psutil

from benchmarks import nodes, spells
from benchmarks.nodes import Node
from benchmarks.options import span


def arguments(argv: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks.impair", description=__doc__, fromfile_prefix_chars="@"
    )
    add = parser.add_argument
    add("--machine", type=int, required=True, help="this machine's index, from 0")
    add("--machines", type=int, required=True)
    add("--nodes", type=int, default=1, help="copies of the command to run")
    add("--seed", type=int, default=1)
    add("--share", type=float, default=spells.SHARE, help="of the machines, impaired at any moment")
    add("--impair", type=span, action="append", default=[], metavar="FROM:TO", help="Unix times; may repeat")
    add("--freeze", type=span, action="append", default=[], metavar="FROM:TO", help="pauses the rack")
    add("--rack", type=span, default=(0, 0), metavar="FIRST:END", help="its machines, END not included")
    add("--until", type=float, default=float("inf"), help="Unix time to stop at; SIGTERM stops it too")
    add("--logs", type=Path, required=True, help="folder for the nodes' output and load-MACHINE.jsonl")
    add("--every", type=float, default=5, help="seconds between lines of the load log")
    add("command", nargs="+", help="after --")
    return parser.parse_args(argv)


def schedule(options: argparse.Namespace) -> list[spells.Spell]:
    planned = []
    for window in options.impair:
        planned += spells.changing(options.machines, options.share, options.seed, *window)
    for window in options.freeze:
        planned = spells.frozen(planned, range(*map(int, options.rack)), *window)
    return planned


def peak_bytes(tree: list[psutil.Process]) -> int:
    """The sum of each process's own peak, as the kernel keeps it: no spike between two looks is missed."""
    total = 0
    for process in tree:
        with contextlib.suppress(OSError):
            lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
            total += sum(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM"))
    return total


def load(mine: Sequence[Node]) -> dict[str, float]:
    """Counters since boot, or since the nodes first started; rates are differences between lines."""
    cpu, trees = psutil.cpu_times(), nodes.trees(mine)
    links = [link for name, link in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    return {
        "time": round(time.time(), 2),
        "cores": psutil.cpu_count(),
        "busy_s": round(cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq, 2),
        "nodes_cpu_s": round(sum(node.cpu_s(tree) for node, tree in zip(mine, trees, strict=True)), 2),
        # The busiest interface, since a sum would count tunnelled bytes twice.
        "sent_bytes": max((link.bytes_sent for link in links), default=0),
        "received_bytes": max((link.bytes_recv for link in links), default=0),
        "node_peak_bytes": max(map(peak_bytes, trees)),
        "available_bytes": psutil.virtual_memory().available,
        "exits": sum(node.exits for node in mine),
    }


def start(options: argparse.Namespace, slot: int) -> Node:
    machine = str(options.machine)
    argv = [word.replace("{machine}", machine).replace("{slot}", str(slot)) for word in options.command]
    return Node("worker", argv, options.logs / f"node-{machine}-{slot}.log")


def follow(options: argparse.Namespace, mine: Sequence[Node], signals: queue.SimpleQueue[int]) -> int | None:
    """Carries out the schedule until `--until`, or until a signal, which it returns."""
    with (
        (options.logs / f"load-{options.machine}.jsonl").open("a") as log,
        nodes.impairing({options.machine: mine}, schedule(options)),
    ):
        while (left_s := options.until - time.time()) > 0:
            print(json.dumps(load(mine), separators=(",", ":")), file=log, flush=True)
            with contextlib.suppress(queue.Empty):
                return signals.get(timeout=min(options.every, left_s))
    return None


def main(argv: Sequence[str] | None = None) -> None:
    options = arguments(argv)
    options.logs.mkdir(parents=True, exist_ok=True)
    signals: queue.SimpleQueue[int] = queue.SimpleQueue()
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(number, lambda received, _: signals.put(received))
    mine = [start(options, slot) for slot in range(options.nodes)]
    try:
        while follow(arguments(argv), mine, signals) == signal.SIGHUP:
            pass
    finally:
        nodes.stop(mine)


if __name__ == "__main__":
    main()
