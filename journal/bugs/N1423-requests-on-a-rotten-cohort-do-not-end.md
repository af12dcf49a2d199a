# N1423: On a rotten cohort a PCA never ends, and other requests blame the coordinator

Status: fixed. Found by a testing model.

**How it showed.** One chunk had rotted in the only store, and no worker had it cached. A table failed in 16 s, but a PCA still ran after 170 (P1). A relationship matrix, `--maf` and counts
ended after 84 s with "no coordinator answered". Naming a view whose choice had rotted gave HTTP 500 (P39).

**Cause.** A leader took every holder's failure for a passing one, and looked at its own sketch only once replies had come. A coordinator asked other workers for 45 s, which is longer than a client waits.
Nothing caught the view's error.

**Fix.** A leader that cannot read the cohort itself reports that as an error, and such errors on two machines fail the job as before. When workers on two machines cannot read an input of a request,
the coordinator reads it, and refuses the request only if the right store proves it lost. Then the scrub takes that cohort next. A view's choice is read under the same proof, and a refused view is not charged as a copy.

**Test.** `tests/client/test_rotten_cohorts.py`, `test_a_leader_gives_up_on_a_cohort_that_it_cannot_read_itself` in `tests/steps/test_leading.py`, and the last test of `tests/coordinator/test_agreeing.py`.
With the fix undone all failed: the PCA and the leader went on waiting, counts ended with "no worker answered", and the view gave HTTP 500.

**Cost.** Two reads of one chunk for each such refusal.
