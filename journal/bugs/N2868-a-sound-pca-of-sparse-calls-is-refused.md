# N2868: A sound PCA with 70% of its calls missing at random is refused

Status: fixed. Found by a testing model.

**How it showed.** Its first component parted two populations and stood far above the noise, and the job failed. No release had this.

**Cause.** [N2858's test](N2858-a-pca-of-small-overlaps-is-noise.md) used the noise's edge for pairs that all share the same markers, which is too high for random gaps.

**Fix.** It applies only if samples share under half of what their call rates predict.

**Test.** `test_calls_that_are_mostly_missing_at_random_are_not_refused` in `tests/steps/test_arrays.py`.
