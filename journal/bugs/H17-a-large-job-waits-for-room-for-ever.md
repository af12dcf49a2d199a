# H17: A large job waits for room for ever

Status: fixed. Found by the review.

**How it showed.** A large job waited for room in a store whose tables expire. Another researcher's later jobs took each piece of room as it came free, and it had not started after four lifetimes of a table.

**Cause.** A claim started whatever fitted, and held nothing back (`_CLAIM` in `ledger/ownership.py`).

**Fix.** The tables of jobs that were accepted after the oldest waiting job may together take only what that job leaves of the store, beside the cohorts (`KEPT` in `ledger/room.py`). So it starts when the earlier tables have gone, at the latest, and small jobs go on meanwhile. A job that would not fit even without any table holds nobody back.

**Cost.** A job can now wait although its own table would fit, and says why. Where tables never expire, that lasts until somebody deletes tables or cancels the large job.

**Test.** Two tests in `ledger/test_room.py`.
