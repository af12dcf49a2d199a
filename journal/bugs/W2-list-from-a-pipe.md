# W2: Two cohorts divide a list from a pipe between them

Status: fixed. Found by a reviewing model.

**How it showed.** With two cohorts, `--keep <(command)` kept a random part of the list, and exited 0.

**Cause.** Each cohort opened the list by itself, on a thread of its own. The same held for `--extract`, and for an iterator in Python.

**Fix.** `read_inputs` reads each list once, before it opens either cohort.

**Cost.** None.

**Test.** `test_both_cohorts_get_the_whole_of_a_list_that_can_be_read_only_once` in `tests/genotypes/test_as_plink_reads.py`.
