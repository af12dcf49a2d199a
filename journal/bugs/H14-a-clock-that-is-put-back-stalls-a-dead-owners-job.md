# H14: A clock that is put back stalls a dead owner's job

Status: open. Found by the review.

**How it showed.** If the ledger's clock is put back, a dead owner's job stalls for as long.

**Cause.** `ledger/ownership.py`.

**Fix.** None has been tried yet. The review suggests this: A lease too far ahead has lapsed.

**Test.** `tests/cases/lease_outlasts_clock.py`, which is expected to fail.

**For users.** A job whose coordinator died waits for as long as the ledger's clock was put back. Let NTP slew that clock, and never step it.
