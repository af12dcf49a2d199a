# N2858: A PCA of two arrays that share few markers is all noise

Status: fixed. Found by a testing model.

**How it showed.** With 20 shared markers, ten components had eigenvalues of 22 to 15, and none showed the two populations.

**Cause.** Only an overlap of exactly 0 was refused. The noise's edge was taken from the call rates, which do not show overlaps.

**Fix.** The job estimates the edge from the pairs' shared markers, and fails if that explains a component that looks strong. See [Arrays that differ](../arrays-that-differ.md).

**Test.** `tests/steps/test_arrays.py`. `test_one_common_marker_is_enough` asserted this bug, and now asserts the refusal, and the old bits for a stored plan.
