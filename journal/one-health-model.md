# What a coordinator knows of its workers' health

**The problem.** A paused worker got new jobs for up to 0.66 s and kept its tasks for about 1.45 s. A worker with a full or hung disk, or a cut link, answers its coordinator. Since a panel always has the same workers,
*every* job on that panel met it, and found out afresh.

`scheduling/health.py` is pure, belongs to the pool, and is handed to each job. An unwell worker is passed over by new jobs and by juries, and is asked last for chunks.

| ailment | begins | ends |
| --- | --- | --- |
| slow | it reports waiting for a core, or its watcher misses it | at its next good report |
| silent | a call that it must answer at once is 0.05 s overdue, beyond five times the pool's usual delay. Running jobs are told too | at its next report |
| failing | it has an error or is cut off, *and others then get a tile of that job done*; or two jobs in a row used none of its work | after 2 s, doubling to 8; or when it holds a verified tile |

**Each change's own gain**

| change | before | after | how it was measured |
| --- | --- | --- | --- |
| probes every 0.1 s with 0.05 s of patience, in place of 0.4 and 0.25 | avoided after 0.27 to 0.66 s | 0.11 to 0.25 s, median 0.16 | twelve pauses of real workers, until the API showed it; the first figure is from [an earlier run](a-thousand-workers.md). They were in use again 0.8 to 1.2 s after resuming |
| sharing errors | 60 of 60 jobs met a worker with a full disk | 5 | `tests/scheduling/test_shared_health.py`: a small job every 0.5 s |
| counting the jobs that passed a worker | 60 of 60 met one whose products hang, and took 0.248 s for 0.181 | 6 | the same. It was used again 2.5 to 3 s after it had recovered |
| 32 landmarks, in place of everybody probing everybody | 999,000 probes for a stalled job on 1,000 workers | 62,944 | counted |

**What it costs.** A probe takes 1.5 ms of CPU at both ends together on a busy machine, so watching now takes 1.5% of a core for 0.4%. Workers that share a core, or whose probes are answered slowly, go back towards 0.4 s.

**False alarms.** Full links delay a few answers by far more than five times the usual. So patience also covers 99% of the recent delays under 0.3 s. Its gain is not measured; a coordinator now logs each silence.
Each alarm of a watcher also has the ring searched for partitions, which took 3.0 ms at 1,000 workers and now takes 0.6.

**Not chosen**

- *One record for each worker, in place of each job's rests, strikes and links.* A job whose input the store has lost fails on every worker, and would rest the whole pool for all users. So a job keeps its evidence, and shares only what
  others' success has shown to be the worker's own. Which link fails, and whose turn it is at a stripe, stay in the job.
- *Sharing only errors.* A small job has passed a hung worker by parity, and ended, long before any error or timeout.
- *Taking a silent worker for down.* That drops what it holds, and 0.05 s is too short for that on a busy machine.

**Left.** Each coordinator, and each of its deputies, learns for itself. If only a few of a thousand workers reach each other, a round of probes finds them only when one is a landmark.
