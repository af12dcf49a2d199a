# N1900: Genotypes that are coded −1, 0 and 1 are read as missing calls

Status: fixed. Found by a testing model.

**How it showed.** rrBLUP and sommer code genotypes in this way. The first refusal advised `--missing pairwise`, and with that VanRaden's diagonal was 0.67 for 1.05. Of 19,900 pairs of strangers, 19,883 were `parent-child`.

**Cause.** −1 was always a missing call, as it is in scikit-allel.

**Fix.** An array that has −1 and no 2 is refused until `--minus-one genotype` or `--minus-one missing` says what it means. [The journal](../minus-one.md) has the options.

**Cost.** An array of 0 and 1 with −1 for missing now needs `--minus-one missing`. Cohorts that were stored from centred genotypes cannot be repaired, and must be uploaded again.

**Test.** `tests/genotypes/test_minus_one.py`, and the road `centred`.
