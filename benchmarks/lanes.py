"""CPU for one request and its answer on a lane, both ends together."""

import time

import uvloop

from kinmul.mesh import lanes


async def measure(size: int) -> float:
    answer = bytes(size)
    async with await lanes.serve(("127.0.0.1", 0), b"key", None, lambda _: answer) as server:
        asking, endpoint = lanes.Lanes(b"key", None), server.sockets[0].getsockname()
        began = time.process_time()
        for _ in range(2000):
            await asking.ask(endpoint, b"piece", 10)
        asking.close()
    return (time.process_time() - began) / 2000


if __name__ == "__main__":
    for size in (100, 64 << 10, 1 << 20):
        print(f"{size:>9,} bytes: {uvloop.run(measure(size)) * 1e3:.3f} ms")
