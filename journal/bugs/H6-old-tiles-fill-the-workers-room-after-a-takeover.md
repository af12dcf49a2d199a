# H6: Old tiles fill the workers' room after a takeover

Status: fixed. Found by a reviewing model.

**How it showed.** While the ledger was away, the workers filled `worker.tile_bytes` with tiles that could not be committed. The job then got a new epoch, and it and every other user's jobs hung until it was cancelled.

**Cause.** Such tiles are in no ledger, so they were never archived, and nothing released them while their job was active. The same held for the uncommitted tiles of a worker that had restarted, since it no longer knows which task wrote them.

**Fix.** A worker reports the lowest epoch among each job's tiles, which is 0 after a restart. While that is below the owner's, the owner tells it which digests the ledger or its own next commit needs, and the worker drops the other earlier ones (`release_leftovers` in `coordinator/owned.py`).

**Cost.** The protocol has changed, so workers and coordinators must be upgraded together.

**Test.** `archive/test_leftovers.py`, and one test each in `archive/test_copying.py` and `ledger/test_ownership.py`.
