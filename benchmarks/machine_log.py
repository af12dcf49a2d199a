"""Logs what one machine of a pool does, for `benchmarks.time_table`. Start it before the machine's nodes.

The first line has the machine's limits. Each further line has counters since the start: CPU by kind and by
role, and the bytes of its link and disk. It also takes and gives zeros at a port, so that others can measure
their links. That port asks for no credential, so use it only on a test network.
"""

import argparse
import contextlib
import json
import os
import socket
import socketserver
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from benchmarks.commands import CORES

PORT = 7999
PROBE_S, STREAMS = 2.0, 16
_BLOCK = os.urandom(1 << 20)
_SENDS, _TAKES = b"s", b"t"  # what the caller does


def _rate(work: Callable[[int, float], float], threads: int) -> float:
    """Returns the work done in a second by so many threads. Each gets its number and a time to stop at."""
    began = time.monotonic()
    with ThreadPoolExecutor(threads) as pool:
        return sum(pool.map(work, range(threads), [began + PROBE_S] * threads)) / (time.monotonic() - began)


class _Zeros(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        room = bytearray(len(_BLOCK))
        with contextlib.suppress(OSError):
            if self.request.recv(1) == _SENDS:
                while self.request.recv_into(room):
                    pass
            else:
                while True:
                    self.request.sendall(_BLOCK)


def link_rates(hosts: Sequence[str]) -> dict[str, float]:
    """Returns the bytes a second that plain TCP carries to these machines together, and then from them."""

    def send(stream: int, until: float) -> int:
        with socket.create_connection((hosts[stream % len(hosts)], PORT)) as link:
            sent = link.send(_SENDS)
            while time.monotonic() < until:
                sent += link.send(_BLOCK)
            link.shutdown(socket.SHUT_WR)
            link.recv(1)  # the far end closes once all has arrived
        return sent

    def take(stream: int, until: float) -> int:
        with socket.create_connection((hosts[stream % len(hosts)], PORT)) as link:
            taken, room = link.send(_TAKES), bytearray(len(_BLOCK))
            while time.monotonic() < until:
                taken += link.recv_into(room)
        return taken

    return {"link_out": _rate(send, STREAMS), "link_in": _rate(take, STREAMS)}


def disk_rate(folder: Path, size: float) -> float:
    """Returns the bytes a second with which eight threads write and sync so many bytes.

    A virtual disk may take its first gigabytes several times as fast as the rest, so the size matters.
    """

    def write(thread: int) -> int:
        with open(Path(scratch, str(thread)), "wb", buffering=0) as file:
            while file.tell() < size / 8:
                file.writelines([_BLOCK] * 32)
                os.fdatasync(file.fileno())
            return file.tell()

    with tempfile.TemporaryDirectory(dir=folder) as scratch, ThreadPoolExecutor(8) as threads:
        began = time.monotonic()
        return sum(threads.map(write, range(8))) / (time.monotonic() - began)


def kernel_rate() -> float:
    """Returns the multiply-adds a second of all cores together, on common variants."""
    from benchmarks.kernel import LARGEST_PRIME, product

    multiply, work = product("common", (2048, 2048, 60_000), (1, 1), LARGEST_PRIME)

    def repeat(_: int, until: float) -> float:
        began, done = time.monotonic(), 0.0
        while time.monotonic() < until:
            multiply()
            done += work
        rates.append(done / (time.monotonic() - began))
        return done

    rates: list[float] = []  # the threads end at different times, so each is timed by itself
    _rate(repeat, CORES)
    return sum(rates)


class Roles:
    """Sums up the CPU of each role's processes, also of those that have ended since."""

    def __init__(self) -> None:
        self.cpu_s = Counter[str]()
        self._known: dict[int, tuple[psutil.Process, str, float]] = {}

    def update(self) -> None:
        known, self._known = self._known, {}
        for pid in psutil.pids():
            with contextlib.suppress(psutil.Error):
                process, role, before = known.get(pid) or (new := psutil.Process(pid), self._role(new), 0)
                used = sum(process.cpu_times()[:2]) if role else 0
                self.cpu_s[role] += used - before
                self._known[pid] = process, role, used

    @staticmethod
    def _role(process: psutil.Process) -> str:
        if "gateway" in process.cmdline()[-1:]:  # also the one in a coordinator's node
            return "gateway"
        for each in process, *process.parents():
            words = each.cmdline()
            if "node" in words[:-1] and "--dir" in words:
                return words[words.index("node") + 1]
            if "benchmarks.main_job" in words:
                return "client"
        return ""


def counters(roles: Roles) -> dict[str, float]:
    """Seconds and megabytes. Product threads are niced, so `nice` is their CPU."""
    roles.update()
    cpu, disks = psutil.cpu_times(), psutil.disk_io_counters(perdisk=True).values()
    # The busiest interface and disk, since a sum would count tunnelled bytes, and partitions, twice.
    links = [link for name, link in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    line = {
        "time": time.time(),
        "busy": cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq,
        **{name: getattr(cpu, name) for name in ("nice", "iowait", "steal")},
        "sent": max((link.bytes_sent for link in links), default=0) / 1e6,
        "received": max((link.bytes_recv for link in links), default=0) / 1e6,
        "written": max((disk.write_bytes for disk in disks), default=0) / 1e6,
        "disk_busy": max((disk.busy_time for disk in disks), default=0) / 1e3,
        **{role: seconds for role, seconds in roles.cpu_s.items() if role},
    }
    return {name: round(value, 2) for name, value in line.items()}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.machine_log", description=__doc__)
    parser.add_argument("log", type=Path, help="named machine.jsonl, in a folder for this machine")
    parser.add_argument("--every", type=float, default=0.25, help="seconds between lines")
    parser.add_argument("--disk-bytes", type=float, default=1e8, help="on the client, the answer's size")
    asked, roles = parser.parse_args(), Roles()
    socketserver.ThreadingTCPServer.allow_reuse_address = socketserver.ThreadingTCPServer.daemon_threads = (
        True
    )
    socketserver.ThreadingTCPServer.request_queue_size = 4 * STREAMS
    server = socketserver.ThreadingTCPServer(("", PORT), _Zeros)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    limits = {"cores": CORES, "kernel": kernel_rate(), "disk": disk_rate(asked.log.parent, asked.disk_bytes)}
    with asked.log.open("w", buffering=1) as log:
        print(json.dumps(limits), file=log)
        while True:
            print(json.dumps(counters(roles), separators=(",", ":")), file=log)
            time.sleep(asked.every - time.time() % asked.every)


if __name__ == "__main__":
    main()
