# N1080: Blank blocks of indexes and of `totals`, and those that were filled again, go unseen

Status: fixed. Found by a testing model.

**How it showed.** It was read from the code after N940, as a part of [R21](R21-blank-blocks-that-are-not-seen.md), and then shown by the tests below.

**Cause.** The search looked only for blank blocks into which a primary key points. `totals` has none, and holds the quota. A blank block of an index gave errors until a vacuum used it again. A lost block that had got a new row was no longer blank, so an old key gave the new row for ever. The first start after an upgrade had no list of tables.

**Fix.** Any index is a table's witness, and an index's own links are its witness. An entry must lead to a slot that exists, and no row may have two keys. A single ledger lists its tables in private before it serves, and a replica before it is promoted. PostgreSQL's "index corrupted" is an outage to a coordinator, as a failed checksum is. See [the design](../zeros-on-a-ledgers-disk.md).

**Cost.** A start or a failover takes about 2 s more for each million rows, measured on a busy machine.

**Test.** `tests/ops/test_lost_blocks.py`: `test_every_block_...`, `test_a_ledger_of_an_earlier_release_...` and `test_a_lost_block_that_has_been_filled_again_is_missed`.
