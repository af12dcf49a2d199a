"""The limits on quota and room that uploads and jobs share. A user's requests are counted one at a time."""

from kinmul.config import Config
from kinmul.errors import Refused

ONE_AT_A_TIME = "SELECT FROM users WHERE name = %(user)s FOR NO KEY UPDATE;"
WITHIN_QUOTA = "(%(quota)s = 0 OR %(size)s = 0 OR stored_bytes(%(user)s) + %(size)s <= %(quota)s)"

# Tiles that were lost for good wait for nothing, so they do not count.
BACKLOG_BYTES = """(SELECT coalesce(sum(unarchived_bytes), 0)::bigint FROM jobs
    WHERE tiles_unarchived > 0 AND state IN ('running', 'done') AND error IS NULL)"""


def backlog_limit(config: Config, live_workers: int) -> int:
    """By default the workers' room for tiles may be half full, with two copies of each."""
    return config.policy.archive_backlog_bytes or live_workers * config.worker.tile_bytes // 4


def outgrown(quota: int, room: int, *, has_minimum: bool) -> str:
    store = f"the store's {room:,} bytes" if room else "the store"  # whose size may be measured
    limits = [store] + [f"your quota of {quota:,} bytes"] * (quota > 0)
    lack = f"the answer does not fit in what is left of {' or '.join(limits)}"
    if has_minimum:
        return f"so many values reach the minimum that {lack}; raise the minimum, or delete cohorts or jobs"
    return f"{lack}, since it is larger than was expected; delete cohorts or jobs"


def over_quota(what: str, size: int, stored: int, quota: int) -> Refused:
    return Refused(
        "no-room",
        f"this {what} takes about {size:,} bytes, and you already store {stored:,} of your {quota:,}; "
        "delete cohorts or jobs, or ask the operator for a larger quota",
    )
