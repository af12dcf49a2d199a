# N96: A right ledger disk is overwritten once an old ledger has answered a change

Status: fixed. Found by a testing model.

**How it showed.** All three ledger disks were old, the store started over 20 s late, and one change was answered. A right disk that was then put back by itself was copied over. If all were put back together, they were refused with the same advice as the old ones.

**Cause.** N64 compared with the number that the primary had issued, and since N63 an old primary can issue one without the store. An error in that comparison also allowed the copy.

**Fix.** A standby compares with the last number that the primary issued in agreement with the store. If the primary does not say, nothing is copied. If the standby's own PostgreSQL does not answer, it may be slow to start or damaged for good,
so the node goes by the file `stored-mark` in its folder, in which it notes its numbers every 2 s. A second testing model showed that this missed changes which the right disk had confirmed while the store was away. So a number that the standby has and a coordinator misses on the primary counts too.
The refusal and the documents say to stop all nodes before a disk is changed, and on which disk to accept a loss when both have confirmed changes.

**Cost.** Each ledger node makes one more query every 2 s, and one small synced write if there was a mark.

**Test.** `test_a_disk_that_knows_a_mark_which_the_primary_never_issued_is_not_overwritten` in `tests/ops/postgres_ha/test_old_disks.py` now also has a change without the store, a silent primary, a silent standby and a number that only a coordinator has witnessed.
It failed without the fix, and has passed three times as it grew; the part about the coordinator was not run without its fix. The testing model's case, played once, kept the disk.
