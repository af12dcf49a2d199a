# N381: A gateway answers from an old ledger

Status: open. Found by the independent check, with seed 8104.

**How it showed.** While the only ledger was on an old disk, a signed URL of a later table got 404, "the table was deleted" (P7). Nothing was lost, and the table was back with the right disk.

**Cause,** by reading. A gateway reads the ledger without the guard that the coordinators' calls have.

**Test.** The trial `only_disk_is_old` of `tests/blackbox`, which fails.
