"""Seconds for an upload's writes to a simulated store with a slow node, by the number of keys that are raced.

A write takes about 50 ms, and `--slow` seconds more if its key lies on the slow node. Chunks are small, so
that only waiting counts.
"""

import argparse
import asyncio
import logging
import os
import random
import time

from aiohttp import web

from kinmul.client.cohorts.upload import STREAMS
from kinmul.data.chunks import digest
from kinmul.store import keys
from kinmul.store.input_chunks import ChunkWriter
from tests.net.fake_s3 import FakeS3, fake_s3
from tests.net.test_overload import external

PROCESSES, CHUNK_BYTES = 4, 1_920_000  # of one gateway, and of what the link would carry


async def upload(s3: FakeS3, chunks: int, link_bytes_s: float) -> float:
    writers, waiting, began = (
        [ChunkWriter(external(s3)) for _ in range(PROCESSES)],
        iter(range(chunks)),
        time.monotonic(),
    )
    free_at = began

    async def stream(writer: ChunkWriter) -> None:
        nonlocal free_at
        for _ in waiting:
            free_at = max(free_at, time.monotonic()) + CHUNK_BYTES / link_bytes_s
            await asyncio.sleep(free_at - time.monotonic())
            await writer.put("c-1", digest(data := os.urandom(1000)), data)

    await asyncio.gather(*(stream(writers[number % PROCESSES]) for number in range(STREAMS)))
    return time.monotonic() - began


def slowed(s3: FakeS3, share: float, slow_s: float) -> None:
    put = s3._put

    async def late(request: web.Request, key: str) -> web.Response:
        await asyncio.sleep(
            0.05 * random.lognormvariate(0, 0.3)
            + slow_s * (int(digest(key.encode())[:8], 16) < share * 2**32)
        )
        return await put(request, key)

    s3._put = late  # type: ignore[method-assign]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--chunks", type=int, default=1563, help="as of 200,000 x 60,000")
    parser.add_argument("--nodes", type=int, default=28, help="of which three hold each object")
    parser.add_argument("--link", type=float, default=1.2e9, help="bytes a second")
    parser.add_argument("--slow", type=float, default=2.0)
    options = parser.parse_args()
    logging.getLogger("aiohttp.server").disabled = True  # it reports each write that lost its race
    for places, slow_s in [(3, 0), (1, options.slow), (2, options.slow), (3, options.slow)]:
        keys.PLACES = places
        with fake_s3(4) as s3:
            slowed(s3, 3 / options.nodes, slow_s)
            seconds = asyncio.run(upload(s3, options.chunks, options.link))
            writes = (
                sum(count for (method, _), count in s3.requests.items() if method == "PUT") / options.chunks
            )
        print(
            f"{keys.PLACES} keys, slow by {slow_s:g} s: {seconds:.2f} s, {writes:.2f} writes a chunk",
            flush=True,
        )


if __name__ == "__main__":
    main()
