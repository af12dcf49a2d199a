# N266: `restore --despite-damage` does not record the cohorts that it knows to be damaged

Status: fixed. Found by a testing model.

**How it showed.** A chunk of a cohort and a table had rotted in the backup. After the restore, `doctor` did not name the cohort. The table stayed unreadable, since its repair chose that cohort over a sound one with the same genotypes.

**Cause.** Only the scrub recorded a cohort's damage, up to a day later.

**Fix.** The restore records it for every cohort of which the new store lacks an object.

**Cost.** None.

**Test.** `test_a_cohort_that_rotted_in_the_backup_is_called_damaged` in `tests/backup/test_claims.py`. It failed without the fix, and has passed once with it. In the testing model's case, played once, `doctor` now names the cohort and the table is repaired.
