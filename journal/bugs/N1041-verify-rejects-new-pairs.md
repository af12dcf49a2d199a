# N1041: `verify` rejects a right list of new pairs that names an earlier sample as poorly called

Status: fixed. Found by a testing model.

**How it showed.** `kinship GROWN batch.bed --new` was said not to have the right poorly called samples.

**Cause.** The job also records the calls of an earlier sample that passes for a new one's duplicate, and `verify` expected only new ones.

**Fix.** f7a3ec95, which came after the report's commit, allows those. It had no test. 46 further results of that kind, of up to 188 tiles, now passed.

**Test.** `test_new_pairs_pass_verify_with_poorly_called_samples_and_never_for_all_pairs` in `tests/pc_relate/test_job.py`.
