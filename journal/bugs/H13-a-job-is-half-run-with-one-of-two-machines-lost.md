# H13: A job is half-run with one of two machines lost

Status: open. Found by the review.

**How it showed.** With one of two machines lost, a job is half-run for ever, and says that it tolerates that.

**Cause.** `ledger/ownership.py`.

**Fix.** None has been tried yet. The review suggests this: Queue it, and count machines. Must agree with W6.

**Test.** `tests/cases/two_machines_one_lost.py`, which is expected to fail.

**For users.** The job says that it runs, and never ends. Bring the second machine back, or forget it with `kinmul workers forget`.
