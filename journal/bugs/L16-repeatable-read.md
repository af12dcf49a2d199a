# L16: A PostgreSQL that defaults to REPEATABLE READ loses a done job's table

Status: fixed. Found by a reviewing model.

**How it showed.** On an operator's PostgreSQL with that default, the collector deleted a table that a done job had just reused, and uploads at once passed their quota.

**Cause.** A call takes a lock and then judges in its next statement, which needs a fresh snapshot. Nothing set the isolation level, and at REPEATABLE READ the whole call has the snapshot from before the lock.

**Fix.** Every connection sets READ COMMITTED, the short ones too. A dump still asks for REPEATABLE READ in its own transaction.

**Cost.** None.

**Test.** `test_a_call_sees_what_was_committed_while_it_waited_for_its_lock` in `tests/ledger/test_own_postgresql.py`, for REPEATABLE READ and SERIALIZABLE.

The first case was run again after the fix. Both the reused table and the quota were right under REPEATABLE READ.
