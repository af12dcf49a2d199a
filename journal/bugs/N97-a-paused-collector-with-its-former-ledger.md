# N97: A paused collector deletes restored cohorts if its former ledger still runs

Status: open. Found by a tester.

**How it showed.** As in N59, but the new ledger had another address and the former one ran on. 32 of 40 restored cohorts were deleted.

**Cause.** The second fix of N59 asks only the ledger when its permit has lapsed.

**Fix.** It should ask the bucket again too. It was found too late to be tested with the whole suite.

**Test.** `tests/cases/paused_collector_with_its_former_ledger.py`, which is expected to fail.

**For users.** A coordinator of the former cluster can delete from a restored store that has the same address and key. End all former nodes before a restore, and give the new cluster new secrets.
