# When multiplying became cheap, bytes became the job

The trees described here were replaced by [homes](homes-for-input-chunks.md).

*Replaced by [a tile goes from worker to worker](a-tile-goes-from-worker-to-worker.md).*

**How we knew.** The first traffic on 40 one-core machines (160 workers, 150 jobs in 100 s, samples x 0.1) left the
machines 30% busy, and the kernel was 3 of those 30 points. They had moved 96 GB, for 5 GB of cohorts. On those
machines a gigabyte costs about 8 CPU seconds and a link gives about 120 MB/s; a core multiplies 1,100 G a second.
Fetching a row of A then takes as long as multiplying it by 2,300 rows of B.

We had foreseen that a systematic code sends all of A to everyone. With the kernel four times faster than we assumed,
that is no longer a corner case. We found five sources of bytes.

| source | size | remedy |
| --- | --- | --- |
| every worker reads all of A | N copies | **teams** |
| a block of 40 to 60 rows lies in input chunks of 128 | 3 to 4 times B | the planner also tries blocks of whole chunks, and counts the overlap |
| B's chunks came through a tree of workers who did not need them | 2 to 3 times B | the tree has only the chunk's owners; others ask an owner |
| spares fetch a whole stripe of B just when the first tasks are waiting for the store | up to N − pq times B | insurance fetches one chunk at a time |
| a worker that was late because it was cold counted as slow, so the next job went to other cold ones | 22 of 40 seats new on a repeated job | slow now means short of CPU; crews and points follow a hash of cohort and worker |

**Teams.** A crew of 300 can be one code with N = 300, or twelve teams that each use a code with N = 25 on their own
rows of A. Every stripe is still a codeword for which any pq replies suffice, and each team has spares by the same
rule. A worker then reads a twelfth of A and a twenty-first of B, about what an uncoded tiling needs, and not all of
A. The price is more spares (16% for 12%), and that a team can end late; so an idle team takes stripes from the
busiest, and any worker helps a team that has lost half its own. The planner tries both, and a code that the
researcher names always has one team.

Forecasts with 120 MB/s links and cold caches, one team against the best with teams:

| job | one team | teams |
| --- | --- | --- |
| 8,000² on 150 cores | 1.9 s, N = 35 | 0.9 s, 7 x 17 |
| 30,000² on 150 cores | 8.6 s, N = 35 | 3.1 s, 7 x 17 |
| 200,000 with itself on 300 | 48 s, N = 133 | 15 s, 12 x 25 |

**Second attempts can be the load.** Before that run, uploading 5 GB took 90 s, and the store had received nine times
the bytes where three were due. Confirming an upload asked a second worker after 0.6 s and a third after 2.4 s, with
144 chunks in flight for each upload; each worker's store client asked a third node after 0.2 s. A queue in the store
looked like stragglers, and the cure tripled the queue. We had blamed SeaweedFS's garbage collector, and tried three
settings of it on three nodes side by side: 155, 162 and 166 CPU seconds. Now confirmations in flight are bounded
by the number of store nodes, their patience follows measured times, and at most a tenth of a crew repeats the
chores of workers that still answer. (That was not enough for 32 uploads at once: see [bugs.md](bugs.md).)

**Borrowing can be slower than waiting.** On a warm job whose products took 30 ms, idle workers borrowed points of
slightly slower ones, spent 300 ms fetching their blocks, and the multiplying ended at 0.76 s instead of about 0.4.
An idle owner now repeats its own point if a borrower has it.

## At 568 workers

Four workers to each of 142 one-core machines, 1,000 jobs in 330 s, samples x 0.1, at 9d2ca88. The p99s were 2.96, 4.25 and 8.69 s healthy, 3.43, 4.61 and 9.04 s
impaired, and the largest job took 43.5 s. The bottleneck moved three times, and [again later](the-tail-at-600-workers.md).

1. *Second attempts*, and then *copies of A*, as above.
2. *The checker's band.* In a first try at 142 machines, a 400 x 9,000 job got 75 workers for 0.7 s of multiplying, and took 2.5 s, of
   which one check was 1.8 s. Aligned blocks had made its bands 8,448 rows wide, and a checker, which has multiplied one block, must fetch
   the whole band at the job's very end. The forecast now counts that. Small jobs had a median of about 2 s in that try and 0.54 s in the next run,
   but the try also had a third more jobs a second and no warm caches, so the change alone is not measured.
3. *Bytes still.* The healthy run moved 6.2 GB a machine, 880 GB in all, for 4% of the cores' worth of arithmetic. Teams cut what one job moves;
   they do nothing about four workers of a machine keeping four caches, or about the planner spreading a job widely because the pool looks idle.
   [jobs-that-share-the-pool.md](jobs-that-share-the-pool.md) takes up both.

The impaired p99 was within half a second of the healthy one. We do not credit the code for much of that: the uncoded yardstick was not far behind
in a shorter run, and both owe most to avoiding known stragglers and to second attempts at fetching, decoding and checking.
