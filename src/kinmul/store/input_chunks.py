"""Writing input chunks past a slow node of the store.

Another endpoint is no help there, since a key decides which disks get the object. So a late write is raced
under another key. Nobody records which won: readers look under each in turn (`keys.places_of`).
"""

from kinmul.config import Config
from kinmul.data.chunks import Bytes
from kinmul.net.policy import Attempt, Policy
from kinmul.store import keys
from kinmul.store.client import DEADLINE_S, MIN_HEDGE_DELAY_S, SLOWEST_BYTES_S, WRITES_AT_ONCE, Store

AT_ONCE = WRITES_AT_ONCE  # so that no write looks late for waiting in its queue


class ChunkWriter:
    def __init__(self, config: Config) -> None:
        on_one_disk = not (config.external.store_urls or config.runs_ceph)
        # A `Store` for each place, so that no race waits behind the writes that it is to pass.
        self._stores = [Store(config, for_uploads=True) for _ in range(1 if on_one_disk else keys.PLACES)]
        self._policy = Policy(
            "disk of the store",
            min_delay_s=MIN_HEDGE_DELAY_S,
            burst=AT_ONCE,
            cool_down_s=0,
            in_flight=AT_ONCE,
        )

    async def put(self, cohort_id: str, digest: str, stored: Bytes, checksum: str = "") -> None:
        """Returns once the store has confirmed sound bytes in one place. Raises as `Store.put` does."""
        places = keys.places_of(keys.cohort_chunk(cohort_id, digest))[: len(self._stores)]

        async def write(attempt: Attempt) -> None:
            await self._stores[attempt.slot].put(attempt.endpoint, stored, check=True, checksum=checksum)

        # Each write gives up by itself before this, and names the cause.
        await self._policy.call(places, write, timeout_s=2 * (DEADLINE_S + len(stored) / SLOWEST_BYTES_S))
