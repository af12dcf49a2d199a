# N109: After `accept-loss`, new jobs reuse the tables that were given up

Status: fixed. Found by a testing model.

**How it showed.** The store went back, the loss was accepted, and a researcher uploaded the cohort again and repeated the job. It was done at once, with the lost table, and reading it failed until every tile had been reported and computed again.

**Cause.** Any done table without a known error was reused. The same held after a restore that lacked tiles, and for a table that an old ledger did not know to be deleted.

**Fix.** The ledger records when a loss was accepted, or a restore lacked tiles, and no table from before is reused. It does not try to tell which of them are whole.

**Cost.** Migration 131 adds a table, which backups carry. After such a loss, the first repeat of each earlier job is computed anew.

**Test.** `test_no_table_from_before_an_accepted_loss_is_reused` in `tests/backup/test_marks.py`.
It failed without the fix, and has passed twice. The testing model's case was played again once, at 4e0c094: the repeated job reused nothing, and its exact table was read at the first try.
