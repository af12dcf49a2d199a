"""Whether a store node takes one more object. Bytes count from their admission, not from their arrival.

However many write at once, the node passes its limit by less than one object for each intake.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable

from kinmul.config import MIB
from kinmul.errors import Unavailable
from kinmul.store.gateway import Full
from kinmul.store.node.tally import IntakeTally, Tally

REOPENING_BYTES = MIB  # or a full node would open and close with every log that comes and goes
MEASURE_EVERY_S = 0.1
WAIT_S = 10


def measure(tally: Tally, free_bytes: Callable[[], int]) -> None:
    """In this order, a write that is under way may count twice, but none is missed."""
    ended = sum(intake.ended_bytes for intake in tally.intakes)
    free = free_bytes()
    tally.full = free <= (REOPENING_BYTES if tally.full else 0)
    tally.limit_bytes = ended + free


@contextlib.asynccontextmanager
async def taken(tally: Tally, own: IntakeTally, size: int) -> AsyncIterator[None]:
    await _await_room(tally)
    own.admitted_bytes += size
    try:
        yield
    finally:
        own.ended_bytes += size


async def _await_room(tally: Tally) -> None:
    """Writes under way may fail, or count twice, so only a measurement makes the node full."""
    deadline = time.monotonic() + WAIT_S
    while not tally.full and sum(intake.admitted_bytes for intake in tally.intakes) >= tally.limit_bytes:
        if time.monotonic() > deadline:
            raise Unavailable(f"for {WAIT_S} s, the last of the room was promised to writes under way")
        await asyncio.sleep(MEASURE_EVERY_S)
    if tally.full:
        raise Full
