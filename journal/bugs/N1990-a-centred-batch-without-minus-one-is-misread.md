# N1990: A centred batch without −1 is misread beside a centred cohort

Status: fixed. Found by a testing model.

**How it showed.** Lines were uploaded with `minus_one="genotype"`. A batch in the same coding had only 0 and 1, as a backcross has. Without the option it was appended, or compared with the lines, one copy too low.

**Cause.** Only an array with −1 was asked about, although the cohort's steps showed that its user codes genotypes that way.

**Fix.** Where two cohorts are paired and one was centred, an undeclared array without any 2 is refused.

**Test.** `tests/genotypes/test_minus_one.py` and `tests/roads/test_codings.py`.
