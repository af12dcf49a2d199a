# N1340: PC-Relate overrates a parent and child if the parent is their ancestry's only fully typed sample

Status: fixed. Found by a testing model. It was listed as R34.

**How it showed.** Of 30 people from abroad, 29 lacked half of the markers. The other and her child got 0.367, which means duplicates, where it is 0.25.

**Cause.** A sample's sum along a component was divided by its call rate. But the component had no loadings at the markers that its carriers lacked. So the two
fully typed people were placed half as far out as the other 29, and half of their ancestry passed for kinship.

**Fix.** Where the regression predicts missing calls, the sum is divided by the share of the loadings that the sample's calls cover (`analyses/steps/placing.py`).
[Placing samples that lack markers](../placing-samples.md) has the options. The search has a new version, so no earlier one is reused, and `verify` rejects its components.

**Cost.** In such a cohort, k(k + 5)/2 more columns for k components, and 70 µs a sample on each leader.

**Test.** `test_an_ancestrys_only_fully_typed_sample_…` in `tests/pc_relate/test_missing_calls.py` and `test_job.py`.
