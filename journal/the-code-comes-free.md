# The code comes free

**The problem.** With one of 24 workers frozen, a coded job took 0.66 s and an uncoded one 0.49. [Parity used only idle time](parity-in-idle-time.md), but it still used CPU.
The aims were at most 3% more CPU and time than an uncoded job when nobody is late, and no more time when somebody is.

**What parity took.** We logged the CPU of every task, since a job's report leaves out those that are cancelled, as most parities are. These are healthy jobs at 246e624e, on 24 one-core workers and 60,000 markers:

| table | raw products, CPU-s | checks | parity | precautions | parity's share |
| --- | --- | --- | --- | --- | --- |
| 2,000², on a busy machine | 0.95 | 0.40 | 0.85 | 0.02 | 38% |
| 5,000² | 5.5 to 6.2 | 1.1 to 1.4 | 1.3 to 2.0 | 0.01 | 16 to 21% |
| 11,000² | 24.9 to 25.9 | 3.2 to 3.4 | 1.8 to 2.1 | 0.1 to 0.2 | 6 to 7% |

A **precaution** is a repeat that a group begins when it waits for at most N − pq workers (`covering.py`). That rule, and not parity, is what keeps the guarantee without a timeout.

## Parity only where it ends before a repeat

We simulated 15 jobs with and without parity, at three times a product's arithmetic. Seconds with one worker stalled, as the mean of eight moments:

| a tile takes | 13 ms | 28 ms | 46 ms | 78 ms | 142 ms | 264 ms |
| --- | --- | --- | --- | --- | --- | --- |
| with parity | 0.079 | 0.134 | 0.179 | 0.283 | 0.623 | 1.060 |
| without | 0.082 | 0.127 | 0.160 | 0.266 | 0.606 | 1.020 |
| a machine stalled: with, without | 0.084, 0.113 | 0.135, 0.162 | 0.218, 0.176 | 0.299, 0.274 | 0.666, 0.613 | 1.137, 1.098 |

Beyond about 30 ms, parity made a struck job *slower*, because it kept the spares from the repeat. So a planned job now has parity only if that is made and decoded before a repeat could be ordered (`costs.parity_pays`).
That means tiles under about 25 ms. A code that the user names always has its parity, and a textbook code is unchanged.

**Long jobs keep their parity too,** where two rounds of the spares' time are under 3% of the job: from about 22 tiles for each core. The first version had left it out. It costs nothing there, and gains nothing either:

| simulated, with and without parity | healthy seconds | CPU-s | a machine stalls in the second half |
| --- | --- | --- | --- |
| 32,000² on 24 x 1 cores | 11.88, 11.88 | 278.8, 277.6 | 12.31, 12.28 |
| 40,000² on 24 x 1 | 19.01, 19.01 | 447.1, 445.2 | 19.49, 19.51 |
| 40,000² on 6 x 5 | 15.20, 15.20 | 449.5, 443.9 | 15.70, 15.73 |

In those 18 struck runs no tile was decoded: the repeat always won. This rule was not timed on real workers. **Jobs between the two sizes compute no coded reply at all.**

The planner had favoured two rounds of small tiles, so that parity could be ready in time. It now does so only where there is parity. That halved some short jobs: 2,000² on 24 workers went from 0.184 to 0.108 simulated seconds.

Coded over uncoded, as the geometric mean and the worst of 24 simulated jobs of 0.1 to 4 s on three pools. In these runs checks take their time from the products.

| | healthy time | healthy CPU | a worker stalled | an eighth of the pool stalled |
| --- | --- | --- | --- | --- |
| before | 1.11, 1.60 | 1.17, 1.50 | 1.02, 1.25 | 1.03, 1.46 |
| **now** | 1.04, 1.27 | 0.98, 1.06 | 0.92, 1.18 | 0.94, 1.12 |
| lost: spares take any last batch that they would end sooner | 1.03, 1.28 | 1.00, 1.19 | 0.89, 1.13 | 0.93, 1.14 |
| lost: only if half a round sooner | 1.07, 1.72 | 1.01, 1.19 | 0.88, 1.05 | 0.93, 1.01 |

The first loser deletes `_saves_a_round`, and looked better until it gave a spare a sixth round of 15,000², which then took 2.37 s for 2.03. The last batches are dealt two rounds ahead, when the owner's counts are stale.
A last wave of one round, and three other weights in the planner, gained nothing overall. We also deleted the rule that keeps a repeat from a spare that is at its parity, and had to put it back. It now has its test.

Parity is now dealt straight from the stripes under way, so a group no longer keeps a queue of it.

### On real workers

24 one-core workers on 32 AVX2 cores, warm, until done. 246e624e and the first version of this change ran in turn three times. Each figure is a run's median of four jobs of 5,000², or of two or three of 11,000².
Workers froze at moments spread over the first four fifths of the job. CPU is that of the workers' whole processes.

| seconds | before | now | uncoded | slowest job: before, now, uncoded |
| --- | --- | --- | --- | --- |
| 5,000², healthy | 0.54, 0.51, 0.42 | 0.42, 0.46, 0.43 | 0.39, 0.42, 0.40 | 0.54, 0.47, 0.44 |
| its CPU | 11.6, 10.1, 9.5 | 7.4, 8.3, 7.6 | 8.3, 8.7, 8.2 | |
| one frozen | 0.63, 0.55, 0.52 | 0.48, 0.54, 0.47 | 0.58, 0.57, 0.50 | 0.83, 0.63, 0.80 |
| three frozen | 0.77, 0.72, 0.59 | 0.67, 0.65, 0.61 | 0.69, 0.67, 0.54 | 0.84, 0.71, 0.83 |
| 11,000², healthy | 1.45, 1.42, 1.33 | 1.49, 1.31, 1.37 | 1.40, 1.33, 1.34 | 1.58, 1.49, 1.53 |
| its CPU | 37.0, 35.4, 34.5 | 35.5, 31.7, 32.6 | 37.4, 34.2, 34.1 | |
| one frozen | 1.67, 1.40, 1.42 | 1.50, 1.42, 1.42 | 1.48, 1.36, 1.40 | 1.71, 1.56, 1.52 |
| three frozen | 1.61, 1.43, 1.48 | 1.48, 1.65, 1.52 | 1.47, 1.38, 1.46 | 1.77, 1.78, 1.61 |

- **CPU: met.** The coded job takes 0.89 to 0.96 of the uncoded one's. That flatters it a little, since the baseline's groups of three check their last tiles twice. Precautions still take 2 to 9% of the tasks' CPU.
- **Healthy time: missed for the short job,** at 1.07 to 1.10, and 0.99 to 1.06 for the longer. A stripe has four tiles and a group six workers, so the planner has fewer cuts that fill whole rounds. Here it had 25 tiles of 1,024² for two rounds, and the baseline 35 that were a quarter smaller.
- **Struck: met for the short job** in five runs of six. **Missed for the longer one,** by 1 to 5%, and once by 20%. The change gained it no time.
  Simulated jobs of 3 and 18 s lose 1 to 3%, or about one round. Work moves between groups by whole stripes, which are four times as large as the baseline's.

We did not give parity threads of a lower priority. What is left of it takes milliseconds or under 3% of a job, and a priority does not keep it from a busy core's other hyperthread.

## Why a healthy job's time varied

[A cold table of 40,000² took 6.6 to 9 s](the-whole-table-in-turn.md). We logged the tasks of cold tables on six workers of a very busy machine, and found a storm of repeats in each job's first seconds.

A worker that is fetching its first inputs answers late. In a job with under 10 s to go, [silence counted as lateness](parity-in-idle-time.md): all that worker's tasks went to its colleagues, and what it held was dropped.
The colleagues then had more to fetch, and fell silent too. One job of 30,000² ordered 330 repeats for about 240 tiles within 2.5 s, and cancelled tasks took 44 of its 183 CPU-seconds. In the next, the storm lasted for 19 s.
That table of 40,000² has a forecast under 10 s on Zen 5, and over it on AVX2 cores. So this is a likely cause of its spread, but we did not run it again on a quiet machine.

Silence now counts only in a job's last second, or while there is an idle worker to take the silent one's place. Otherwise the job waits 0.75 s longer, until the worker is taken for down.

- Seven simulated jobs of 1.7 to 8.5 s lost a machine. With a limit of 1 s in place of 10, their mean times grew by under 1%, and their worst by about 4% at most.
- A short limit alone failed the test in which a third of the workers stall beside idle ones: 3.82 s, where 3.56 are allowed. Hence the second condition.
- A job beside idle workers, or with a forecast under 1 s, can still have such a storm. Withdrawing the repeats when the silent worker answers would bound it, and was not built.

Cold tables of 22,000², of about 260 tiles, ran with each limit on 32 cores at a load of 27 to 97:

| limit | tiles ordered again | the first of them, s | the job, s |
| --- | --- | --- | --- |
| 10 s | 1,782, 272, 96, 445 | 0.9, 0.5, 0.9, 0.9 | 24.7, 9.9, 11.2, 14.0 |
| 2 s | 70, 208, 820 | 2.7, 0.6, 1.0 | 17.5, 8.1, 23.1 |
| 1 s, one run | 132 | 2.8 | 20.8 |

Our first choice of 2 s did not stop the storms, probably because that job's forecast is about 2 s. With 1 s there was none at the start, but workers were still called late or down afterwards.
**These runs show no gain in time.** The machine was too busy to show one, and the last row is a single run.

**The ragged last round** was not changed. In the two quickest of those jobs, the six workers' last products ended within 0.7 and 0.9 s of each other, and a tile took about 0.3 CPU-seconds. Simulated, 40,000² on six workers ends 1% after the uncoded job.
Only smaller last tiles would shorten it much, and a job's tiles all have one size.

## N1424

It stays open. [Its file](bugs/N1424-a-stall-costs-a-short-job-over-a-quarter.md) has the measurement: the ratio is under 1.25 only with plans whose healthy job is slower than today's struck one.
