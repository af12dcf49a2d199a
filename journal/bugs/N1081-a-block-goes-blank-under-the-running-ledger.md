# N1081: A block of a large table that goes blank under the running ledger is noticed only after some minutes

Status: open. Found by a testing model.

**How it showed.** With PostgreSQL alone: a block that it did not have in memory was zeroed, and its rows were gone without an error.

**Cause.** PostgreSQL takes such a block for an unused one. Until the next search, the primary answers without those rows, and may put new rows there on every replica. The search then marks all disks, and only a backup helps.

**What was tried.** [N1080](N1080-blank-blocks-that-were-not-searched.md) closed the other gaps, so the loss no longer stays unseen. Tables of up to 32 MB are now held in PostgreSQL's memory, which closes the gap for them while they stay there. [The design](../zeros-on-a-ledgers-disk.md) lists the ways that failed for larger ones.

**What is left to try.** Nothing within PostgreSQL's public interfaces, but memory for the whole ledger. A filesystem with checksums, such as ZFS or Btrfs, turns such a block into an error.

**Test.** `tests/ops/test_lost_blocks.py`, `test_a_large_table_keeps_its_rows_...`, expected to fail.
