# N191: A backup fails at once during a failover, and gives untrue advice about a silent object

Status: fixed. Found by a testing model.

**How it showed.** By the code, and then in the tests below. A backup whose first call to the ledger failed exited with 1, although its later steps wait a minute. So did `--keep`, after the snapshot had been written.
And it said of a tile on which Ceph is silent that reading it computes it again, where such a read ends as unavailable.

**Cause.** Two calls had been left out of the retries of N100. [N181](N181-a-rotten-tile-stops-backups.md) gave a silent object the message of a missing one.

**Fix.** Both calls are tried again for a minute, and the first may be repeated after it has taken effect. Silent objects get a message of their own, which says to bring back the store's nodes, and else to give the objects up.

**Cost.** A backup whose ledger is down fails after a minute, and not at once. The JSON of `backup` and `restore` gains the list `unanswered`.

**Test.** `test_a_backup_that_begins_or_prunes_during_a_failover_waits_for_the_ledger` and `test_a_backup_promises_no_new_tile_for_one_on_which_the_store_is_silent` in `tests/backup/test_marks.py`. Both failed without the fix.
