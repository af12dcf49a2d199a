# N2882: An ancestry of under about ten on a small array is projected wrongly

Status: fixed. It is what the fixes of N2857 and N2867 left.

**How it showed.** Eight training samples of one ancestry have half of the markers, beside 100 others who have all. Fully typed people of that ancestry were projected only 0.53 of the way from the others to their own.
A reviewing model then measured that calls missing at random hid groups of 14 or 20 as well. With 40 that lacked 40% of their calls, hardly a marker kept its loading.

**Cause.** A marker lost its loading only if about ten samples or more lacked the same markers, by a statistic that failed calls diluted. The markers that the eight lack kept theirs, and pulled towards the others.

**Fix.** The job works out how far the markers that an ancestry lacks would misplace it, and compares that with the 5% that the manual promises. That does not depend on the group's size or on its failed calls.
The floor of ten, the limits of 0.05 and 0.25 and the four standard errors are deleted. [The design](../which-markers-an-ancestry-lacks.md) has the options and the figures.

**Results.** The analysis has version 8, so no earlier PCA with missing calls is reused. `verify` passes those of every release. Version 7 was in no release, and now counts as version 6.

**Tests.** In `tests/steps/test_arrays.py`, `test_a_small_ancestry_on_a_small_array_is_projected_as_if_it_had_all_markers` and `test_verify_finds_the_same_loadings`.
