# A machine's workers get neighbouring regions

## The problem

On [19 machines of eight workers](a-quarter-of-the-pool.md), a cold job took twice as long as a warm one. Each worker drew its place by a hash of its own name, so the eight workers of a machine, which share a link and a cache, had eight unrelated regions.

## What was tried

Gigabytes of packed rows that the machines need, in all and on the worst one. They are counted from the scheduler's own regions, at 60,000 markers, with eight one-core workers on a machine.

| | 100,000² on 152 | 60,000² on 600 | 200,000² on 600 | 1,000,000 with itself on 1,000 |
| --- | --- | --- | --- | --- |
| a hash for each worker | 42, 2.5 | 51, 1.1 | 212, 3.6 | 892, 9.7 |
| a hash for each machine, shared by eight groups in a row | 28, 3.0 | 23, 1.2 | 117, 3.1 | 515, 7.6 |
| and those eight regions are cut from one square | 23, 2.1 | 19, 0.8 | 95, 2.1 | 405, 5.6 |
| and machines take turns as spares (chosen) | 30, 1.7 | 26, 0.8 | 122, 1.8 | 520, 6.8 |

We had expected the second line to suffice. It halved the total, but made two of the worst machines worse: the table was halved again and again, so eight regions in a row could lie on both sides of an early cut.

In the third line a machine had the same point in all eight groups. That needs the fewest rows, and **lost on real machines**. Spares fetch every reply to check it, so a machine of eight spares took in 300 MB/s, and its checks timed out.
Counting the inputs alone had hidden that. Now each machine has the spares' points in a third of its groups.

These ran in turn on the same 152 workers, in the order fourth, first, third, fourth. Each cold job had new cohorts. Seconds until done for the dense table, and until read for the sparse one:

| | 30,000², cold | warm | 100,000² above a threshold, warm |
| --- | --- | --- | --- |
| first line | 4.35 | 1.54, 1.45 | 8.06, 7.93 |
| third line | 3.51 | 1.64, 1.67 | 11.6, 11.1 |
| fourth line | 3.40, 3.34 | 1.43, 1.40, 1.40, 1.36 | 8.18, 8.09, 8.12, 7.90 |

So a cold job gains a fifth on 19 machines, from one run of the old way. The counts promise more on 75.

## What it costs

A job of eight groups now runs on six machines, and not on all. A machine that stalls is then less likely to be in the job, but takes a worker from each of its groups. No group loses two.

Regions are also weighed by their tiles now, and not by their stripes.
