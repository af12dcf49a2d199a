# N1042: `verify --batch` refuses a right result if an upload or a batch was filtered by itself

Status: fixed. Found by a reviewing model.

**How it showed.** After `append --align --maf`, and also after `upload --maf` with a plain append, it said that the result was not made from those files.

**Cause.** It applied every filter to all samples together.

**Fix.** The provenance's steps say which parts had `--keep`, `--remove`, `--mind`, `--geno`, `--hwe` or `--maf`. The thresholds and lists are still the user's, one for each option.

**Test.** `test_verify_filters_each_part_of_a_grown_cohort_as_it_was_filtered` in `tests/pc_relate/test_job.py`.
