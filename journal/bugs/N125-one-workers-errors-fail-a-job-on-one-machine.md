# N125: On one machine, one worker's errors can fail a sound job

Status: fixed. Found by a reviewing model.

**How it showed.** Once in the widened simulator. A code without spares ran on one machine of four workers. One worker's tasks raised during an outage of the store, and the job failed with that error.

**Cause.** Errors must come from two machines to fail a job, but a pool of one machine was exempt, so one worker sufficed while no other was at a task.

**Fix.** There, errors must come from two workers, unless the job has only two to choose from.

**Cost.** None was seen.

**Test.** `test_one_workers_errors_fail_no_job_on_one_machine_while_the_others_wait_for_the_store` in `tests/scheduling/test_half_alive.py`. Its seed failed before the fix.
