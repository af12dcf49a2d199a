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

The last two rules were later replaced by a wait that doubles, since readers then waited for empty and for slow holders
([N3061](bugs/N3061-a-reader-waited-for-empty-or-slow-holders.md)).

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
- While a table is being repaired, the web page starts its picture afresh. `Job.wait` waits until the repair ends or the table is archived.
- The first request for a result is an entry in the audit log, which must be witnessed. With five workers and two coordinators, the store just killed and two workers frozen,
  `Job.result` took 7.6 to 7.8 s in three runs before the read began. The read then took 1.5 s. The table above times only the read.
- "Late" grows with the gateway's last 32 reads from holders, and only new reads bring it down. So after a spell of slow holders, the next fault is reported later.
  This was read in the code, and not measured.
- If a repair fails, its error stays on the job until the old holders have archived the table. Until then `wait(archived=True)` raises it.

## An independent test

A testing model that wrote none of this played the following on real clusters, at a machine load of 50 to 60 on 32 cores. Every table that was read equalled numpy's.

| trial | outcome |
| --- | --- |
| An equal submission, `kinmul fetch`, and a repair that cannot end while the holders are back | All three were held up: [N2050](bugs/N2050-a-needless-repair-holds-up-its-result.md), now fixed. It was found by reading. |
| During a repair: a cancel, the job deleted, its cohorts deleted, its owner erased, its coordinator killed, a backup | Nothing was spoiled or left behind. |
| A table with adopted tiles, and a code pinned to all five workers | Repaired without the two frozen holders. |
| PCA, both holders frozen, the store away | Read in 2.5 s, with the scores of an earlier run. |
| Pools of two and three workers, both holders frozen | The reader waits for the holders, since nobody could check a new copy. |
| 24 readers of one table, two slow holders | One repair, and all had read within 4.8 s. |
| Every holder slow, the store up | Four jobs were submitted and read in 0.7 to 1.1 s each, with no repair. |

An archive that overtakes a repair was played only in the ledger and with the repair held. No blackbox storm was run.

**Tests that a false alarm can fail.** Five tests read a table that has a single holder left, or whose workers have just restarted, and then demand an unchanged epoch:
`test_the_other_holder_serves_what_one_cannot`, `test_any_one_machine_can_be_lost_without_computing_again`, `test_the_power_of_all_machines_is_cut`, and both in `test_racks.py`.
They fail if that holder stalls for about 0.7 s. They were left as they are, since they are what would notice a gateway that reports too readily.
Each passed once at a machine load of about 50.

**The tests that the change rewrote or removed.**

| test | verdict |
| --- | --- |
| `test_a_reader_of_a_whole_table_yields_to_an_upload_too`, removed | Its mechanism is gone. A table that a reader is late for no longer yields to uploads, like one that a job waits for. |
| `test_a_readers_tile_starts_at_once...` | The readers' own streams are gone. The new test is as strict about what remains: that tile goes first, and alone. |
| `test_the_second_holder_is_asked...`, `test_paused_holders...`, `test_during_an_upload_slow_holders...` | As strict, without the readers' shorter timeouts. |
| `test_a_reader_does_not_wait_for_paused_holders`, removed | The replacement is stricter, since the store stays down. But no test in that file freezes holders while the store is up. |
| `test_readers_that_wait_for_lost_tiles...` | The same assertions. It now also shows that the readers start the repair. |
