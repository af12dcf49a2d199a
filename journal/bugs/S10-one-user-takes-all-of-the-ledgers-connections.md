# S10: One user takes all of the ledger's connections

Status: open. Found by the review.

**How it showed.** One user's 2,000 connections take all of the ledger's: others wait 6 s or get 503. The figure depends on the machine.

**Cause.** `ledger/database.py`.

**Fix.** None has been tried yet. The review suggests this: Turns by user, for every request.

**Test.** `tests/cases/one_user_takes_all_ledger_connections.py`, which is expected to fail.

**For users.** Others wait for seconds, or get 503, while one user holds thousands of connections. Limit connections in a proxy.
