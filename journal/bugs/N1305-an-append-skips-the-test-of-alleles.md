# N1305: A frame that counts the other allele is appended to a cohort that came from a frame

Status: fixed. Found by a testing model.

**How it showed.** The grown cohort had neither its duplicate nor its parent and child.

**Cause.** A batch with the cohort's very labels was not compared with it, though a frame's labels do not say which allele it counts.

**Fix.** Only a batch that names its counted alleles takes that shortcut.

**Cost.** Appending a frame counts up to 2,048 of the cohort's samples.

**Test.** `test_a_frame_that_counts_the_other_allele_is_not_appended_to_a_frame` in `tests/growing/test_appending.py`. It fails with the fix taken out.
