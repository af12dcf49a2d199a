# N1991: Useless markers hide contamination from `qc`

Status: fixed. Found by a testing model.

**How it showed.** A fully contaminated sample among 300 was not listed if most markers were called in only four samples, or if a tenth were heterozygous in everybody. It came with the fix of N1902.

**Cause.** F was measured at the most heterozygous quarter of the common markers, and those two kinds filled it.

**Fix.** The quarter is one of calls, and markers that are heterozygous in nearly everybody are left out. [The journal](../heterozygous-outliers.md) has the rates.

**Test.** `tests/genotypes/test_outliers.py::test_markers_that_cannot_show_contamination_do_not_hide_it`.
