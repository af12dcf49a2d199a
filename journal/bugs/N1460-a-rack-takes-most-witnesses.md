# N1460: With the store and one rack away, no job may be accepted

Status: fixed, and for two racks given up again by [the fix of N1662](../one-old-witness.md). Found by the suite.

**How it showed.** `tests/archive/test_racks.py` failed now and then: a submission got "neither the store nor enough workers can witness it" for 75 s.

**Cause.** N1160 spread five witnesses over machines, and knew nothing of racks. One of two racks always had three, and the order in which the workers had joined decided which.

**Fix.** There are up to six. If the pool has several racks, none gets more than half, and half are enough to confirm a change. A machine that names no rack is its own.

**Test.** `test_changes_are_confirmed_without_the_store_and_any_one_of_three_racks` in `tests/integrity/test_quorums.py`.

**Cost.** One more call for each note. A pool with one worker outside its largest rack has only two witnesses, and needs both after the ledger has crashed.
