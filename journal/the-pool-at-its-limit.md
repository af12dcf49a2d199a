# The pool at its limit

## The questions, written before the machines were borrowed

One machine has no links between its workers, no racks and no link to its client. [The second series](where-the-time-goes.md) found that the pool's losses lie there.

On twelve machines of eight cores, with two for the service and one client, and each candidate in turn with its parent:

1. Under three times the pool's capacity, what do small jobs' tasks wait for? Does a remedy keep the pool's rate of work?
2. On racks of eight and four machines, is mixed traffic as quick as in 5be2bace once checks may stay in their maker's rack?
3. With TLS and Ceph, how fast does a worker fetch while it computes, and how fast does the client read? What does each change to those paths gain by itself?
4. Do the new paths give right answers while machines are cut off, paused or killed at full load?

On the target's pool, once, after the last change:

5. How long do the million and the dense table take, also with a rack lost, and where does the time go?
6. On 600 one-core workers with 5% impaired, is the p99 worse than that of 5be2bace on the same machines?

## The answers

| question | answer | where |
| --- | --- | --- |
| 1 | The ranks' clock ran away, so the order became first come, first served. Small jobs fell from 9.4 s to 2.1 s, and repeated tiles from 25% to 7%. All three aims are still missed. | [Overload](overload.md) |
| 2 | Level with 5be2bace: geometric means of 1.28 against 1.11 s on one set of machines, and 1.27 against 1.56 on another. | [Checks and copies](checks-and-copies.md) |
| 3 | A worker fetches 119 MB/s where it fetched 90. Fetching during the upload halves the job, and slows the upload. The time after a dense job did not fall on these machines. | [Chunks](chunks-off-the-event-loop.md), [fetching ahead](fetching-during-the-upload.md), [the client](the-clients-link.md) |
| 4 | Only in part. One rack was cut off during one dense table, which was right. The other faults ran on one machine. | |
| 5 | The million took 370 s, of which the upload was 229. The dense table took 38, 50 and 71 s. | [The third series](where-the-time-goes.md#the-third-series) |
| 6 | Not answered. With healthy workers, jobs took two thirds of 5be2bace's time. | the same |

## Further runs on twelve machines

These had the second set of machines, whose hosts took up to three cores of a node. Every answer was right.

**Overload with all the changes** took 169 s, with a median of 2.6 s for small jobs, 25 s for medium ones and 22 s for lookups. On the first set, the changes to scheduling alone had given 139, 2.1, 6.2 and 6.3.
The hosts took 1,680 core-seconds against 310, and the unchanged code did not run on this set. So a loss by the later changes to fetching is not ruled out.

**Fetching ahead beside small jobs,** after it had stopped pausing for them: the pairs of 120,000 took 38 + 36 s announced, and 65 + 46 s not. The uploads had slowed from 19 s within twenty minutes, with the same client, so that pair of runs says little.

**Without the queue for sending,** the job for the pairs of 80,000 took 15.1 and 13.0 s, against 17.5 and 14.8 with it, in turn. Small jobs beside it took 1.04 and 0.75 s, against 1.02 and 1.06.
[Its design](one-queue-for-a-link.md) says that it should go if it gains nothing. It stays until that has been run with one-core workers too.

## What went wrong in measuring

- With 32 client processes, the driver itself queues an overload's jobs, and their lateness counts as the service's. The comparison above had 140.
- The first races had no small jobs beside the large one. They showed a gain for fetching ahead that a real pool would never have seen.
- The script that was to impair the 600 workers was tried on twelve machines, but only its log was read. Nobody looked for a stopped worker.

The runs on twelve machines cost 176 core-hours, and the full size 339.
