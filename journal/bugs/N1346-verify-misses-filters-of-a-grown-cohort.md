# N1346: `verify --batch` refuses a right table if only the batches had `--chr`, or the cohort was filtered between them

Status: fixed. Found by a testing model.

**How it showed.** It said that the table was not made from these files.

**Cause.** N1042's fix knew filters of the first upload, of a batch and of the whole. It gave `--chr`, `--extract` and `--exclude` to all three, and knew no filter midway.

**Fix.** Those options go to the first upload and the whole only if the provenance records them, or there is a second cohort, whose they may be. What was filtered midway is rebuilt and filtered first.

[N1623](N1623-verify-filters-both-cohorts.md) does the same for two cohorts.

**Test.** `test_verify_gives_a_choice_of_markers_to_the_other_cohort_too` and `test_verify_follows_a_filter_of_the_batches_alone_or_between_them` in `tests/pc_relate/test_job.py`.
