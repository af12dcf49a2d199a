"""What a store node says of itself, in an object of its own bucket that is never copied."""

import asyncio

import msgspec

from kinmul.errors import Corrupt, Unavailable
from kinmul.store.gateway import Gateway
from kinmul.store.keys import STATUS

PATIENCE_S = 3


class Status(msgspec.Struct, frozen=True, kw_only=True):
    whole: bool  # False from a start on an empty folder until it has caught up
    full: bool
    unsynced: str | None  # why a power cut could lose what it confirms


async def write(gateway: Gateway, status: Status) -> None:
    await gateway.put(STATUS, msgspec.json.encode(status))


async def read(gateway: Gateway) -> Status | None:
    """None if the node does not answer, or not to this gateway's identity."""
    try:
        async with asyncio.timeout(PATIENCE_S):
            return msgspec.json.decode(await gateway.get(STATUS), type=Status)
    except (TimeoutError, Unavailable, Corrupt, msgspec.DecodeError):
        return None
