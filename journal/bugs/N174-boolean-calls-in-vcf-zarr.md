# N174: Calls that are true or false turn 1/1 into 0/1

Status: fixed. Found by a testing model.

**How it showed.** A VCF Zarr folder had a boolean `call_genotype`. All 36 entries of its table were wrong, and `verify` agreed.

**Cause.** The sum of two booleans is a boolean, and the array's type was not checked.

**Fix.** Calls that are not integers are refused.

**Cost.** None.

**Test.** `test_calls_that_are_true_or_false_are_refused` in `tests/genotypes/test_unread_labels.py`.
