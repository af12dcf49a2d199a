# R2: Python lacks the command line's notes

Status: fixed. Found by a reviewing model.

**How it showed.** `kinmul.multiply` paired an array with a labelled cohort by position, and said nothing. Nor did it say that most of a `keep` list
was in neither cohort.

**Cause.** Python's functions threw notes away, and the samples that were not found were only counted, on the terminal and in the provenance.

**Fix.** Notes become warnings in Python, and there is a note if under half of the list is found in the cohorts together. Such a list is not refused,
and that is no bug: the result has exactly the listed samples that exist, each under its own ID, as plink2's has, and one list often serves several
cohorts. `client.submit` takes stored cohorts as they are, and gives no note.

**Cost.** A script that turns warnings into errors now stops at these.

**Test.** `test_python_is_told_of_pairing_by_position_and_of_a_list_that_is_mostly_absent` in `tests/cli/test_meant_inputs.py`.
