# N73: Errors of recruits from two sick machines fail a sound job

Status: fixed. Found by a testing model.

**How it showed.** In 3 of about 800 simulated worlds a job failed whose tasks raised on two of four machines, although its group had no more sick workers than its code could spare.

**Cause.** Recruits from those machines raised the number of workers with errors, and at one moment no sound worker was at a task.

**Fix.** A job does not fail while the machines with errors are no more than its code can spare workers, and two others are left.

**Cost.** A job with a bug that all workers have may take a few seconds longer to fail.

**Test.** `test_errors_of_recruits_from_two_sick_machines_do_not_fail_a_job_that_two_others_can_do` in `tests/scheduling/test_half_alive.py`.
