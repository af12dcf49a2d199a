# Checking version 0.3.0 from outside

A testing model that had written none of kinmul recorded clients' requests while nodes failed, on 10 January 2027, and held the records against [the promises](../tests/blackbox/promises.md).
It changed no source of the product.

**No run lost confirmed data or gave a wrong answer.** Three of nine runs failed. They showed three bugs, all fixed since, and two errors of the check itself.
After the last fix there was time only for the run on 300 workers and a short one on the single layout. The replicated layout was last checked just before that fix, which changed two lines of the client.

## The problem

`tests/blackbox` had not run on this version's code. P138 to P145 were only listed, and the sampled screen met only rows of up to 20,000 markers. The [last check](checking-after-the-fixes.md) had no TLS,
and its run on 300 workers was not kept in the repository, so nobody could repeat it.

## What was added

The manual and the changelog gave eleven more promises, P146 to P156. Five scripted users, three episodes and three trials now try P74 and P138 to P150. Every truth is computed in numpy from the manual's formulas.

| part | what it does |
| --- | --- |
| matrices | It draws a form: a file, a stored, grown or merged cohort, or two cohorts. Then it draws a method, `--missing`, filters, frequencies, weights, groups and a cutoff. `verify` gets only the files, and must pass the result and fail a spoiled one. |
| herds | A cohort of 4,300 samples or more grows twice under fixed frequencies. Each matrix must be a fresh job's. |
| samples | Relatives share one stretch of 40,000 or 70,000 markers, in two ancestries. One minimum is a pair's exact kinship. The sampled screen, the full screen and numpy must agree. |
| downloads | A table of 124 MB is saved while its job runs, or the job is cancelled at its first tile. Or `kinmul fetch` is killed, its draft's files are cut or zeroed in part, and it is run again. |
| usage | A user counts her own jobs and their CPU time, before and after she deletes them. |
| `stalled_holders` | Results lie only on workers. All machines but two or three are paused, cut off or killed until the results have been read. |
| `dead_machine` | Every disk loses what was not synced. The machine of the ledger's primary stays down, with its store node, etcd node, head and workers. |
| `wide` | 9,000 by 9,100 samples at 4,099 markers run as 16 x 16 of 300. A machine of 30 workers and 14 others are struck before the only stripe is done, and stay so until the table has been read. |

`kinmul up` makes only three ledgers. So `--four` writes its configuration with `kinmul init`, and `up` carries on from that.

## The runs

The runs shared 32 cores with other work, at a load of up to 140. The counts of faults include those of the last audit, which empties every worker's disk and reads back all that was confirmed.

| run | commit | layout | calls | jobs | reads compared (entries) | trials | faults | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 04f3e5ce | single, the earlier check | 14,763 | 1,338 | 2,280 (580 million) | 3,890 | 73 in 444 s | all 60 observed promises held |
| 2 | ef37b10c | four ledgers and store nodes, TLS | 17,972 | 1,698 | 2,978 (568 million) | 5,107 | 93 in 686 s | 68 held; **P39, P41 and P138 failed** |
| 3 | 93ca8ab5 | 300 workers | | | | | none | **stopped**, for an error of the check |
| 4 | 93ca8ab5 | 300 workers | 5,443 | 800 | 1,259 (718 million) | 1,025 | 55 in 108 s | all 36 held |
| 5 | 7a82a95b | single | 22,087 | 2,339 | 3,178 (626 million) | 6,199 | 81 in 528 s | all 71 held |
| 6 | 0cdad22a | four ledgers and store nodes, TLS | 9,562 | 905 | 1,356 (187 million) | 3,630 | 92 in 480 s | all 70 held |
| 7 | 0cdad22a | single | 15,344 | 1,351 | 2,327 (862 million) | 3,857 | 64 in 494 s | 69 held; **P39, P64 and P147 failed** |
| 8 | 46c9f306 | 300 workers | 4,518 | 617 | 915 (658 million) | 953 | 55 in 117 s | all 42 held |
| 9 | 46c9f306 | single, without the last trials | 4,427 | 557 | 870 (218 million) | 947 | 45 in 109 s | all 46 held |

The scripted users' jobs and comparisons count as calls and trials, and not as jobs or reads.

- **Run 1:** two storms, PCAs under a storm and beside a machine that miscomputes, lost segments, a store struck while it wrote, a full store, old disks, and two restores.
- **Run 2:** a storm, stalled holders twice, a dead machine twice, one node of every role paused, four failovers in a row, and two restores. Without the dead machine, an upload returned 18 and 22 s after the others had started.
- **Run 4:** with the machine killed and 14 workers paused, the job was done after 5 s. With the machine cut off, 7 paused and 7 killed, it also took 5 s. With the machine paused, 14 killed and the Lagrange basis, it took 22 s.
  The host had at most 23,393 threads.
- **Run 5:** a power cut, killed holders, stalled spares, repeated replies, failing gateways, a takeover, a crowd beside a faulty reducer, growing answers in a full store, no workers, no head, an emptied disk and a blackout.
- **Run 6:** a dead machine twice, a storm, holders cut off, one node of every role without power, and a machine that miscomputes. Uploads returned after 17 and 23 s. Time ran out before `failovers`, `holders` and `takeover`, and there was no restore.
- **Run 7,** beside run 6: a storm, a power cut, paused holders, a paused store, a lost rack, PCAs beside a machine that miscomputes, an old ledger, an erasure, stalled spares, a full store and a restore.
- **Run 8** repeated run 4 with the last fixes, and with the users who download, append and ask for matrices. The three jobs were done after 7, 8 and 8 s.
- **Run 9** had those users too, under two power cuts, a storm and paused holders.

Together the runs observed 84 promises. Runs 6 to 9 did not see P24, P28, P54, P57 to P59 and P61, which rest on the earlier runs.

`doctor.py` spoiled run 1's record in 25 ways, and the judge caught all. It has no case for the new promises. While the new users were being written, they also ran against the clusters of runs 1 and 2, outside those records.

## Every failure

- **A refusal with a poor remedy, in run 2** ([N2660](bugs/N2660-a-refused-sampled-screen-does-not-name-the-screen.md)). A job with `--screen sampled` on 100,000 markers was refused twelve times for lack of memory, and then accepted.
  Our first guess was the paused machine, since the refusals began under it. But they outlasted it by 30 s, and the planner alone showed a limit that moves with the pilot's estimate.
  The check's workers have an eighth of the default memory, and the cohort lay on their true limit. The refusal now names the screen, and the manual states the limit.
  **The load was changed after this failure:** its rows now have 70,001 markers, which fit under any draw. The judge is unchanged. Another model read the change, and accepted it if the refusal got a plain test, which it has.
  No run meets that limit any more.
- **A download crashed on the draft of a larger table, in run 7** ([N2661](bugs/N2661-a-larger-tables-draft-crashes-a-download.md), P39 and P147). The fault was an hour old. Runs 5 and 6 had it too, and did not meet it.
- **An append was refused although it had happened, in run 7** ([N2662](bugs/N2662-an-overtaken-append-is-refused-though-it-happened.md), P39 and P64). That needs a twin under the same key, and an outage in the next moment.
  Both were reproduced without a cluster, and fixed in 9aaf7e14. Runs 8 and 9 are too short to show that such rare cases are gone, so the evidence for the fixes is their own tests.
- **The judge expected a matrix of an empty group, in run 2.** It drew the groups from the genotypes' seed, so one group had only rare markers, and `--maf` emptied it. kinmul warned, and gave that group no matrix.
  The manual did not say so. The one job failed P138 at each of its three readings. **The judge was changed:** it now empties a group on purpose, and demands exactly the other groups' matrices. Another model read the change, and found it as strict.
- **Run 3 asked for a grid code of 16 x 16,** which does not exist, and was rightly refused. The episode now leaves the basis to the planner. Run 4 is the same run after that correction.

## What was weak in the check

- **Run 2 never fetched a tile before its job was done,** in 19 tries, because the jobs were shorter than the busy client's first look. Only the count of such cases showed it. The markers are now repeated twelve times,
  which makes a long job with a cheap truth. In run 5, 5 of 9 saves had tiles early, and 4 of 12 cancellations came in time.
- **All users share one Python process,** which limits them. In run 2, finding the busiest nodes with psutil took two minutes of one episode, so it now reads the kernel's table.
  A table of 80 MB took 10 s to read without its holders, and 6 to 9 s in calm. So the check shows that a reader does not wait for the holders, but not that it loses only "about a second".
- **The wide jobs have one stripe.** The workers are struck one after another while it runs, so some of them may already have replied.

## Not observed

- This folder does not try P73, P75 to P137, or P151 to P156. The last check saw most of P76 to P136 with users that were not kept, and this check did not repeat them.
- Of the new promises, these clauses were not tried: bad files of frequencies or weights (P138), what a worker's URLs allow (P142), the workers that stay listed (P144), and holders that are slow but alive (P148).
- A sampled screen's bound of 2⁻⁹⁰ cannot be observed. Only a gross fault would show. `--screen auto` was not seen to choose a sample, since no job was large enough.
- No run had an earlier version (P72), deputies (P71), two lost disks at once, rot in a node's own files, wrong clocks, or real links. The replicated runs had four ledgers; the suite's own episodes cover three.
