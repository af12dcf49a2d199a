# N3160: A PCA whose matrix fits no disk can begin again instead of failing

Status: fixed. Found by the suite.

**How it showed.** On a busy machine, `test_a_matrix_that_fits_no_disk_fails_the_job_with_the_cause` once got "a more urgent one has taken its room" in place of the refusal for lack of room.

**Cause.** A leader that keeps the matrix itself makes several parts at once. One found no room and dropped the next, whose waiter heard of a passing fault. A job is not failed for those, so it would be led again.

**Fix.** A part that has made way for its own job is refused for lack of room, with the cause, until it is made again. A share needs no such change, since its leader asks again and then hears the cause.

**Test.** `test_a_part_that_makes_way_for_its_own_jobs_is_refused_for_lack_of_room` in `tests/steps/test_kept_matrix.py`.
