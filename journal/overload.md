# Overload costs only the excess

**The problem.** At three times its capacity and with empty caches, a pool of 96 one-core workers finished only 20 cores' worth of work at first.
Small jobs took many seconds, and a seventh to a quarter of the tiles were repeated. Nobody knew why a small job's product waited 10 s for its turn.
The aims were 80% of the unloaded pool's work a second, small jobs within three times their usual median, and under 5% of the tiles repeated.

## The causes

`python -m benchmarks.overload` shows all three on one machine. What found them was to log each task's rank, and the tasks that were dropped.

1. **The ranks' clock ran away from the pool** ([N3110](bugs/N3110-small-jobs-queue-under-overload.md)). A new job counted from the time of day. At second 19, tiny jobs got rank 20 while the workers were at ranks 10 to 15.
   So they really were the least urgent, and the order was first come, first served. The gates and the link's queue did what they were told.
2. **Every job began at once.** One that was a minute from its turn fetched rows, asked for its tiles every second, and was in every assignment. That runs on the event loop, while products yield to it.
   Its checks gave up after 40 s, and the coordinators grew slow to accept jobs.
3. **A wait for rows counted as lateness** ([N3111](bugs/N3111-queued-work-is-repeated.md)). Warm workers ended early, which spoke against a common cause, so the cold ones' tasks were repeated. A quarter of the small and medium jobs' tiles were.

## What was built

**The clock stays within the job in service while that is overdue** (`fairness._clock`). It stands as far into that job as the new one is long, or at its end. A job that says that it waits for something does not count as in service.

| other clocks, ruled out by reasoning | why not |
| --- | --- |
| always the start of the job in service | Beside a job of hours, a busy researcher's small jobs would run up a debt that the time of day now forgives. |
| the end of the overdue job | A tiny job would wait for all of a large one. |
| the start of the overdue job | Under a stream of equal jobs the clock would stand still, and a queued job could starve. |

**A job is held until its turn is near** (`scheduling/starting.py`). It waits while most workers have three more urgent jobs, and report their cores three quarters busy.
Reports lag, so work that began in the last 2.5 s counts by its forecast. Other coordinators' and deputies' jobs count through the workers' reports, and 80 workers a second are asked for one while a job is held.

| other places for that, not built | why not |
| --- | --- |
| the ledger's claim | It knows only forecasts, so one stuck job would hold up all behind it. |
| the worker | It has the best facts, but the assignments and the coordinators' load would stay as they were. |
| a limit on seconds of work ahead | A job's remaining seconds count only its products. A cold lookup has 0.1 s of those, and takes several. |
| a limit on the number of jobs alone | Tiny jobs mostly wait for round trips, and three of them do not fill a worker. |

Three jobs and three quarters are judgements. No other values were tried.

**In a crowded pool, lateness has a common cause** (`policies/lateness.py`), unless the worker is known to be unwell. Silence, death and a lack of CPU are passed as before.
**The price:** a worker that only has a slow disk or link gets eight times the usual limit while the pool is crowded.

## Each change by itself, on one machine

Six namespaces of two one-core workers at 100 MB/s, with 100 jobs in 15 s at 0.12 of the samples. Other programs kept the 32 cores at a load of 40 to 85, so **trust the counts, and not the seconds.** These are all runs, and all answers were right.

| each on top of the last | small: median, p90 | accepting, median | medium | all done, s | repeated |
| --- | --- | --- | --- | --- | --- |
| before | 4.9, 13.4 | 0.86 | 14.0 | 52 | 11.6% |
| the clock | 3.0, 8.4 | 0.67 | 9.8 | 50 | 11.4% |
| holding jobs | 2.7, 13.4 | 0.34 | 18.9 | 59 | 13.3% |
| the same again | 2.8, 10.9 | 0.47 | 18.2 | 53 | 13.8% |
| lateness | 1.8, 5.8 | 0.34 | 8.7 | 47 | 4.2% |
| asking for reports | 3.7, 11.9 | 0.60 | 15.9 | 58 | 5.3% |
| spread over 110 s, before | 0.34, 0.96 | 0.09 | 0.74 | | 6.1% |
| spread over 110 s, after | 0.24, 0.75 | 0.09 | 0.54 | | 2.6% |

Holding by itself gained only in accepting here, and medium jobs were slower. We think that workers count as busy on such a host while their own links idle. In the spread run no job's report named a hold.

## On twelve machines

Eight one-core workers each, in three racks, with empty caches and 200 jobs in 60 s at 0.4 of the samples. One run each, on the same machines, and every answer was right.
The seconds are from the upload's end until done, without the driver's own lateness.

| | clients | small: median, p90 | medium | lookups | large | all done | repeated | checks that gave up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 32 | 7.7, 17.0 | 16.8 | 16.3 | 69 | 167 | 14.4% | 3,902 |
| after, without asking for reports | 32 | 1.6, 2.9 | 4.8 | 6.6 | 65 | 148 | 6.1% | 340 |
| before | 140 | 9.2, 38.8 | 17.1 | 25.6 | 106 | 176 | 24.5% | 6,005 |
| after | 140 | 1.9, 3.7 | 5.7 | 6.1 | 56 | 137 | 6.7% | 353 |
| ordinary load, cold | | 1.9, 5.3 | 3.3 | 3.8 | 13 | | 15.3% | 0 |
| ordinary load, warm | | 0.49, 1.0 | 1.6 | 1.3 | 4.0 | | 6.3% | 0 |

The last two rows are the first 41 jobs, on racks of eight and four, without these changes. The three changes were not raced apart on these machines.

## What stands in the way of the aims

- **Small jobs** are as quick as on a cold pool at ordinary load, and take 3.8 times their warm median. Their products take 0.65 s for 0.03 of CPU: 0.23 for a turn, 0.14 for rows and 0.15 in a thread of a full machine.
  The slowest, at 25 s, was the busiest researcher's, and waited behind that researcher's own jobs.
- **Repeated tiles** are at the unloaded pool's 6 to 7%, not under 5. Three quarters of the repeats that end are now the precautions at a job's end (`policies/covering.py`). With those that are dropped they take 5% of the tasks' CPU.
  Leaving them out in a crowded pool should meet the aim, but would make a paused worker cost a timeout. We kept them.
- **Work a second** was 44 cores over the whole run, against 35 before, and 48 to 64 once the caches were warm. If the pool's best is that 64, it is 68%. The rest is the 96 GB of rows that a cold pool fetches in any order:
  the workers' processes used 65 to 80 cores from the tenth second on. No overload with warm caches was run.

## Wrong guesses

- We suspected the gates' limits of memory and nesting, and the link's 10 s of being contested. Under overload a more urgent job always is on the link, so that rule is not the cause. It is unchanged.
- We expected the overload itself to burn CPU. On one machine the workers used as much for the same jobs spread out. It moves the fetching to the front, and adds little.
- **The driver can hide an overload, or add to its figures.** With 32 clients it started jobs up to 52 s late, and counted that. Give an overload as many clients as it has jobs under way.

## What is left

A held job takes one of its coordinator's `policy.running_jobs`. A burst that several deputies claim within one report's delay begins up to three jobs on each. A job of several steps is neither held nor counted.
If three urgent jobs are stuck while a less urgent one keeps the cores busy, a job between them waits for that one.
