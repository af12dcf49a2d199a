# N1081: A block of a large table that goes blank under the running ledger is noticed only after some minutes

Status: a stated limit. Found by a testing model.

**How it showed.** With PostgreSQL alone: a block that it did not have in memory was zeroed, and its rows were gone without an error.

**Cause.** PostgreSQL takes a block of exactly 8,192 zeros for an unused one, and does not test its checksum. Any other damage is an error, and so is a blank block of an index.

**When it bites.** The primary's disk must blank a table's block without reporting an error, and PostgreSQL must read it before the next search does. Searches are a minute apart, or a hundred times as long as one takes: about 200 s for each million rows. Tables under 32 MB are read into PostgreSQL's 128 MB before each search, which protects their blocks until other reads push them out.

- Until that search, the primary answers as if those rows had never been.
- If it only reads the block, the search takes that one disk out of use. The replicated ledger then loses nothing, and the only ledger stops and asks for a restore.
- If it puts a new row there, the standbys repeat that, and lose the old rows too. The search marks all three disks, and only a backup helps.

**What was tried.** [N1080](N1080-blank-blocks-that-were-not-searched.md) closed the other gaps, so the loss does not stay unseen. A search cannot close this one, however often it runs: the test must come between the disk and the first use of the block. [The design](../zeros-on-a-ledgers-disk.md#while-the-primary-runs) lists the ways in SQL, and why each fails.

**Why it is a limit.** The test must lie between the disk and the first use of the block, and PostgreSQL is run unchanged. So nothing above the disk can make it. These were considered, and none was built:

- A table access method in C that wraps PostgreSQL's own, and raises an error where an index leads into a blank block. It needs a build for the bundled PostgreSQL and for each distribution's, and scans without an index would pass it.
- `shared_buffers` of four times the largest table. That only moves the limit, and the audit log grows without one.

A layer with checksums below PostgreSQL, such as ZFS, Btrfs or dm-integrity, turns such a block into an error. docs/promises.md states the limit, and `kinmul doctor` names each ledger node whose file system has no checksums. It prints that as a note and still exits with 0: nearly every machine has ext4 or XFS, scripts rely on that exit code, and dm-integrity cannot be seen in the mount table.

**Test.** In `tests/ops/test_lost_blocks.py`, one test shows that the next search finds the block, and one that the file system is named.
