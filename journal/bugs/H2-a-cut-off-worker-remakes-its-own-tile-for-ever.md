# H2: A cut-off worker remakes its own tile for ever

Status: open. Found by the review.

**How it showed.** A cut-off worker is chosen to remake its own tile for ever.

**Cause.** `judging.py`, `products.py`.

**Fix.** None has been tried yet. The review suggests this: Count the failure against the silent source too.

**Test.** `tests/cases/cut_off_worker_is_chosen_for_ever.py`, which is expected to fail.

**For users.** Jobs of the default code never end, and give no reason, while a worker cannot reach the others. Stop that worker.
