"""How a tile's maker names the tile that it has stored, without a report of its own being waited for.

A job's owner gives each worker a key that no other worker has. The maker signs what it stored with that key,
and the voucher travels with the tile to its checker, and with the checker's report to the owner. So the owner
commits only what both have named. No fault of the checker's can make a voucher for another tile or digest.
"""

import msgspec
from blake3 import blake3


def key_for(secret: bytes, worker: str) -> bytes:
    """`secret` has 32 bytes, and is drawn afresh for each epoch of each job."""
    return blake3(worker.encode(), key=secret).digest(16)


def voucher(key: bytes, tile: int, digest: str, size: int, entries_hash: str, index: bytes = b"") -> str:
    return blake3(msgspec.msgpack.encode((key, tile, digest, size, entries_hash, index))).hexdigest(16)
