# N2032: A `ref` cohort that was stored or filtered with `--chr` cannot be aligned

Status: fixed. Found by a testing model.

**How it showed.** It was refused with "markers were dropped", although the same `--chr` on its file gave the right answer.

**Cause.** The markers of whole chromosomes counted as dropped ones that might be taken for 0/0. But a cohort is filled only on its own chromosomes.

**Fix.** What an earlier `--chr` has dropped no longer counts.

**Test.** `test_a_cohort_that_was_stored_with_chr_is_filled_and_one_that_also_lost_rare_markers_is_not` in `tests/genotypes/test_absent_sites.py`.
