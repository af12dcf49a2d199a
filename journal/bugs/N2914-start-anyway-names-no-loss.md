# N2914: After `start-anyway` in a store of four, lost cohorts go unnamed for up to a day

Status: fixed. Found by a testing model.

**How it showed.** One node was away, two others lost their disks, and the operator went on. Objects of confirmed cohorts were gone, and `doctor` exited with 0.

**Cause.** Each placement group goes back by itself, and the last mark lay in one that had not.

**Fix.** A node that has skipped a wait has the ledger reread everything, once it serves.

**Test.** `tests/store/test_starting_anyway.py`.
