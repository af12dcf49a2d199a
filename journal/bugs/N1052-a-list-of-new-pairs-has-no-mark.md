# N1052: A `.kin0` of `--new` has no mark of its own

Status: settled. Found by a reviewing model.

**How it showed.** By reading: without its `.json`, it might pass for a list of all pairs.

**It does not pass.** Without the `.json`, `verify` looks for all pairs, and names the first that is left out. No other part of kinmul reads a `.kin0`.

**Why it gets no mark.** Other programs take no comment line, and a further column would break joining it to the earlier list. The file is as silent about `--min` and `--keep`, and so is plink2's.

**Test.** `test_new_pairs_pass_verify_with_poorly_called_samples_and_never_for_all_pairs` in `tests/pc_relate/test_job.py`.
