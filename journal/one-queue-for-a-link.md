# One queue for a machine's link

**The problem.** On 600 workers, small stored jobs took up to 1.7 s beside large ones, where the aim is 0.6. A worker put an urgent job's fetches first, but its seven neighbours each kept six chunks of a large job in flight.

## Where the time went

`python -m benchmarks.shared_links` shows it on one machine. Each machine is a network namespace with four one-core workers, behind a link that the kernel limits both ways, with a queue of 30 ms.
One user multiplies two new cohorts of 16,000 x 60,000, twice. Another sends three small jobs a second, on 60 stored cohorts of 200 to 1,200 people, of which a few are much the busiest. So many small jobs are cold.
The figures are from an otherwise idle machine of 32 EPYC cores, with the nodes' folders in memory. With 40 to 85 jobs in a run, the p99 is about the slowest job.

| before, one run each | small, alone: median, p99 | beside: median, p99 | in the last product of the slowest tenth, ms: whole | fetching | its turn | computing |
| --- | --- | --- | --- | --- | --- | --- |
| 4 machines, 3,000 MB/s | 0.25, 0.49 | 0.26, 0.60 | 178 | 57 | 56 | 37 |
| 4 machines, 100 MB/s | 0.52, 0.78 | 0.56, 1.24 | 599 | 316 | 32 | 127 |
| 6 machines, 60 MB/s | 0.40, 0.70 | 0.89, 2.56 | 1,164 | 1,046 | 0 | 32 |

We had suspected that the larger tiles would make the wait for a core matter as much. It does not: with a fast link, a large job hardly delays a small one.
And on the slow links, 0.6 s is out of reach even alone. The largest small job reads 36 MB, which is 0.6 s of one such link.

## The design

The workers of a machine share one queue for what they fetch, and one for what they send (`worker/resources/link.py`). Each has four places, or one for each worker if they are more.
The lowest rank goes first, workers of one job take turns, and an urgent job does not wait for a less urgent one's places. A chunk that one worker is fetching is left to it.

**A job that is alone is not held to the places.** They bind it only for 5 to 10 s after a more urgent job has used the link. On a pool of busy workers, a transfer was seen to take 120 ms on a link that needs 4 for it.
Four places would then slow a large job for nobody's gain. The price is that the first small job after a lull finds the link as full as before.

**A place is held only while bytes move.** A transfer that has been quiet for 50 ms, or has taken 0.5 s, stops counting. So a frozen home, a slow one, a home that is still fetching, a slow store and a stalled reader all need no rule of their own.
Nor can two machines wait for each other. A body waits at its sender for half a second at most, or its reader would take the sender for frozen.

| who keeps the queue | |
| --- | --- |
| One process that fetches for the machine | Not built. If it froze, so would all its workers. And a sender costs 1.4 CPU-seconds a gigabyte, so one Python process could not fill the link of 96 cores. |
| One worker that grants turns | Not built. Every transfer would wait twice for a busy event loop, and the others would need heartbeats and an election to pass it. |
| The chunk's hash names the worker that fetches it | Not built. It needs no shared state, but each worker would cache its neighbours' chunks, and it does nothing for senders. |
| Priorities in the kernel or the switch | Not built. The queue that fills is the switch's port towards the reader, which is not ours to configure. |
| **Nobody: each worker has a row in one file** | Chosen. A worker reads all rows, decides for itself, and wakes the next through a socket. It renews its row every 25 ms while it has transfers, and a row lapses after 100 ms. |

The file is read and written, and not mapped, since a full disk would kill a process that wrote to a mapping. It holds no genotypes, and says only when to begin. A chunk is hashed when it arrives, and again when it is read from a neighbour's file.

## Each choice by itself

Six machines at 60 MB/s, one run each, in this order.

| | small, beside: median | p90 | p99 | both large jobs, s | GB to the workers |
| --- | --- | --- | --- | --- | --- |
| before | 0.70 | 1.69 | 2.97 | 21.6 | 5.54 |
| six places, at both ends | 0.45 | 0.97 | 2.54 | 20.1 | 5.30 |
| six, only for fetching | 0.49 | 0.95 | 2.00 | 21.2 | 5.40 |
| three, at both ends | 0.32 | 0.69 | 1.19 | 22.6 | 5.35 |
| six, and no backup on an idle link | 0.48 | 1.01 | 1.60 | 20.8 | 5.45 |
| that, and an urgent transfer takes three of the others' places | 0.42 | 0.80 | 1.68 | 21.6 | 5.38 |

The number of places matters most, and four is the compromise. We had feared that a worker with fewer transfers would often think its link idle, and waste bytes on backups. It did not, so that rule stays.

The queue for sending showed no gain by itself. Here a small job reaches nearly every machine, so the readers' queues already hold the large job back. It is meant for a pool where a small job's homes serve only large jobs' readers, and **that is untested**.
If it gains nothing there either, it should go.

## The result

Before and after in turn, with new traffic for each pair. Seconds.

| six machines, 60 MB/s | before | after |
| --- | --- | --- |
| small, beside: median | 0.86, 0.64, 1.04 | 0.43, 0.34, 0.49 |
| p90 | 1.91, 1.34, 2.51 | 0.94, 0.89, 1.11 |
| p99 | 2.52, 2.41, 3.19 | 1.44, 1.56, 1.38 |
| small, alone: p99 | 0.98, 0.56, 0.90 | 0.77, 0.60, 0.83 |
| both large jobs | 20.9, 18.0, 20.1 | 22.1, 20.9, 22.8 |

On four machines at 3,000 MB/s, one pair of runs gave the small jobs a median of 0.27 before and 0.32 after, and a p99 of 0.46 and 0.51. The large jobs took 9.5 and 10.1.
That may be noise, or the price of no longer putting off fetches for the sake of cores.

**Both aims are missed.** Small jobs take half as long, but their p99 is 1.4 to 1.6 s, not 0.6. About half of that they need alone on these links. For the rest, the slowest still waited mostly for chunks in the runs that were traced.
We guess at lost packets, since the ports drop what does not fit their queues, but did not count them.

**And beside small jobs, the large ones take 6 to 16% longer.** They now really wait for the small ones, and a few places leave a link idle more often than 24 transfers did. With six places they were no slower in the single runs above, and the small jobs' p99 was 1.6 to 2.5 s.
A large job that is alone is not held to the places, but that was not timed. Nor were real machines, or a failing one under this traffic.

## What went, and what stayed

The notices that neighbours polled every 10 ms are gone. So are the waits of a fetch, and of a request for a piece, for more urgent jobs on the same worker.

**The hard links stay.** They are how a chunk that came once reaches all the workers of a machine, with one copy on the disk and in the page cache. Without them it would cross loopback for each worker, at twice the CPU or more ([cheaper bytes](cheap-bytes-between-workers.md)).

**Archiving keeps its own pause,** and a reader's segments and the copies of an upload take no turn. They have no rank.
