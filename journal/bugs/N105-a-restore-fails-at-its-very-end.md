# N105: A restore fails at its very end if the ledger is away for a moment

Status: fixed. Found by a testing model.

**How it showed.** By reading, and then in a test. The restore said only that the ledger was unavailable, although the rows were loaded, and a second run would refuse a cluster that is not fresh.

**Cause.** N61 made the closing mark outlast an outage, but not the wait for a standby just before it.

**Fix.** Both are tried for a minute. After that, the error says that the snapshot was loaded, and what to look at.

**Cost.** None.

**Test.** `test_a_restore_whose_ledger_goes_away_once_it_is_loaded` in `tests/backup/test_marks.py`.
It failed without the fix, and has passed twice.
