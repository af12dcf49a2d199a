# N502: An unfinished batch outlives its cohort as an ordinary upload

Status: fixed. Found by the independent check.

**How it showed.** It was found by reading, before any release.

**Cause.** An upload was known as a batch by its base's facts. Once the collector had forgotten the base, the upload could be completed as a cohort, with the deleted cohort's last rows in it.

**Fix.** Deleting a cohort drops its unfinished batches. One that begins later is not found, and only an append can complete a row that has a base.

**Cost.** An index.

**Test.** `test_a_batch_whose_base_was_collected_is_gone_and_frees_its_key` in `tests/ledger/test_versions.py`.
