# N1802: `cohorts append --align` does not say what it lost, nor a filter that it dropped a whole batch

Status: fixed. Found by a testing model.

**How it showed.** An append made 31,686 of 63,756 markers missing for 8,000 people and dropped 22,850 of theirs, and said only "Appended 8,000 samples." The manual's `--mind 0.05 --geno 0.05` then dropped all 8,000, and said only how many samples it had kept.

**Cause.** The command printed the batch's report before the batch was aligned. A filter did not know where batches begin.

**Fix.** The append reports both losses, in Python as a warning. A filter reads the batches' rows from the cohort's steps, names a part that it has dropped wholly, and says how to keep it.

**Test.** `test_an_append_says_what_it_lost_and_a_filter_that_it_dropped_a_whole_batch` in `tests/genotypes/test_absent_sites.py`, and `test_an_aligned_batch_has_missing_calls_at_the_markers_that_it_lacks` in `tests/growing/test_appending.py`.
