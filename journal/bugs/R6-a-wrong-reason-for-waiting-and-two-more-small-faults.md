# R6: A wrong reason for waiting, and two more small faults

Status: open. Found by the review.

**What is known.** With under two live workers, a job says that it waits for a coordinator (`coordinator/reports.py`). `doctor` does not count `worker.tile_bytes` (`ops/doctor.py`). Erasing a user with 150,000 shares always passes the ledger's deadline.

**Fix.** None has been tried yet. It has not been shown on a running cluster, and so has no test.
