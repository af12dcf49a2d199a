# N3121: All calls wait while erasure rewrites the ledger's tables

Status: fixed. Found by a reviewing model.

**How it showed.** About twice a day, every call waited for as long as `VACUUM FULL` took: 2 s with 50,000 jobs, and longer in proportion.

**Cause.** The fixes of [N912](N912-deleted-ids-stay-in-the-ledgers-log.md) and [N2954](N2954-a-deleted-jobs-weights-stay-on-the-disk.md) rewrote `cohorts`, `id_blocks` and `jobs` under an exclusive lock.

**Fix.** The rows are copied while the table is in use, and it is locked only to exchange its files. [The design](../erasing-without-a-long-lock.md) has the figures and the costs.

**Test.** `test_calls_go_on_however_long_the_copy_takes` in `tests/ledger/test_repacking.py`. The other tests there show that the copy loses nothing.
