# N30: A restore that the database refuses has already claimed the bucket

Status: fixed. Found by a reviewing model.

**How it showed.** A snapshot with the name "Łódź" was restored into a LATIN1 database. The refusal advised a UTF8 database, and the restore into that one was refused too, because another ledger had used the bucket.

**Cause.** The rows were first shown to the database after the bucket had been claimed and filled.

**Fix.** A restore first loads the rows in a transaction that it rolls back, and only then touches the bucket.

**Cost.** The rows are loaded twice. That was not timed.

**Test.** `test_a_database_that_refuses_the_rows_leaves_the_bucket_to_the_next` in `tests/backup/test_claims.py`.
