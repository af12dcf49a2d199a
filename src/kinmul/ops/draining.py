"""Waiting for the archive, before a backup, an upgrade or a planned shutdown."""

import time
from collections.abc import Callable

from kinmul.config import Config
from kinmul.ledger.records.archive import hurry, unarchived_tiles

POLL_S = 0.1
HURRY_AFTER_S = 1.0  # without progress, since the archive may be giving way to a download


def drain_archive(config: Config, stalled_s: float, progress: Callable[[int, int], None]) -> int:
    """Waits until the tables that are done now are archived, or until none has advanced for `stalled_s`.

    Returns how many of their tiles are left. Jobs that end meanwhile are not waited for, or a busy service
    would never be drained.
    """
    tables = unarchived_tiles(config)
    total = left = sum(tables.values())
    advanced_at = time.monotonic()
    while left and time.monotonic() - advanced_at < stalled_s:
        progress(max(0, total - left), total)
        if time.monotonic() - advanced_at > HURRY_AFTER_S:
            hurry(config, tables)
        time.sleep(POLL_S)
        before = left
        left = sum(count for table, count in unarchived_tiles(config).items() if table in tables)
        if left < before:
            advanced_at = time.monotonic()
    return left
