# N41: Rows that vanish from `names.sqlite` while its count stays are not missed

Status: open. Found while L4 was fixed.

**How it showed.** A cohort's rows were deleted from a stopped node's `names.sqlite`. The next erasure removed its objects from the volumes. A
disk that loses the write of one page could do the same, and so could rot in the part of the log that holds the last half second before a stop.
Neither of those was shown.

**Cause.** A crash between the deletion of a name and that of its bytes leaves the same state, and those bytes must be erased.

**Fix.** The count of [N40](N40-the-names-go-back.md) was the attempt. It notices only that the whole database went back. To tell single rows from
deletions, the node would need a second record of every deletion, written before it, or the ledger's list of what should exist. Neither was tried.
A second SQLite index on the names would let the existing integrity check notice a stale page, at the cost of a page for each write.

**Test.** `tests/cases/rows_vanish_alone.py`, which is expected to fail.

**For users.** On the single store, an object whose name the disk silently loses cannot be read, and its bytes are erased within a day. Keep backups, or run three store nodes.
