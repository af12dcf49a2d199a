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
