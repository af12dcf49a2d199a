# R3: A claim does not check its owner

Status: open. Found by the review.

**What is known.** `_CLAIMED` and `_HELD` do not check the owner (`ledger/ownership.py`), so an asynchronous PostgreSQL that loses a claim could give two coordinators one epoch.

**Fix.** None has been tried yet. It has not been shown on a running cluster, and so has no test.
