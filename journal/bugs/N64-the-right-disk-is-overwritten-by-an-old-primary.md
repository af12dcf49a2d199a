# N64: A ledger's right disk is overwritten by a primary that went back

Status: fixed. Found by a testing model.

**How it showed.** It was read in the code. If all nodes of a replicated ledger go back, with their markers and etcd, they elect a primary, and the service asks for the right disk. Each that is put back by itself differs from that primary, and is copied over.

**Cause.** A standby that cannot follow took the primary's data without asking which of the two holds more.

**Fix.** A standby that has recorded a mark which the primary never issued is not overwritten, and its log says why. `kinmul accept-loss` ended that, until N192.

**Cost.** Two queries before a copy.

**Test.** `test_a_disk_that_knows_a_mark_which_the_primary_never_issued_is_not_overwritten` in `tests/ops/postgres_ha/test_old_disks.py`. The whole case was played once outside the suite, with the fix: the right disk was kept, and copied over only after the primary's number was raised.
