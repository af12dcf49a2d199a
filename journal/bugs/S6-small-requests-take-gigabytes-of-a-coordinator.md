# S6: Small requests take gigabytes of a coordinator

Status: open. Found by the review.

**How it showed.** 96 requests of 2 kB take 3 GB of a coordinator, and one request for one pair 1.7 GB.

**Cause.** `coordinator/http/deriving.py`, `sparse.py`.

**Fix.** None has been tried yet. The review suggests this: Expand only in the user's turn; keep only the best pairs.

**Test.** `tests/cases/small_requests_fill_the_coordinator.py`, which is expected to fail.

**For users.** A user can make a coordinator run out of memory. Run two coordinators, and revoke that user.
