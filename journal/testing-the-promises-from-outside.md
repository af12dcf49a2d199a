# Testing the promises from outside

Tests written beside the code share its blind spots, so the history test was written from the promises, the guides and the
OpenAPI description, by a model, before it had read any source. [The page of verdicts](verdicts-on-the-promises.md#earlier-runs) has the outcome.

## Choices

- **Record first, judge later.** A client writes a fingerprint of what it read, and the checker makes the cohorts again from their seeds.
  So a record is small (46,000 calls are 2.5 MB compressed), holds no secret, and can be judged again by a stricter checker.
- **No general linearizability checker.** A job's state only moves forward, so it is enough to compare each report with those that had
  returned before it was asked for. A call that got no answer may or may not have happened.
- **Cohorts cannot be downloaded**, so the audit multiplies each by 48 random samples. The workers are emptied first: their caches
  would hide a cohort that the store had lost.
- **"It ended after healing" does not hold promise 3**, since a job that waits for a frozen worker passes that. The short form keeps one
  worker frozen until all jobs have ended, and a minute without progress under unchanging, bearable faults is a violation.
- **Sabotage patches a copy of the source.** A switch in the product could be left on, and a monkeypatch does not reach other processes.

## What it found

The history test found no broken promise, in 12,001 jobs and 317 faults on separate machines. Trying to make each of the
*simulator's* checks fail found more:

| check | why it was weak | now |
| --- | --- | --- |
| another machine checked the chunk | any earlier maker of equal bytes counted as "another", and machines were never compared | each stored copy is traced to its maker, and two workers may share a machine |
| the job does not fail | failing takes 15 s of errors, and the storm lasted 15 s | one schedule in five has a 40 s outage of the store |
| no report of another epoch is believed | there was no such check; without the filter the model crashed at seed 382 | checked at every report |

With these, 6 of 100,000 schedules never ended, all through one livelock (bugs.md). After its fix all 100,000 pass.

## A second reading, on 330 workers

The promises were listed again from the guides by a model that had written neither the system nor the checker. That gave twelve more ways to doctor a record, and showed three blind spots:

- **The stall check could not fire on a large pool.** Its minute began again at every change of faults, and among 330 workers there is one every second. Now
  only the other roles restart the clock. It also looked only at jobs that were *seen* waiting, so an outage of the ledger, in which nothing is seen, passed.
- **Nothing was ever taken back.** No cohort was unshared and no token replaced, though a ledger that falls back to an old state would show first there.
- **The load never reached teams or 16 x 16.** Our guess that larger cohorts would do was wrong: 3,000 to 6,000 samples by 9,000 markers gave 2 jobs in teams in 220 s, since
  a busy pool gets narrow plans. Slower links in the settings did not help either. Teams pay when the table is large beside its inputs, so that load has few markers.

| found | by | now |
| --- | --- | --- |
| a plan with no spare, when exactly pq workers were alive | the new check of spares, 11 times in one storm | fixed (bugs.md) |
| `stripes_done` fell to 0 while a new owner had no worker | an old check; it needs a takeover, in mid-job, while all workers restart | fixed |
| a standby on an old disk waited 46 s for log that was gone | reading the logs of every long fault | it copies at once |
| a primary that was back within 3 s, on an old disk, cost 21 s | reading the logs of every long stall | it gives up the lead as it starts |
| a healthy one-core primary was deposed just as 330 workers restarted and asked for their head | the same | stays; docs/ledger.md says so |

Repeated on the last code, with the same faults but for one store's disk, emptied 22 s later so that its neighbour had caught up, nothing was broken.

**Judging was slow** for two reasons. The figures searched all calls for the audit once for every job, and the truth was computed anew for each block that was read,
with six products for kinship. Now each pair of cohorts is multiplied once, also for its transpose, and kinship is counted only among the samples that are kept:
2,652 jobs take 176 s on three busy cores, where one product for each ordered pair still took 500 s. We considered testing tables with random vectors, which would take seconds, and kept to
whole products, since the service's own check is of that kind.

## What is weak

Under a steady storm nearly every `Unavailable` has some fault to blame, so availability is reported (the longest gap between finished jobs)
rather than held. Small jobs give many commits for a fault to hit, but few long computations; the simulator covers those.
