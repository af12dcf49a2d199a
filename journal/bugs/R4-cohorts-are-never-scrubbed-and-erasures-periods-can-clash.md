# R4: Cohorts are never scrubbed, and erasure's periods can clash

Status: open. Found by the review.

**What is known.** Cohorts are never scrubbed (`ledger/tables.py`). `erase_within_s` has no minimum, and a small one can erase a slow write. A tombstone's scans grow further apart than it (`ledger/garbage.py`).

**Fix.** None has been tried yet. It has not been shown on a running cluster, and so has no test.
