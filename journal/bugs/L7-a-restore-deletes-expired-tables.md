# L7: A restore at once deletes the tables whose expiry has passed

Status: fixed. Found by a reviewing model.

**How it showed.** A snapshot held a table that had been accepted under `policy.keep_tables_s`. The restore copied it and exited with 0, and the collector deleted it within seconds.

**Cause.** The rows were loaded with their old `expires_at`. Unfinished uploads were abandoned at once in the same way.

**Fix.** The restore's transaction gives every table that expires the whole period of its job again, and counts every unfinished upload as alive. Tokens keep their expiry.

**Cost.** A restored table is kept for longer than it would have been in the cluster that was lost.

**Test.** `test_the_time_that_a_snapshot_lay_in_its_folder_expires_nothing` in `tests/ledger/test_own_postgresql.py`.
