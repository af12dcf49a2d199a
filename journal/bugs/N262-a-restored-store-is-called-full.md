# N262: A new store is called full after a restore, since the former one was

Status: fixed. Found by a reviewing model.

**How it showed.** A snapshot was made while the store refused a table's tiles. The restored ledger refused uploads as `no-room`, though its store was empty.

**Cause.** The refusal is noted in `jobs.no_room`, which a snapshot holds, and only an archived tile of that table ended it.

**Fix.** A restore forgets every such refusal.

**Cost.** None.

**Test.** `test_a_new_store_is_not_called_full_since_the_former_one_was` in `tests/backup/test_claims.py`. It failed without the fix, and has passed once with it.
