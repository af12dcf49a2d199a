# N1304: The manual's recipe for contaminated samples removes a namesake, or nobody

Status: fixed. Found by a testing model.

**How it showed.** The line of `P7 saliva` also removed `P7` from the second cohort. The line of `#7` removed nobody.

**Cause.** A cohort without the whole ID fell back on its first word. A line that begins with `#` was always a comment.

**Fix.** A line that is known to begin with an IID is cut at its tab, and a line of a `.het` is no comment.

**Test.** `test_a_line_of_a_report_means_its_own_sample_and_no_namesake_in_another_cohort` in `tests/genotypes/test_identity.py`.
