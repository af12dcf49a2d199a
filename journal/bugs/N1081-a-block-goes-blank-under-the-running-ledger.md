# N1081: If the ledger has outgrown its memory, a block that goes blank is noticed only after some minutes

Status: open. Found by a testing model.

**How it showed.** With PostgreSQL alone: a block that it did not have in memory was zeroed, and its rows were gone without an error.

**Cause.** PostgreSQL takes a block of exactly 8,192 zeros for an unused one, and does not test its checksum. Any other damage is an error, and so is a blank block of an index.

**When it bites.** The primary's disk must blank a table's block without reporting an error, and PostgreSQL must read it before the next search does. Searches are a minute apart, or a hundred times as long as one takes: about 200 s for each million rows. It must also be a block that PostgreSQL does not hold in memory.

- Until that search, the primary answers as if those rows had never been.
- If it only reads the block, the search takes that one disk out of use. The replicated ledger then loses nothing, and the only ledger stops and asks for a restore.
- If it puts a new row there, the standbys repeat that, and lose the old rows too. The search marks all three disks, and only a backup helps.

**What was tried.** [N1080](N1080-blank-blocks-that-were-not-searched.md) closed the other gaps, so the loss does not stay unseen. A search cannot close this one, however often it runs: the test must come between the disk and the first use of the block. [The design](../zeros-on-a-ledgers-disk.md#while-the-primary-runs) lists the ways in SQL, and why each fails.

**What 0.3.1 does.** PostgreSQL had 128 MB, and kept only tables of under 32 MB, which is about 8,000 jobs. It now gets four times the database's size at each start, at least 1 GiB and at most a quarter of the machine's memory.
Before each search it reads all tables that fit into half of that, by a scan of positions, which unlike an ordinary scan leaves a large table in memory. So the bug needs a ledger of over 512 MB of tables that has
also doubled since its start, or is larger than an eighth of the machine's memory. The cost is that memory, of which only what the data fills is touched.

**Why it stays open.** Beyond that size, the test must lie between the disk and the first use of the block, and PostgreSQL is run unchanged. These were considered, and not built:

- A table access method in C that wraps PostgreSQL's own, and raises an error where an index leads into a blank block. It needs a build for the bundled PostgreSQL and for each distribution's, and scans without an index would pass it.
- A preloaded library that writes a pattern for each rightly blank block, and fails a read of real zeros. It would change the files' format for every tool and backup.
- Comparing a key's index entry with its block before answering `not-found`. It would mend one answer of many, and would not stop a new row from filling the block.

A layer with checksums below PostgreSQL, such as ZFS, Btrfs or dm-integrity, turns such a block into an error. docs/promises.md states the limit, and `kinmul doctor` names each ledger node whose file system has no checksums. It prints that as a note and still exits with 0: nearly every machine has ext4 or XFS, scripts rely on that exit code, and dm-integrity cannot be seen in the mount table.

**Test.** In `tests/ops/test_lost_blocks.py`, `test_a_table_keeps_its_rows_if_it_fits_into_postgresqls_memory` is the expected failure where the table does not fit. The next tests show that the search finds the block, and that the file system is named.
