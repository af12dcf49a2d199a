# S10: One user takes all of the ledger's connections

Status: fixed. Found by a reviewing model.

**How it showed.** One user shared and unshared a cohort over 2,000 connections. Other users waited 6 s or got 503.

**Cause.** Calls waited for a coordinator's eight connections in the order in which they came, and the wait counted against their deadline.

**Fix.** A free connection goes to the waiting user who holds the fewest, and no user holds more than six (`ledger/fairness.py`). The check of a token waits as the user who last held it,
and all unknown tokens wait as one user. A user's call that has had no connection after 4 s gets a 503 with the numbers, and no longer makes the pool drop its idle connections.

**Cost.** A lone user gets six connections where there were eight. A user's first request to a coordinator can still wait behind a flood of unknown tokens. Changes of shares still take one lock in turn, behind at most six of each other user's at each coordinator.

**Test.** `tests/api/test_turns.py`, and `tests/ledger/test_fairness.py` for the queue itself.

The first passed twice, and was not run without the fix.
