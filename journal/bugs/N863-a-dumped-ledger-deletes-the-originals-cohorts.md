# N863: A ledger copied with `pg_dump` deletes the original's cohorts

Status: fixed. Found by a testing model.

**How it showed.** A trial cluster ran on a dump of the ledger and on the same bucket. A cohort that was deleted there left the real bucket within seconds.

**Cause.** A bucket's claim names the ledger by the time of its making, which a dump copies.

**Fix.** The ledger records its home, and [a copy refuses to serve](../accepting-a-loss.md#a-copy-of-the-ledger) until `accept-loss` says that it has moved. A dump that was made before this version first started has no home. It is known by the cluster that its marks name, and so still passes under a copy of the original configuration.

**Test.** `test_a_copy_of_the_ledger_deletes_nothing_until_it_is_said_to_have_moved` in `tests/backup/test_accepting.py`.

**Cost.** Migration 550. Moving the ledger with `pg_dump` takes one more command.

[N1161](N1161-a-cloned-ledger-deletes-the-originals-cohorts.md) covers clones and those earlier dumps.
