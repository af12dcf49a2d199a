# N55: A refused restore has already upgraded the ledger

Status: fixed. Found by a testing model.

**How it showed.** `kinmul restore` was pointed at a running cluster of fe26d86 by mistake, and refused. That version could then make no backup, and its coordinator did not start again.

**Cause.** The restore migrated the ledger before it looked whether that was fresh.

**Fix.** It looks first.

**Cost.** None.

**Test.** `test_a_refused_restore_does_not_upgrade_the_ledger` in `tests/backup/test_backup.py`.
