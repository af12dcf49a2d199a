"""Blocks of free ports on this machine, safe against other processes that choose at the same time."""

import contextlib
import random
import socket
from collections.abc import Iterable, Iterator
from pathlib import Path

from kinmul.net.addresses import can_bind as can_bind
from kinmul.supervision.children import NodeFailed

BLOCK = 10
STORE_REPORT = 1  # the offset of the port at which a Ceph node's supervisor answers
_LOWEST = 20_000  # by default, Ray gives its processes ports below this


# A claim is a socket in Linux's abstract namespace: unique on the machine, and gone with its process.
_claims: dict[int, socket.socket] = {}


def claim(port: int) -> bool:
    """Keeps other kinmul processes from choosing the block at `port` for as long as this one lives."""
    if port not in _claims:
        token = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        try:
            token.bind(f"\0kinmul-ports-{port}")
        except OSError:
            token.close()
            return False
        _claims[port] = token
    return True


def reserve(host: str, port: int) -> socket.socket | None:
    """Keeps other accounts off the port while the socket is open. None if somebody listens there.

    Linux lets only a socket of the same account, and only with SO_REUSEPORT, listen beside this one.
    """
    holder = socket.socket()
    try:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # for connections that have just ended
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        holder.bind((host, port))
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
    except OSError:
        holder.close()
        return None
    return holder


def listens(host: str, port: int) -> bool:
    with contextlib.suppress(OSError), socket.create_connection((host, port), timeout=3):
        return True
    return False


def take(port: int, count: int = BLOCK) -> bool:
    """Claims the blocks that hold `count` ports from `port`, if nobody uses or has claimed them."""
    blocks = range(port, port + count, BLOCK)
    unused = not _claims.keys() & blocks and all(map(can_bind, range(port, blocks[-1] + BLOCK)))
    return unused and all(map(claim, blocks))


def free_blocks(count: int = 2 * BLOCK) -> Iterator[int]:
    """Claims and yields the first of `count` free ports, in random order."""
    candidates = _candidates(count)
    random.SystemRandom().shuffle(candidates)
    return first_free(candidates, count)


def first_free(candidates: Iterable[int], count: int) -> Iterator[int]:
    for port in candidates:
        if take(port, count):
            yield port
    raise NodeFailed(f"no run of {count} free ports is left on this machine; run fewer nodes on it")


def _candidates(count: int) -> list[int]:
    """Outside the ephemeral range, or an outgoing connection could take a stopped node's port."""
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    blocks = range(_LOWEST, 65536 - count - BLOCK, BLOCK)
    return [port for port in blocks if port + count <= low or port > high] or list(blocks)
