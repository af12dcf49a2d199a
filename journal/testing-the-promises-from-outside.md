# Testing the promises from outside

Tests written beside the code share its blind spots, so the history test was written from the promises, the guides and the
OpenAPI description, before its author had read any source. docs/promises.md has the outcome.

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

## What is weak

Under a steady storm nearly every `Unavailable` has some fault to blame, so availability is reported (the longest gap between finished jobs)
rather than held. Small jobs give many commits for a fault to hit, but few long computations; the simulator covers those.
