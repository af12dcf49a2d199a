# N41: Rows that vanish from `names.sqlite` while its count stays are not missed

Status: fixed. Found while L4 was fixed.

**How it showed.** A cohort's rows were deleted from a stopped node's `names.sqlite`. The next erasure removed its objects from the volumes. A
disk that loses the write of one page could do the same, and so could rot in the part of the log that holds the last half second before a stop.
Neither of those was shown.

**Cause.** A crash between the deletion of a name and that of its bytes leaves the same state, and those bytes must be erased. Nothing on the node's disk
can tell the two apart.

**Fix.** The ledger can. If an erasure finds nameless bytes, the node asks it for the cohorts and archived tiles that are still wanted, reads those
cohorts' indexes, and looks for every key among the names (`ops/seaweed/wanted.py`). If one is lacking twice, or the ledger does not answer, no
nameless bytes are erased, and `kinmul doctor` says why. As with [N40](N40-the-names-go-back.md), the bytes are kept but their names do not come back by
themselves. The other way, a second SQLite index, was not taken: it would notice a stale page, but not rows that have left both indexes.

**Cost.** Only an erasure that finds nameless bytes asks the ledger, and then reads one small object for each cohort. What a crash left of a deletion stays
on the disk for as long as the ledger refers to any object that is lost. The rest of the erasure goes on.

**Test.** `tests/store/test_vanished_names.py`, for an index, a chunk, a tile and a ledger that is away. It failed without the fix.
It passed 5 runs of 5 on a busy machine, none of them on two pinned cores.
