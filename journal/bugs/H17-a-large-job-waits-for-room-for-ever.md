# H17: A large job waits for room for ever

Status: fixed. Found by a reviewing model.

**How it showed.** A large job waited for room in a store whose tables expire. Another researcher's later jobs took each piece of room as it came free, and it had not started after four lifetimes of a table.

**Cause.** A claim started whatever fitted, and held nothing back (`_CLAIM` in `ledger/ownership.py`).

**Fix.** The tables of jobs that were accepted after the oldest waiting job may together take only what that job leaves of the store, beside the cohorts and the tables that never expire (`KEPT` in `ledger/room.py`). So it starts when the earlier tables have expired, at the latest, and small jobs go on meanwhile. A job for which expiry would not make room holds nobody back ([N76](N76-one-queued-job-stops-all-others.md)).

**Cost.** A job can now wait although its own table would fit, and says why. Since [N95](N95-a-waiting-job-holds-back-the-others.md), that lasts for about an hour at most. Room that is freed by hand is still not held back.

**Test.** Two tests in `ledger/test_room.py`.
