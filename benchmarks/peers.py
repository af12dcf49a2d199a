"""CPU for one worker's request for a piece and another's answer, both ends together, on loopback."""

import asyncio
import time

import msgspec
import uvloop

from kinmul.config import Config
from kinmul.net import certificates, http, tls
from kinmul.ops import configure
from kinmul.protocol.replies import Tag, seal
from kinmul.protocol.tasks import Address
from kinmul.worker import peers
from kinmul.worker.resources.heap import Heap

TAG = Tag("0" * 16, "0" * 64, 1, 2, 3, 4, 5)
AT_ONCE = 8


async def measure(config: Config, size: int) -> float:
    answer, rounds = [seal(TAG, bytes(size))], 50 if size > 1 << 19 else 500
    server = http.HttpServer(
        "key", tls.server_context(config), peers.routes(None, lambda _: asyncio.sleep(0, answer), None)
    )
    client = http.HttpClient("key", tls.client_context(config))
    asking, peer = peers.Peers(client), Address("peer", "127.0.0.1", await server.start("127.0.0.1", 0))
    await asyncio.gather(*(asking.piece(peer, TAG, 10) for _ in range(AT_ONCE)))
    began = time.process_time()
    for _ in range(rounds):
        await asyncio.gather(*(asking.piece(peer, TAG, 10) for _ in range(AT_ONCE)))
    cpu_s = time.process_time() - began
    await asking.close()
    await server.close()
    return cpu_s / rounds / AT_ONCE


if __name__ == "__main__":
    Heap(2 << 30)  # tunes the allocator as a worker does
    plain = configure.fresh([])
    secure = msgspec.structs.replace(plain, pool_tls=certificates.new_authority("benchmark", []))
    for size in (100, 64 << 10, 1 << 20, 4 << 20):
        plain_ms, secure_ms = (uvloop.run(measure(config, size)) * 1e3 for config in (plain, secure))
        print(f"{size:>9,} bytes: {plain_ms:.3f} ms, with TLS {secure_ms:.3f} ms")
