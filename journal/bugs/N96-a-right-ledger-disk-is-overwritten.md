# N96: A right ledger disk is overwritten once an old ledger has answered a change

Status: open. Found by a tester.

**How it showed.** All three ledger disks were old, the store started over 20 s late, and one change was answered. A right disk that was then put back by itself was copied over. If all are put back together, they are refused with the same advice as the old ones.

**Cause.** N64 compares with the number that the primary has issued, and since N63 an old primary can issue one without the store. An error in that comparison also allows the copy.

**Fix.** It should compare with the last number that was issued in agreement with the store. It was found too late to be tested with the whole suite.

**Test.** `tests/cases/right_ledger_disk_is_overwritten.py`, which is expected to fail.

**For users.** Putting the right ledger disks back one at a time can destroy them. Copy them first, stop all ledger and etcd nodes, and swap all together. If they are still refused, run `accept-loss` on the right ones.
