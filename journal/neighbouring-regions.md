# A machine's workers get neighbouring regions

## The problem

On [19 machines of eight workers](a-quarter-of-the-pool.md), a cold job took twice as long as a warm one. Each worker drew its place by a hash of its own name, so the eight workers of a machine, which share a link and a cache, had eight unrelated regions.

## What was tried

Gigabytes of packed rows that the machines need, in all and on the worst one. They are counted from the scheduler's own regions, at 60,000 markers, with eight one-core workers on a machine.

| | 100,000² on 152 | 60,000² on 600 | 200,000² on 600 | 1,000,000 with itself on 1,000 |
| --- | --- | --- | --- | --- |
| a hash for each worker | 42, 2.5 | 51, 1.1 | 212, 3.6 | 892, 9.7 |
| a hash for each machine, shared by eight groups in a row | 28, 3.0 | 23, 1.2 | 117, 3.1 | 515, 7.6 |
| and those eight regions are cut from one square (chosen) | 23, 2.1 | 19, 0.8 | 95, 2.1 | 405, 5.6 |

We had expected the second line to suffice. It halved the total, but made two of the worst machines worse: the table was halved again and again, so eight regions in a row could lie on both sides of an early cut.

A machine has the same point in all eight groups, so a machine of the grid needs half of each side. The spares' machines need all of both, and are the worst ones. Mixing the points would make every machine as bad as those.

## What it costs

A job of eight groups now runs on six machines, and not on all. A machine that stalls is then less likely to be in the job, but takes a worker from each of its groups. No group loses two.

Regions are also weighed by their tiles now, and not by their stripes.
