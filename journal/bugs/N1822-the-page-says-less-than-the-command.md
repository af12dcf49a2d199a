# N1822: The web page lacks warnings that the command gives, and some of its labels mislead

Status: fixed. Found by a testing model.

**How it showed.** The page did not warn of `pca --approx`, or of columns that were paired by position. It did not name a matrix's method, or say which samples `--new` meant. It called `--above 15000` "cutoff 15001", titled a job with its model as a second cohort, and listed loadings as genotypes. For a lookup it showed the panel's markers in place of those compared, as `kinmul status` did.

**Cause.** The page had its own copies of the rules and words.

**Fix.** [One summary of a result](../one-summary-of-a-result.md). A cohort's record says if it holds numbers for a job.

**Test.** `tests/api/test_summaries.py`, and `test_the_page_has_the_files_and_the_warnings_of_the_command_line` in `tests/pc_relate/test_job.py`.
