# N2823: The row numbers that `--mind` makes up pass for real IDs

Status: fixed. Found by a testing model.

**How it showed.** After the fix of N2817, two arrays were said to have swapped samples, and their merge or append was refused on the first night that a sample failed.

**Cause.** Nothing marked the IDs as made up.

**Fix.** The step `row-numbers` does. The review compares no such IDs, and a merge or a cohort without IDs drops them. A batch for a cohort that has them gets a hash of its calls before each row number, so that a repeated append has the same IDs. An array that has lost columns is still refused beside a cohort with real marker labels, since nothing shows that the two have the same markers.

**Test.** `tests/genotypes/test_shifted_labels.py`.
