# N760: A projection from a few calls is saved without a note

Status: fixed. Found by a reviewing model.

**How it showed.** A sample with ten calls got its scores like any other.

**Cause.** Nothing looked at the call rates in the answer.

**Fix.** Saving a projection names the samples that lack half of their calls and have under 1,000. N1047 does the same for a PCA.

**Test.** `test_verify_passes_the_components_of_a_cohort_with_a_nearly_empty_sample` in `tests/steps/test_commands.py`.
