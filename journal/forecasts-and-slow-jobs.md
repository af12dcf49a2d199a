# Forecasts, the time left, and why a job is slow

**The problem.** A researcher saw only a count of stripes. The timeline that could explain a slow job kept its last 20,000 rows, and was lost at a takeover. And the only test of the cost model
had gone with [the model before](cost-model.md).

**The timeline** is appended to the ledger in parts, every 2 s. Rewriting it whole costs more the longer it is, and putting it in the store would make a job's end wait for the store again.
A crash loses the last 2 s.

**The time left** is the tiles left at the recent pace. The forecast counts as a quarter of a run's worth of evidence, which carries the estimate until there are tiles. We first called a job slow
when that estimate was well over its forecast. In simulated time every healthy job then began by being slow, since its first tiles take a second or two. It is now judged only by the delay that it has already had.

**The reason** is the first of a list of causes that holds, looked at twice a second (`scheduling/outlook.py`). A finished job keeps the one that held longest. If none holds, the job says that the model was wrong.

## The model against runs that it was not fitted to

`benchmarks.forecasts` rebuilds recorded jobs' plans and prices them with the present model. Every job also keeps its own forecast beside its times.

- *Fitted:* `sizes-first` and `sizes-second` of the reference pool. The cost of a task and of a spare's checking were set from them, and so were the cost of a cold start and the workers' rate, which they do not record.
- *Held out:* `sizes-third`. It ran on the same machines with mostly the same shapes, and its times were known when the cost of a cold start was chosen, so it is a weak test.
- *Held out:* `sizes-final`, which was first looked at after the constants and the test's limits were fixed. Its machines were about 1.5 times slower, which the forecasts here do not know.

| time taken / forecast, median (jobs) | fitted | `sizes-third` | `sizes-final` |
| --- | --- | --- | --- |
| 2,000² warm; cold | 0.64 (9); 0.80 (4) | 0.60 (10); 0.83 (5) | 1.24 (10); 1.33 (5) |
| 15,000² | 1.02 (21); 1.25 (3) | 0.77 (6); 1.18 (3) | 1.39 (5); 1.65 (3) |
| 60,000² | 0.89 (3); 0.99 (2) | 1.02 (3); 1.06 (2) | 1.38 (4); 1.28 (3) |
| 2,000 x 200,000 | | 0.88 (3); 0.83 (1) | 1.13 (5); 1.03 (2) |
| 200,000² A·Aᵀ, cold | | | 1.38 (3) |

Half of the 73 held-out jobs were within a factor of 1.30 of their forecast, and all within 1.82. The test asks for 1.33, and for 2 in each kind's median.

**The model failed for cold jobs at first:** they took 2.0 to 3.5 times their forecast. It prices three tenths of the fetching on purpose, so that a plan does not depend on what is cached.
Plans are still chosen so, and a dry run now gives the cold time beside it.

**In traffic the model is too hopeful.** `traffic-for-forecasts` has 120 jobs of the users' mix on the healthy reference pool, with new shapes, and the rate that the workers measured.
Small, medium and large jobs took 1.48, 1.57 and 1.59 times their cold forecast in the median, and from 0.31 to 4.87 times. Half were within a factor of 1.69, **which misses the test's 1.33**;
only its limit of 2 is applied to them. We have not found out how much of that is other jobs. They took about four times the forecast that plans are chosen by, which until then was the one that a job showed.
`forecast_s` is now the cold one. No constant was changed.

**Not covered:** kinship, relationship matrices, textbook codes, and workers of several cores. **Common variants miss those limits,** and are not in the test: the model does not know that they are slower, and the six jobs of
`sizes-final-common` took 1.17 to 2.65 times their forecast.

## Causes that are measured

**The problem.** `status` blamed busy machines on an idle one. It took a thread's wall time beyond its CPU time for the machine's doing, and that was mostly the interpreter's lock.
It also blamed fetching whenever workers had not yet finished a product, late workers whenever the first guess of a task's time was low, and a cause of half a second for a delay of a minute.

**Now each worker measures what its unused cores wait for** (`worker/resources/usage.py`), in windows of a second and only while it has tasks. Linux counts for each thread how long it was ready
without getting a core, which a wait for the lock is not. Ten times a second the worker also counts its tasks that wait for the disk, for genotypes or for a tile that has begun to come.
A wait counts only as far as cores are unused. A cause that has passed is named only if it held for a third of the delay, and otherwise the job says that its forecast was too low.
We rejected reading Linux's count around each step of a task, which would give up the lock twice more for each, and `/proc/pressure`, which is of the whole machine and not on every kernel.

One run of each, 7,000² x 30,000 on four workers of one core, which took 0.5 to 0.7 s unharmed:

| harm | seconds | what `status` blamed |
| --- | --- | --- |
| each sync of a tile takes 3 s | 25.4 | the disks, 93% of the time |
| all workers are pinned to one core | 5.7 | busy machines, 79% |
| links of 8 MB/s, before waits for tiles were measured | 4.4 | **the forecast, wrongly** |
| the same afterwards, cold and warm | 3.5, 4.9 | tiles between workers, 85% and 83% |
| links of 2 MB/s | 31.9 | a worker that had stopped answering, since its reports queued on the same link |

A wait for genotypes was tested only with made-up counts. Time that a hypervisor steals is not seen, and neither are a decoder's waits for its replies.

## Forecasts that learn

`python -m benchmarks.forecasts` runs jobs of each kind on an idle pool. On a quiet machine of 32 cores, with the model alone and one run each, jobs took this many times their forecast:

| samples x markers | kind | 2 workers | 6 | 32 |
| --- | --- | --- | --- | --- |
| 2,000 x 60,000 | tables and pairs | 1.3 to 1.7 | 0.6 to 1.5 | 0.5 to 0.8 |
| | whole matrix; sparse | **3.0; 8.6** | 1.9; 1.8 | 1.4; 1.0 |
| 10,000 x 60,000 | tables and pairs | 0.6 to 1.5 | 0.6 to 0.9 | 0.7 to 0.8 |
| | whole matrix; sparse | **5.3** | **2.3**; 2.0 | 1.7; 0.9 |
| 14,000 x 4,000 | tables and pairs | | 1.3 to **4.5** | 0.8 to 1.8 |
| | whole matrix; sparse | | **14.6; 7.0** | **2.5**; 1.8 |
| 30,000 x 60,000 | pairs, and tables with as many columns | 1.7 to **2.1** | 0.7 to 1.0 | 0.6 to 1.1 |
| | tables of 500 columns, cold; warm | 0.9; **0.26** | **0.44; 0.18** | 0.7; **0.49** |
| any of the first three | PCA | 1.2 | 0.9 to 1.0 | 0.6 to 2.0 |

The first bold figures are too low a forecast, and the last row but one shows that a job was told its cold time even when its workers had its cohorts. The options:

- *Fit the constants again.* That would change plans, and would be stale after the next change to the workers.
- *Scale by the CPU that workers report.* It does not depend on other jobs, which was attractive. But the matrix of 14,000 on six workers took 6.2 times its CPU and 14.6 times its seconds: large workers leave cores idle on it.
- *Scale by the seconds of similar jobs (chosen, `planning/calibration.py`).* A coordinator keeps the ratios of each kind's last 16 jobs, and weighs them by how alike the shapes are. It takes only jobs
  for which no cause held for over a quarter of the time, so the forecast stays that of an idle pool. A job is told the warm time if one of the last 16 had its cohorts.
  A relationship matrix starts from twice the model's time, which was chosen from the table above. Plans, ranks and size classes still go by the model alone.

The ratios are not in the ledger, so a coordinator that restarts begins from the model again.

**On new shapes,** which no constant was chosen by, on the same kind of machine with the folder in memory. Each pool was fresh, and ran four shapes of each of five kinds, once.
The workers had been changed meanwhile as well, so this is no measure of the correction by itself.

| workers | jobs within a factor of two | time taken / forecast |
| --- | --- | --- |
| 32 | 20 of 20 | 0.71 to 1.57 |
| 6 | 19 of 20 | 0.69 to 2.02 |
| 2 | **7 of the 12** that ended in the time allowed | 0.99 to **5.15** |

**Two workers of 16 cores miss the aim.** The five jobs that missed kept only 3 to 7 of the 32 cores busy, by their tasks' CPU, and the model takes all cores for usable. We infer that the one interpreter of each worker is the limit.
The default gives a worker at most eight cores. Learning worked where it applied: the second sparse matrix took 0.99 times its forecast, after 5.15 for the first. Two of the five jobs were laid to workers
that were late or did not answer, and so taught nothing. We did not find out why those workers seemed so on an idle machine. No job there blamed a busy machine.
