"""Impairs one machine's workers on schedule, and logs the machine's load.

Every machine derives the same schedule from the same arguments, so the machines need only a common clock.
It signals only the node that --pid names, or the nodes that it starts with the command. In that, {machine}
and {slot} stand for this machine's index and the node's index on it. Options may be kept in a file named as
@FILE; SIGHUP reads the schedule from it again, and the nodes keep their caches.
"""

import argparse
import contextlib
import dataclasses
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
    add("--workers", type=int, help="of each node, to impair them one by one, and not whole machines")
    add("--pid", type=int, help="of a running node, which is left running after the last spell")
    add("--nodes", type=int, default=1, help="copies of the command to run")
    add("--seed", type=int, default=1)
    add("--share", type=float, default=spells.SHARE, help="of the pool, impaired at any moment")
    add("--impair", type=span, action="append", default=[], metavar="FROM:TO", help="Unix times; may repeat")
    add("--freeze", type=span, action="append", default=[], metavar="FROM:TO", help="pauses the rack")
    add("--rack", type=span, default=(0, 0), metavar="FIRST:END", help="its machines, END not included")
    add("--until", type=float, default=float("inf"), help="Unix time to stop at; SIGTERM stops it too")
    add("--logs", type=Path, required=True, help="folder for the nodes' output and load-MACHINE.jsonl")
    add("--every", type=float, default=5, help="seconds between lines of the load log")
    add("command", nargs="*", help="after --")
    options = parser.parse_args(argv)
    if bool(options.pid) == bool(options.command):
        parser.error("give either --pid or a command")
    if options.pid and options.until == float("inf"):
        options.until = max((end for _, end in options.impair + options.freeze), default=options.until)
    return options


def schedule(options: argparse.Namespace) -> list[spells.Spell]:
    planned, each = [], options.workers * options.nodes if options.workers else 1
    for window in options.impair:
        planned += spells.changing(options.machines * each, options.share, options.seed, *window)
    for window in options.freeze:
        planned = spells.frozen(planned, range(*(int(end) * each for end in options.rack)), *window)
    return planned


def victims(options: argparse.Namespace, mine: Sequence[Node]) -> dict[int, Sequence[Node] | nodes.Worker]:
    """This machine's, by their numbers in the schedule."""
    if not (count := options.workers):
        return {options.machine: mine}
    workers = [nodes.Worker(node, slot, count) for node in mine for slot in range(count)]
    return dict(enumerate(workers, options.machine * len(workers)))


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


def adopt(options: argparse.Namespace) -> Node:
    process = psutil.Process(options.pid)
    log = options.logs / f"node-{options.machine}.log"
    return Node(
        "worker", process.cmdline(), log, pid=process.pid, environment=process.environ(), cwd=process.cwd()
    )


def follow(options: argparse.Namespace, mine: Sequence[Node], signals: queue.SimpleQueue[int]) -> int | None:
    """Carries out the schedule until `--until`, or until a signal, which it returns."""
    planned, own = schedule(options), victims(options, mine)
    with (options.logs / f"spells-{options.machine}.jsonl").open("a") as log:
        log.writelines(json.dumps(dataclasses.asdict(s)) + "\n" for s in planned if s.machine in own)
    with (
        (options.logs / f"load-{options.machine}.jsonl").open("a") as log,
        nodes.impairing(own, planned),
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
    mine = [adopt(options)] if options.pid else [start(options, slot) for slot in range(options.nodes)]
    try:
        while follow(arguments(argv), mine, signals) == signal.SIGHUP:
            pass
    finally:
        if not options.pid:
            nodes.stop(mine)


if __name__ == "__main__":
    main()
