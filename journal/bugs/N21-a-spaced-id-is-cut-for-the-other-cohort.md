# N21: An ID with a space is cut for the other cohort

Status: fixed. Found by a testing model.

**How it showed.** With the `--keep` line `0<TAB>p1 mother`, A kept `p1 mother`, and B kept `p1`, whom nobody had listed.

**Cause.** Lines were cut at spaces without a doubt unless this very cohort had an ID with a space (W8), but one list serves both.

**Fix.** A line with a space after its tab is doubted in any cohort. A line that keeps a spaced ID in one cohort and a part of it in the other is refused.

**Cost.** Such lists are refused. To keep `p1 mother` beside a cohort that has `p1`, pass the IDs as a list in Python, or filter each cohort as it is uploaded.

**Test.** `test_an_id_with_a_space_is_not_cut_for_the_other_cohort` in `tests/genotypes/test_doubtful_inputs.py`.
