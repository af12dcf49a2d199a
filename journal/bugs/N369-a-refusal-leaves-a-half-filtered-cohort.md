# N369: A refusal leaves an unfinished filtered cohort in the quota

Status: fixed. Found by a testing model (lead 9 of [R10](R10-leads-that-nobody-has-followed.md)).

**How it showed.** A command filtered a stored cohort while it uploaded a file. The file was refused, and the half-made cohort stayed as an upload, which took the user's quota for a day.

**Cause.** [N213](N213-a-refused-command-leaves-its-uploads.md) spared filtered cohorts, since commands with the same filters share one. That also spared the unfinished ones.

**Fix.** A refusal gives up an unfinished one too. Another command that was working on it begins it again. Before, that one failed with `not-found`, also when the first had given up for a refusal of its own. A finished one still stays.

**Cost.** The other command repeats its filtering, twice at most.

**Test.** `test_a_refusal_gives_up_the_filtering_of_the_other_cohort` and the next test in `tests/client/test_bad_input.py`. Both failed without the fix.
