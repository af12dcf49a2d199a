# N1971: PC-Relate lists the strangers of a small ancestry in a large cohort as relatives

Status: open. Found by a testing model.

**How it showed.** Among 10,000 people at 10,000 markers, 20 had an ancestry with an Fst of 0.06. They got no component, and 187 of their 190 pairs came out as relatives of the third degree.
With 25 ancestries of 25 people each, 61 of 195,000 pairs of strangers did. Version 4 did the same in both.

**Cause.** The promise was measured on cohorts of some hundreds, with up to five ancestries. But the noise's edge grows with the samples for each marker, and the search has 16 candidates.

**What was changed.** The search is unchanged. The manual now gives the number of samples that an ancestry needs for three shapes of cohort, and names the limit of 16 components.
[What PC-Relate takes for ancestry](../what-pc-relate-takes-for-ancestry.md#an-independent-test) derives the numbers.

**Test.** `test_the_faintest_ancestry_that_makes_relatives_is_found_if_enough_share_it` in `tests/pc_relate/test_promise.py`.

**Since then,** such pairs get [the degree `unknown`](N2850-pc-relate-gives-strangers-a-degree.md). Until then only the manual had changed.

**What is open.** The pairs are still listed, with too high a kinship. The expected failure is `test_the_strangers_of_a_faint_minority_have_no_kinship` in `tests/open_bugs/test_silent_errors.py`.
To be quick it has 3 such people among 900, at ten markers for each sample.
