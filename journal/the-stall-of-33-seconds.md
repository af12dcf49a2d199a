# The stall of 33 seconds

**The problem.** In one trial of `3f03ce4` on separate machines, a coordinator and 8 workers were cut off while a store node was down and a huge job ran. One job finished in 33 s.
We have that sentence, and no logs. **We could not make it happen again, in that version or in this one, so its cause is not proven.**

**What in that version could last so long.**

| suspect | verdict |
| --- | --- |
| 12 s until a silent connection was given up, and 20 s for the actor call that made a new one | it adds up, but it only delayed a worker's return; its tasks moved after 2 s |
| 30 s until a client gave up a silent connection | it asked the other coordinator after 1.5 s |
| 30 s until a worker dropped a lost coordinator's job | a new owner's epoch replaced it at once |
| a cut-off coordinator keeping its jobs | its lease was 5 s; if it kept the ledger and two workers, it kept its jobs too |
| the store | the most likely: no job was done before its tiles were stored, the largest job alone filled the store for 39 s, and a node was missing |

The last is gone with the mechanism: a job no longer waits for the store, except to upload.

**The trial.** `benchmarks.cut_off` puts the services, 8 workers, and the other 8 with a coordinator into three network namespaces. It kills one of three store nodes, has the far coordinator
run 12,000², and lets the far side's packets vanish for good. Four users go on uploading and multiplying 500 samples for 35 s. One run each, at a load of 60 to 110; seconds:

| | small jobs, median before | median | worst | longest with none done | the large job |
| --- | --- | --- | --- | --- | --- |
| `3f03ce4`, with the services and the near workers in one namespace | 0.39 | 0.54 | 2.8 | 1.7 | 13.6 |
| now | 0.32 | 0.48 | 2.0 | 1.7 | 9.2 |
| `3f03ce4`; the far side keeps the services | 0.27 | 0.49 | 2.5 | 1.2 | 8.6 |
| now; the same, with 4 and 4 workers and 8,000² | 0.44 | 1.39 | 7.1 | 2.2 | 8.9 |

So no timeout stalls this combination in either version. Our large job was too small to saturate the store, so the likely cause was not put to the test.
`tests/coordinator/test_cut_off.py` runs the second row at a small size.

**Why the last row was slow.** The coordinators saw every worker alive, and went on placing jobs across the cut. The timelines showed that a slow job had a tile whose two
checkers were both on the other side from its maker. Each further checker was chosen as blindly, after 0.6 s and then 2.5 s.

The workers' probes already show such a cut: each worker reaches the first on the ring that it has not missed, and the connected components of these links are the sides
(`scheduling/ring.py`). A tile is now checked on its maker's side, until one of its tasks fails, so a wrong hint cannot stop a job. New jobs also avoid the workers that are cut off, if those are
under a third of the pool. Avoiding alone would not do for an even split, where a job of six needs both sides of four. Three alternating runs of the last row, on eight cores of a machine at a load of 40 to 60:

| | small jobs done | median | worst | the large job |
| --- | --- | --- | --- | --- |
| before | 73, 72, 84 | 0.89, 0.77, 0.58 | 3.5, 4.1, 4.3 | 19.4, 8.5, 9.5 |
| after | 126, 128, 121 | 0.48, 0.46, 0.50 | 1.9, 1.6, 1.8 | 23.2, 4.9, 4.7 |

**Left open.** The large job is under way when the cut comes, and in one run of three it took about 20 s in either version; we did not find out why. A spare cannot decode across the cut, so jobs have no parity while it lasts.
