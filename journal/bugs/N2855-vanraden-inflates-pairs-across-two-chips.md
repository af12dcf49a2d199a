# N2855: VanRaden's matrix inflates the pairs across two chips

Status: fixed. Found by a testing model.

**How it showed.** Two usual chips shared only common markers, and dam and calf got 0.68 for 0.50, with no warning. With `--weights`, a small chip's diagonal of 1.37 got none either.

**Cause.** A pair's sum was divided by the mean variance of all markers. [N1922](N1922-vanraden-inflates-a-smaller-chip.md) had only added a test of single samples.

**Fix.** Each pair is divided by the variances of its own markers, and that test is deleted. A stored matrix of the earlier formula opens and verifies with a warning, and is neither reused nor adopted. See [Arrays that differ](../arrays-that-differ.md).

**Cost.** Five products instead of two, and no screen for a sparse matrix. It needs protocol 21.

**Test.** The three tests of VanRaden's matrix in `tests/cli/test_undefined_entries.py`, and `test_any_mix_of_options_equals_the_formula_and_passes_verify`.
