# N1800: A merge of families passes for a whole file once its samples are sorted

Status: fixed. Found by a reviewing model.

**How it showed.** Six trios' joint VCFs were merged, and the samples were sorted by ID. With `--missing pairwise`, strangers got 0.094 to 0.108, where the truth is −0.011 to 0.005.

**Cause.** The fix of N1308 looked for a family only among neighbours in the file.

**Fix.** Samples are sorted by their gaps, and grouped with those that have nearly the same. A cohort that was stored before is tested in the same way, if a tenth of its calls are missing. [The design](../absent-sites-are-declared.md#statistics-that-only-refuse) has the limits.

**Compute again** whatever came from a merged VCF with `--missing pairwise`, `--geno` or `--mind`. Use `--absent merged`.

**Test.** `test_merged_families_are_refused_in_any_order_and_merged_arrays_are_not` in `tests/genotypes/test_absent_sites.py`.
