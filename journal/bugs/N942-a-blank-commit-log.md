# N942: A blank block in a ledger disk's commit log loses confirmed changes without an error

Status: fixed. Found by a testing model.

**How it showed.** `pg_xact/0000` was zeroed on a stopped standby, which later led. Two done jobs were `not-found` while `doctor` exited with 0, and one stayed lost on the two undamaged disks. In another run `marks` had no row, and `doctor` ended in a traceback.

**Cause.** That file has no checksums, and zeros there mean that a transaction never committed. The primary then cleared those rows away, on every replica. `pg_multixact` has the same fault.

**Fix.** Each node keeps a copy of the settled part of both, and compares them before it starts, before it is promoted, after each checkpoint and about every minute. What has no copy yet is compared with the write-ahead log. A damaged replica copies the primary, and a single ledger asks for a restore. A replica without its marks counts as one that does not answer. See [the design](../zeros-on-a-ledgers-disk.md).

**Cost.** Two bits for each transaction, compressed.

**Test.** `tests/ops/test_lost_blocks.py`, from `test_a_blank_block_of_the_commit_log_is_missed` on.
