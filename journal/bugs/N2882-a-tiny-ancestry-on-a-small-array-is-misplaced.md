# N2882: An ancestry of under about ten on a small array is projected wrongly

Status: open. It is what the fixes of N2857 and N2867 left.

**How it shows.** Eight training samples of one ancestry have half of the markers, beside 100 others who have all. Fully typed people of that ancestry are projected only 0.53 of the way from the others to their own.

**Cause.** A marker loses its loading only if about ten samples or more lack the same markers. So the markers that the eight lack keep theirs, and pull towards the others.

**What was tried.** Without that floor, a few samples of low coverage took away nearly all loadings, which was worse ([N2867](N2867-a-few-outliers-take-away-all-loadings.md)). See [Arrays that differ](../arrays-that-differ.md#loadings).

**Test.** `test_an_ancestry_of_eight_on_a_small_array_is_projected_onto_itself` in `tests/open_bugs/test_silent_errors.py`.

**Larger groups too.** A reviewing model then measured, on the functions alone, that calls missing at random hide a larger group as well, since they dilute the test of N2867. With 14 training samples that also lack 20% of their calls, or 20 that lack 40 or 50%,
their people were projected about half of the way. With 40 and 40%, the PCA was refused.
