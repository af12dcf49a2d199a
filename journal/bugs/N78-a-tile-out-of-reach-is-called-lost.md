# N78: A table is called lost after a passing fault of an operator's S3

Status: fixed. Found by a testing model.

**How it showed.** An S3 answered 500 for one table's objects for 95 s. Its cohort had been deleted. A reader was told that a tile was lost, and the job's `error` still said so when the table read rightly again.

**Cause.** The fix of [H12](H12-an-object-that-can-never-be-read-is-never-given-up.md) treated an object that it gave up like one that is missing.

**Fix.** Such a tile is computed again if its cohorts are there. Otherwise its reader gets `Unavailable`, and nothing is recorded.

**Cost.** None. If the cohorts are there but out of reach too, the repair fails, and the job's `error` keeps that reason although the table can be read when the store is whole.

**Test.** The last test in `ledger/test_repair.py`.
