"""Blocks of free ports on this machine, safe against other processes that choose at the same time."""

import random
import socket
from collections.abc import Iterable, Iterator
from pathlib import Path

from kinmul.launch.children import NodeFailed

BLOCK = 10  # no role needs more
_LOWEST = 10_000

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


def is_free(port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("", port))
        except OSError:
            return False
    return True


def take(port: int) -> bool:
    """Claims the block at `port` if nobody uses or has claimed it."""
    return port not in _claims and all(map(is_free, range(port, port + BLOCK))) and claim(port)


def free_blocks() -> Iterator[int]:
    """Claims and yields the first ports of free blocks, in random order."""
    candidates = _candidates()
    random.SystemRandom().shuffle(candidates)
    return first_free(candidates)


def first_free(candidates: Iterable[int]) -> Iterator[int]:
    for port in candidates:
        if take(port):
            yield port
    raise NodeFailed(f"no block of {BLOCK} free ports is left on this machine; run fewer nodes on it")


def _candidates() -> list[int]:
    """Outside the ephemeral range, or an outgoing connection could take a stopped node's port."""
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    blocks = range(_LOWEST, 65536 - BLOCK, BLOCK)
    return [port for port in blocks if port + BLOCK <= low or port > high] or list(blocks)
