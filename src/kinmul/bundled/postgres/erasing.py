"""Has deleted sample IDs leave a ledger node's tables and log within `policy.erase_within_s`."""

import time

from kinmul.bundled.postgres import damage
from kinmul.bundled.postgres.server import Server
from kinmul.config import Config
from kinmul.ledger import connect
from kinmul.ledger.replicas import files, rewriting
from kinmul.supervision.polling import Poll

# Of the period: between two rounds, and for the log to move on in one. A deletion is gone after 3/4.
_REST_SHARE, _LOG_SHARE = 1 / 4, 1 / 4
_LOOKS, _LONGEST_LOOK_S = 16, 300  # in a period
_SHORTEST_SEGMENT_S = 2  # each is sent whole to the standbys
_MOST_SEGMENTS = 32  # each has 16 MB


def kept_segments(config: Config) -> int:
    """Of the log, for a replica that is away. A round must have the time to push them all out."""
    fitting = int(_LOG_SHARE * config.policy.erase_within_s / _SHORTEST_SEGMENT_S) - 1
    return max(1, min(_MOST_SEGMENTS, fitting)) if connect.is_replicated(config) else 0


def keep_erasing(server: Server) -> None:
    Poll(lambda: _erase_if_due(server), min(_LONGEST_LOOK_S, server.config.policy.erase_within_s / _LOOKS))


def _erase_if_due(server: Server) -> None:
    config, node, period_s = server.config, server.node, server.config.policy.erase_within_s
    if not server.ready.exists():
        return
    if not (stamp := server.directory / "erased").exists():
        stamp.touch()
    if time.time() < stamp.stat().st_mtime + _REST_SHARE * period_s:
        return
    if rewriting.is_primary(config, node):
        if damage.examine_running(server):  # a rewrite would take a lost block's rows from every replica
            return
        rewriting.rewrite_sample_ids(config, node)
        files.hold_in_memory(config, node)
        for _ in range(rewriting.segments_ahead(config, node)):
            rewriting.end_segment(config, node)
        kept = kept_segments(config)
        for _ in range(kept + 1):  # slowly, or a standby that is away for a moment would need a whole copy
            rewriting.end_segment(config, node)
            rewriting.remove_old_segments(config, node)
            time.sleep(max(_SHORTEST_SEGMENT_S, _LOG_SHARE * period_s / (kept + 1)))
        stamp.touch()
    else:
        rewriting.remove_old_segments(config, node)
