# A reader does not wait for a segment's holders

**The problem.** A job passes two stalled workers of six. But a checked segment lies only on its maker and its checker until it is archived, so if
just those two stalled after "done", the reader waited while four workers were idle. A testing model found it under load, in 1 run of 12, and then
on purpose. Frozen holders cost 5 to 6 s, holders on links of 200 kB/s over a minute, and with the store away the read never ended.

The wait was a row of timeouts: 1 s of silence at the gateway, up to 2.3 s until the coordinator took both workers for down, 3 s more until the archiver gave
them up, a look in the store, and 0.5 s for further losses. Holders whose bytes trickled in were never silent, so the row did not even begin.

## The design

A late read is treated as a late task is: it is repeated beside the first attempt, and nobody is given up.

1. The gateway (`gateway/reading.py`) asks one holder, and the other when that is late. If it still has no answer half a second beyond the usual time, it
   writes the segment's name into the ledger. Its requests stay open.
2. Any coordinator (`coordinator/results/late_reads.py`) reopens the job for all of the table's unarchived segments that have only late holders. The job
   stays done. The repair begins without those workers, and is checked and synced like any other work. It must give the same entries.
3. The gateway sees the new holders in the ledger and asks them too. The first answer with the right digest wins.

Until the new copies are committed the ledger names the old holders, which may still serve the reader or archive the segment. `Job.result` no longer
waits for the end of such a repair, so a second reader is not held up by it either.

## What bounds the waste

- A slow reader cannot cause it. The gateway has all bytes of a bundle before it sends the first, so only the way from the holders is timed.
- The clock starts when the last holder has been asked. That request is paid for from the [budget for backups](one-retry-policy.md), and "late" is measured against the
  gateway's recent reads. So a gateway whose reads are all slow soon reports nothing.
- While a holder still answers its coordinator, a segment is computed again at most once. A full link therefore costs at most one more computation
  of the unarchived part of each table that is read. Each further time needs holders that are really down.
- A job of several steps, such as PCA, can only be repeated as a whole. That is done only if its holders are down.

## Options

Only the chosen one was built. The others were rejected on reading the code, for these reasons.

| option | why not, or why |
| --- | --- |
| Shorter timeouts | They do nothing for slow holders, and still need the store's word. |
| A third copy of each segment | Half as much again of disk and traffic for every job, and N − pq may be more than two. |
| The gateway reopens the job itself | It would save a poll of 0.1 s. But a gateway does not know the pool. With every worker stopped, or the gateway cut off, it would begin repairs that cannot end, or repeat them for ever. |
| The table's archiver decides, in its usual loop | That loop can wait 20 s for a store that has just gone away, and its lease can be a frozen coordinator's. |
| Only the segments that were asked for | The least waste. But a client asks for 32 MB at a time, so a large table would take a round of over a second, and an epoch, for each such window. |
| **All of the table's segments with those holders** | Chosen. One round, or two if three workers are struck and the reports come apart. The price is that a reader of one tile can have more computed than she needs. |
| Keep the old holders listed beside the new | A gateway picks holders at random, so half of all later requests would begin at a slow one. |
| Ban the old holders from the repair | A pool of three machines might then have nobody to settle a dispute. They are left out at the start, and asked last afterwards. |

The archiver had streams, batches, lateness and a timeout of its own for readers. They dated from when readers read only from the store, and are deleted. A
reported segment still goes first in the archive, since a gateway that is cut off from the workers can get it no other way.

## Measured

Six one-core workers and a 2 x 2 code, 6,000 x 6,000 x 8,000, which is 42 MB. The store refused connections during the job. Then the workers that held
the most were struck, and the whole table was read and checked. Other work shared the machine (load 10 to 30 on 32 cores), and the two versions ran one after
the other, so the times are rough. These are all runs, in seconds.

| fault | MB on those holders | 5be2bace | now |
| --- | --- | --- | --- |
| two frozen | 7 to 10 | 5.2, 6.1, 6.1 | 1.4, 1.4, 1.4 |
| two frozen, the store away | 7 to 10 | unread after 20 s, three times | 1.1, 1.2, 1.2 |
| two on links of 200 kB/s, the store away | 10 | unread after 20 s, three times | 1.2, 1.3, 1.3 |
| three frozen | 18 to 19 | 8.7, 8.7, 9.6 | 1.2, 1.2, 1.3 |
| three killed | 16 to 21 | 8.4, 8.6, 8.4 | 1.2, 1.2, 1.4 |

About 0.7 s of that is the wait before the gateway reports. It could be shorter, at the price of false alarms whenever a busy worker misses its turn on a core.

**The waste on a healthy, busy cluster.** The same cluster and 12 clients were confined to six cores, at a machine load of 50 to 60. Each client submitted and read
tables of 500 to 6,000 samples without a pause, for 35 s. The slowest reads took 4.5 s. With the store up, none of 124 jobs was reopened. With the store away, so that every
byte came from holders, none of 165 and none of 181 were. So no CPU was wasted.

## Wrong guesses

- The first slow links limited only the workers' listening ports. Their writes to the store were as fast as ever, and the archive ended those reads in
  0.4 to 0.7 s without any repair. So slow holders are measured and tested with the store away.
- The existing repair seemed enough. But it would have put the same slow workers in the same places, since placement prefers warm caches. And if the new
  copies shared a rack, it would have waited for the store. Both were found by reading, and changed before the first run.

## What is left

- A repair needs its inputs. If the store is away and no reachable worker has them in its cache, the reader waits for the holders.
- If the new holders turn slow as well but still answer, the reader waits for them or for the archive.
- While a table is being repaired, an equal submission does not reuse it, and the web page starts its picture afresh.
