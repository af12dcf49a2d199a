# N1134: If the disks of nearly all machines hang at once, a job can stand still for two minutes

Status: fixed. Found by a reviewing model.

**How it showed.** In the simulator, with ten of twelve machines hung, jobs took 4 to 125 s. With up to half of the machines hung, none of 30 took over 10 s. The job named the worker, and ended (P10).

**Cause.** Each tile found the two sound workers afresh, by trying one after another, and each attempt got twice as long. [N1139](N1139-stuck-workers-keep-all-places.md) mended the commoner cause.

**Fix.** Once two workers are stuck with a task, those that have synced a tile of this job are asked first. Of 100 such jobs, 24 took 100 s or more, and the median was 53 s. Now the median is 25 s, the slowest takes 84, and none waits for a hung task to be given up.
A probe of every disk would be quicker still, but needs a new kind of task.

**Cost.** None until two attempts at one task have been late for 15 s.

**Two admissions of the same kind are settled.** A job fails if its tasks raise on several machines, and on more workers than its code spares. That has no possible fix: a bug that all workers share looks the same, and must fail the job.
Two workers that reach only each other are found, since each round of probes draws new landmarks. `test_so_are_two_among_more_workers_than_a_round_has_landmarks` in `tests/scheduling/test_half_alive.py` shows that.

**Test.** `test_a_job_does_not_wait_out_the_hung_disks_of_ten_machines_of_twelve` in `tests/scheduling/test_half_alive.py`.
