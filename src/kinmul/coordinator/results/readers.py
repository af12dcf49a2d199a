"""Shares the store's streams among those who download tables.

A store that is sent more requests than it can serve only queues them, and an upload's chunk, or a job's
input, then waits behind all of those. So each download is told how many tiles it may ask for at once.
"""

import math
from collections import OrderedDict

from kinmul.config import Config
from kinmul.coordinator.results.backlog import YIELDING_SHARE
from kinmul.protocol import models

STREAMS_PER_STORE_NODE = 12  # enough to keep it busy though each reader picks its nodes at random
FEWEST_STREAMS, EXTERNAL_STREAMS = 32, 512
REMEMBERED = 10_000  # downloads


class Readers:
    def __init__(self, config: Config) -> None:
        """Clients choose their coordinator at random, so each coordinator hands out an equal part."""
        bundled = STREAMS_PER_STORE_NODE * len(config.nodes_of("store"))
        streams = EXTERNAL_STREAMS if config.external.store_urls else max(FEWEST_STREAMS, bundled)
        self._streams = (config.policy.read_streams or streams) / max(1, len(config.nodes_of("coordinator")))
        self._asked_at: OrderedDict[tuple[str, str], float] = OrderedDict()  # oldest first

    def streams_for(self, user: str, download: str, now: float, *, yielding: bool = False) -> int:
        """A download that has not asked again in good time is taken to have ended."""
        self._asked_at[user, download] = now
        self._asked_at.move_to_end((user, download))
        since = now - 3 * models.RENEW_STREAMS_S
        while next(iter(self._asked_at.values())) < since or len(self._asked_at) > REMEMBERED:
            self._asked_at.popitem(last=False)
        return max(1, math.floor(self._streams * (YIELDING_SHARE if yielding else 1) / len(self._asked_at)))
