# N1134: If the disks of nearly all machines hang at once, a job can stand still for two minutes

Status: open. Found by a reviewing model.

**How it shows.** In the simulator, with ten of twelve machines hung, jobs take 4 to 125 s. With up to half of the machines hung, none of 30 took over 10 s. The job names the worker, and ends (P10).

**Cause.** The two sound workers are found by trying one after another, and each attempt gets twice as long. [N1139](N1139-stuck-workers-keep-all-places.md) mended the commoner cause.

**Not tried yet.** A probe of every worker's disk, as there is of the links.

**Two admissions of the same kind are settled.** A job fails if its tasks raise on several machines, and on more workers than its code spares. That has no possible fix: a bug that all workers share looks the same, and must fail the job.
Two workers that reach only each other are found, since each round of probes draws new landmarks. `test_so_are_two_among_more_workers_than_a_round_has_landmarks` in `tests/scheduling/test_half_alive.py` shows that.

**Test.** `tests/open_bugs/test_long_waits.py`.
