"""Taking a copy of a checked segment from a holder in another rack."""

import asyncio

from kinmul.data.chunks import digest as digest_of
from kinmul.errors import Unavailable
from kinmul.protocol.tasks import Hold
from kinmul.worker.peers import Peers
from kinmul.worker.segments.tile_files import COPIED, TileFiles


async def take_copy(files: TileFiles, peers: Peers, segment: Hold) -> None:
    """Returns once it is synced."""
    data = await peers.segment(segment.holder, segment.job, segment.digest, segment.size)
    if await asyncio.to_thread(digest_of, data) != segment.digest:
        raise Unavailable(f"the segment from {segment.holder.name} fails its hash")
    await files.put(segment.job, segment.digest, data, COPIED)
