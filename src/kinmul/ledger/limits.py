"""What uploads and jobs share when they are admitted: a user's requests are counted one after another."""

from kinmul.errors import Refused

ONE_AT_A_TIME = "SELECT FROM users WHERE name = %(user)s FOR NO KEY UPDATE;"
WITHIN_QUOTA = "(%(quota)s = 0 OR %(size)s = 0 OR stored_bytes(%(user)s) + %(size)s <= %(quota)s)"


def over_quota(what: str, size: int, stored: int, quota: int) -> Refused:
    return Refused(
        "no-room",
        f"this {what} takes about {size:,} bytes, and you already store {stored:,} of your {quota:,}; "
        "delete cohorts or jobs, or ask the operator for a larger quota",
    )
