# N1081: If the ledger has outgrown its memory, a block that goes blank is noticed only after some minutes

Status: fixed, apart from the seconds of a start and an installation without a C compiler. Found by a testing model.

**How it showed.** With PostgreSQL alone: a block that it did not have in memory was zeroed, and its rows were gone without an error.

**Cause.** PostgreSQL takes a block of exactly 8,192 zeros for an unused one, and does not test its checksum. Any other damage is an error, and so is a blank block of an index.

**When it bit.** The primary's disk must blank a table's block without reporting an error, and PostgreSQL must read it before the next search does. Searches are a minute apart, or a hundred times as long as one takes: about 200 s for each million rows. It must also be a block that PostgreSQL does not hold in memory.

- Until that search, the primary answers as if those rows had never been.
- If it only reads the block, the search takes that one disk out of use. The replicated ledger then loses nothing, and the only ledger stops and asks for a restore.
- If it puts a new row there, the standbys repeat that, and lose the old rows too. The search marks all three disks, and only a backup helps.

**What was tried.** [N1080](N1080-blank-blocks-that-were-not-searched.md) closed the other gaps, so the loss does not stay unseen. A search cannot close this one, however often it runs: the test must come between the disk and the first use of the block. [The design](../zeros-on-a-ledgers-disk.md#while-the-primary-runs) lists the ways in SQL, and why each fails.

**First step.** PostgreSQL had 128 MB, and kept only tables of under 32 MB. It now gets four times the database's size at each start, and reads the tables that fit into half of that before each search. That left ledgers of over 512 MB.

**Fix.** A preloaded library, `bundled/postgres/c/blanks.c`, remembers which blocks this run of PostgreSQL has read or written with content. If one of those is read as zeros, the read fails and the server stops. It starts again only after the usual search,
which alone decides whether the disk is set aside. So no answer lacks the rows, and no new row takes their place on the standbys. The tables that do not fit into memory are read once after each start. [The design](../zeros-on-a-ledgers-disk.md#a-library-between-the-disk-and-postgresql) has the rest.

**What remains.** A block is not guarded between the search before a start and its first reading, which takes seconds. A file that is cut short under the running server is still left to the search. So is everything without a C compiler, and an operator's own PostgreSQL has neither.
`kinmul doctor` therefore still notes a file system without checksums.

**Test.** In `tests/ops/test_lost_blocks.py`, `test_postgresql_stops_at_a_blank_block_of_a_table_that_does_not_fit` replaces the expected failure, and the next three show the only ledger and the blocks that are rightly blank. `tests/ops/postgres_ha/test_blank_blocks.py` shows that three ledgers lose no row.
