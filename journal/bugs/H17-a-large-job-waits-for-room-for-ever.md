# H17: A large job waits for room for ever

Status: open. Found by the review.

**How it showed.** A large job that waits for room in the store is passed by smaller ones without end.

**Cause.** `_CLAIM` in `ledger/ownership.py`.

**Fix.** None has been tried yet. The review suggests this: Hold freed room back for it.

**Test.** `tests/cases/large_job_waits_for_room_for_ever.py`, which is expected to fail.

**For users.** Smaller jobs keep passing a job that waits for room in the store. Hold them back, or delete tables.
