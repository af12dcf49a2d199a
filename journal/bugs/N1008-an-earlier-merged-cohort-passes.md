# N1008: New jobs on a merged VCF that an earlier version stored make strangers relatives

Status: fixed. Found by a testing model.

**How it showed.** With 30 people who were stored with `--geno 0.1`, all 3,000 pairs of strangers reached the third degree. With two people and no filter, 35 of 200 did.

**Cause.** A stored cohort was examined only if a tenth of its calls were missing, and then only as a whole.

**Fix.** It is also examined if `--geno` has dropped markers of its VCF. Up to 20 samples get the test that their file would.

**Cost.** Each use of such a cohort has the service count it first.

**Test.** `test_a_small_or_filtered_merged_file_that_was_stored_unasked_is_refused` in `tests/genotypes/test_roads.py`.
