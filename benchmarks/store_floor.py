"""The single store's CPU for each byte and each request, beside a server that only moves the same bytes.

python -m benchmarks.store_floor

Callers are processes with signed URLs, so that they are not the bound. Every answer is compared.
"""

import argparse
import asyncio
import http.client
import os
import socket
import statistics
import tempfile
import time
from multiprocessing import get_context
from pathlib import Path
from urllib.parse import urlsplit

from kinmul.disks import sync
from kinmul.store.client import Store
from tests.store.rig import Stores
from tests.store.signed import download_urls, upload_urls

SERIES = {4_000: 4000, 4_000_000: 256, 128_000_000: 8}  # an object's bytes, and how many


def call(method: str, urls: list[str], seed: bytes, size: int) -> list[float]:
    data, times = seed * (size // len(seed)), []
    connection = http.client.HTTPConnection(urlsplit(urls[0]).netloc)
    for url in map(urlsplit, urls):
        began = time.monotonic()
        connection.request(method, f"{url.path}?{url.query}", data if method == "PUT" else None)
        body = (answer := connection.getresponse()).read()
        times.append(time.monotonic() - began)
        assert answer.status == 200 and (method == "PUT" or body == data)
    return times


def other_end(method: str, port: int, size: int, count: int) -> None:
    data = bytearray(size)
    with socket.create_connection(("127.0.0.1", port)) as line:
        for _ in range(count):
            line.sendall(data if method == "PUT" else b"?")
            line.recv_into(data, 1 if method == "PUT" else size, socket.MSG_WAITALL)


def floor_s(callers, method: str, folder: Path, size: int, count: int) -> float:
    """The CPU of one copy in, one copy out and a durable rename, with no HTTP, signature or checksum."""
    buffer = memoryview(bytearray(min(size, 1_000_000)))
    with socket.create_server(("127.0.0.1", 0)) as server:
        callers.apply_async(other_end, (method, server.getsockname()[1], size, count))
        with server.accept()[0] as line:
            began = time.thread_time()
            for number in range(count):
                with open(folder / f"floor-{method}-{number}", "wb" if method == "PUT" else "rb", 0) as file:
                    if method == "PUT":
                        for _ in range(size // len(buffer)):
                            file.write(buffer[: line.recv_into(buffer, 0, socket.MSG_WAITALL)])
                        os.fsync(file)
                        os.rename(file.name, folder / f"floor-GET-{number}")
                        sync(folder)
                        line.sendall(b"!")
                    else:
                        line.recv(1)
                        while file.readinto(buffer):
                            line.sendall(buffer)
            return time.thread_time() - began


def measure(stores: Stores, callers, at_once: int, size: int, count: int) -> None:
    def cpu_s() -> float:
        return sum(sum(process.cpu_times()[:2]) for process in stores.family("store-0"))

    store, seed = Store(stores.config), os.urandom(min(size, 1_000_000))
    keys = [f"staging/{size}/{number}" for number in range(count)]
    puts, gets = (
        upload_urls(store, [(key, size) for key in keys], 900),
        asyncio.run(download_urls(store, keys, 900)),
    )
    for method, urls in ("PUT", puts), ("GET", gets):
        shares = [(method, [url for [url] in urls[n::at_once]], seed, size) for n in range(at_once)]
        began, before = time.monotonic(), cpu_s()
        times = [each for share in callers.starmap(call, shares, 1) for each in share]
        wall, cpu = time.monotonic() - began, cpu_s() - before
        floor = floor_s(callers, method, stores.root, size, count)
        print(
            f"{method} {size:>11,} B: {1e3 * cpu / count:7.3f} CPU-ms (floor {1e3 * floor / count:.3f}), "
            f"{count / wall:,.0f}/s, {size * count / wall / 1e6:,.0f} MB/s, "
            f"median {1e3 * statistics.median(times):.1f} ms, slowest {1e3 * max(times):.0f}"
        )
    asyncio.run(Store(stores.config).delete_prefix(f"staging/{size}/"))
    for path in stores.root.glob("floor-*"):
        path.unlink()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--at-once", type=int, default=8, choices=range(1, 9))
    at_once = parser.parse_args().at_once
    with (
        get_context("fork").Pool(at_once) as pool,
        tempfile.TemporaryDirectory() as root,
        Stores.of(Path(root), 1) as started,
    ):
        for each in SERIES.items():
            measure(started, pool, at_once, *each)
