# N1134: If the disks of most machines hang at once, a job can stand still for two minutes

Status: open. Found by a reviewing model.

**How it shows.** In the simulator, with six of eight machines hung, five jobs of twelve took over 120 s, and the others 3 to 28. With up to half of the machines hung, none of 30 took over 10 s. The job names the worker, and ends (P10).

**Cause.** At most three workers multiply a tile at once, and four check it. A place comes free only when its task is given up, after two minutes.

**Not tried yet.** A further attempt for each 15 s of lateness. It would also add load to a pool that is merely busy.

**Two admissions of the same kind are settled.** A job fails if its tasks raise on several machines, and on more workers than its code spares. That has no possible fix: a bug that all workers share looks the same, and must fail the job.
Two workers that reach only each other are found, since each round of probes draws new landmarks. `test_so_are_two_among_more_workers_than_a_round_has_landmarks` in `tests/scheduling/test_half_alive.py` shows that.

**Test.** `tests/open_bugs/test_long_waits.py`.
