# N1625: Default PC-Relate can find components of noise in a minority that is both very diverse and inbred

Status: fixed. Found by a testing model.

**How it showed.** The minority of [N1624](N1624-a-diverse-minority-makes-components-of-noise.md), with an inbreeding coefficient of 0.2 or more, still got components of noise, which distorted its kinships. Up to 0.12 it did not.

**Cause.** A sample's variance was estimated from its heterozygous calls, either as inbreeding or as diversity. Here the one hid the other.

**Fix.** Version 5 of the search scales each sample by its own length, so it estimates no variance. [What PC-Relate takes for ancestry](../what-pc-relate-takes-for-ancestry.md) has the rule and its rates. No earlier search is reused.

**Test.** `test_a_minority_with_many_alleles_of_its_own_makes_no_components_of_noise` in `tests/pc_relate/test_arithmetic.py`.
