# N2063: A plain job uses a cohort that was filled by a guess, and says nothing

Status: fixed. Found by a testing model.

**How it showed.** The commands refuse a cohort that an earlier version filled with 0/0 by a guess. A job over HTTP or by `client.submit` ran on it, or reused the earlier result, in silence.

**Cause.** The check lies where the client reads its inputs, and a plain job reads none.

**Fix.** Every result whose provenance has such a guess warns of it, in the command, in Python and on the web page. The job is not refused: it asks for a product of the stored calls, and gets it exactly, and it has no field by which its user could confirm a guess that was right. The warning also reaches the results that were stored before.

**Test.** `tests/client/test_guessed_cohorts.py`.
