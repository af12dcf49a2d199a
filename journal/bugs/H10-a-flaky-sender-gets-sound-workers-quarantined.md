# H10: A flaky sender gets sound workers quarantined

Status: open. Found by the review.

**How it showed.** A machine that now and then damages what it sends gets sound workers quarantined, and stays.

**Cause.** `worker/tile_tasks.py`, `judging.py`.

**Fix.** None has been tried yet. The review suggests this: Report it as `spoiled`, and still catch `mishear`.

**Test.** `tests/cases/flaky_sender_gets_others_quarantined.py`, which is expected to fail.

**For users.** Sound workers are quarantined while the faulty one stays. Stop the machine whose replies the logs blame, and release the others.
