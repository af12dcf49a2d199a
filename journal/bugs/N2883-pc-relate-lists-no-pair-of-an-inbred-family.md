# N2883: PC-Relate lists no pair of an inbred family, and names no group of over 50

Status: open. It is what the fix of N2851 left.

**How it shows.** Twelve calves with one grandsire on both sides, among 300 strangers, have a kinship of 0.125. All their pairs get less than 0, and the result names them as a group. Sixty such calves get at most 0.009, and are not named.

**Cause.** Their inbreeding equals their kinship, so their genotypes are those of a small population, and they become a component.

**What was tried.** A test of the carriers' inbreeding tells nothing, since a real ancestry has the same. [N2851's fix](N2851-pc-relate-loses-an-inbred-family-in-silence.md) names groups of up to 50, and `--train` with one member of the family gives its pairs. See [What PC-Relate may claim](../what-pc-relate-may-claim.md#the-inbred-family).

**Test.** `test_the_pairs_of_an_inbred_family_are_listed` and `test_an_inbred_family_is_listed_or_named` in `tests/open_bugs/test_silent_errors.py`.
