# N381: A gateway answers from an old ledger

Status: fixed. Found by the independent check, with seed 8104.

**How it showed.** While the only ledger was on an old disk, a signed URL of a later table got 404, "the table was deleted" (P7). Nothing was lost, and the table was back with the right disk.

**Cause,** by reading. A gateway reads the ledger without the guard that the coordinators' calls have.

**Fix.** A gateway calls a table deleted only if a coordinator has compared this run of the ledger with the store. Otherwise it answers 503.

**Test.** The last in `tests/ledger/test_segments.py`, and the trial `only_disk_is_old` of `tests/blackbox`.
