"""Archives the tiles that a node's workers have left on its disk, after they have ended.

It needs only the store and the permits that the workers have saved: no Ray, head or coordinator. So it also
works when Slurm has signalled every process at once, and when the head went down together with this node.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Sequence
from pathlib import Path

from kinmul.config import Config
from kinmul.errors import Corrupt, KinmulError
from kinmul.integrity import claims
from kinmul.protocol.tiles import Copy
from kinmul.store import keys
from kinmul.store.client import Store
from kinmul.store.permits import FOLDER, Permits
from kinmul.store.signed import SignedStore
from kinmul.worker.segments.archiving import AT_ONCE, Copier
from kinmul.worker.segments.tile_files import TileFiles

log = logging.getLogger(__name__)

_RETRY_S = 0.5


async def archive(config: Config, folders: Sequence[Path], *, until: float, stalled_s: float) -> bool:
    """True if the store has them all.

    It gives up at the monotonic time `until`, or once the store has taken no tile for `stalled_s`.
    """
    store = SignedStore(config, Permits(config, [folder.with_name(FOLDER) for folder in folders]))
    held = [TileFiles(folder, config.worker.tile_bytes) for folder in folders]
    copiers = {files: Copier(files, store) for files in held}
    tiles = [(copiers[files], job, digest) for files in held for job, digest in files.unarchived()]
    tiles.sort(
        key=lambda tile: store.permits.lacks(keys.table_tile(*tile[1:]))
    )  # those would hold up the rest
    waiting, archived = iter(tiles), 0

    def patience_s() -> float:
        return min(stalled_s, until - time.monotonic())

    async def stream(timeout: asyncio.Timeout) -> None:
        nonlocal archived
        for copier, job, digest in waiting:
            if await _archive_tile(store, copier, job, digest):
                archived += 1
                if not timeout.expired():
                    timeout.reschedule(asyncio.get_running_loop().time() + patience_s())

    with contextlib.suppress(TimeoutError):
        async with contextlib.aclosing(store.permits), asyncio.timeout(patience_s()) as timeout:
            if tiles and await _is_foreign(store):
                log.error("The bucket is not this cluster's, so the tiles stay on this node's disk.")
                return False
            await asyncio.gather(*(stream(timeout) for _ in range(AT_ONCE)))
    log.info("Of the %d tiles on this node's disk, the store has %d.", len(tiles), archived)
    return archived == len(tiles)


async def _is_foreign(store: Store) -> bool:
    while True:
        with contextlib.suppress(KinmulError):
            return await claims.is_of_another_ledger(store)
        await asyncio.sleep(_RETRY_S)


async def _archive_tile(store: Store, copier: Copier, job: str, digest: str) -> bool:
    """Tries until the store has the tile. False if it is full, the file damaged or the table deleted."""
    while True:
        with contextlib.suppress(KinmulError):
            with contextlib.suppress(Corrupt):  # absent, or left damaged by a write that was never checked
                return bool(await store.get_checked(keys.table_tile(job, digest), digest))
            answer = await copier.answer(Copy(((job, digest, 0),), True))
            if answer.stored or answer.lacking or answer.no_room:
                return bool(answer.stored)
        await asyncio.sleep(_RETRY_S)
