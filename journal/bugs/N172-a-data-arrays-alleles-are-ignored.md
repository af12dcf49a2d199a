# N172: A DataArray's alleles are ignored

Status: fixed. Found by a testing model.

**How it showed.** Two DataArrays had pandas-plink's coordinates, with `a0` and `a1` the other way round at 8% of the markers. A person had a kinship of 0.385 with their own copy, also with `align=True`.

**Cause.** The labels of a DataFrame or DataArray never had alleles.

**Fix.** Coordinates and levels called `a0` and `a1`, `A1` and `A2`, `allele_1` and `allele_2`, `REF` and `ALT`, and a few like them, are read. They do not say which of the two is counted, so a marker whose pair differs is refused, or dropped by `align=True`. Against a file, the order that most markers have is taken for the right one. Stored cohorts are compared likewise.

**Cost.** Such a cohort's stored labels have both alleles in `other`, as in `A/G`, and no `counted`. That an array counts the other allele at every marker still cannot be seen against a file, unless it [says so](N216-an-array-counts-another-allele.md). Two arrays that list the alleles in opposite orders throughout are refused, even if they count the same ones.

**Test.** `test_a_marker_whose_alleles_a_data_array_has_swapped_is_not_multiplied` in `tests/genotypes/test_unread_labels.py`.
