# Checking after the fixes

A testing model recorded clients' requests while nodes failed, on 9 January 2027, and held the records against promises P1 to P137. The first check was at commit **e171ad9b**. After more fixes, another testing model repeated it at **15372659**, and on 300 workers at **10f9898f**. Later commits are not covered.

**No run of either check lost confirmed data or gave a wrong answer.** The first found one small bug, since fixed, and one stall of 135 s with a known cause, which is still open. The second found nothing, but did not play the faults behind that stall. 115 promises were observed at least in part, 108 of them in both checks, and 22 in neither.

## Method

The load and the checker are those of `tests/blackbox`. Four further researchers used plain HTTP or the command line, and three repeated scripts for the promises from P78 on, all under the faults.
Answers were compared with numpy or plink2. Other work kept the machine's load between 40 and 460, on 32 cores.

The checker was read first, and was lenient in five ways:

- It took any refusal for `not-found`.
- It excused lost progress by any fault.
- It let a command on sound files exit with 1 for any reason.
- It did not look for the end of a share in the audit log.
- It says nothing of a stall in which no call is owed, as in `failovers`.

This check tightened the first four, and reports the longest stall. `tests/blackbox` itself was not changed. A real record was then forged in 27 ways, such as one wrong bit, a lost job or a stranger's read, and all were caught. A 28th forgery could not be made from that record.

## The first check's runs

| run | calls: Python, HTTP, commands | jobs | reads compared (entries) | faults | verdict |
| --- | --- | --- | --- | --- | --- |
| 1. 300 workers | not counted | | | none yet | ended in its first job, for lack of threads |
| 2. single, 12 workers | 26,852, 2,116, 697 | 2,792 | 4,640 (1,052 million) | 78 in 441 s | failed: N1604, and errors of the check |
| 3. replicated | 8,128, 647, 218 | 928 | 1,823 (241 million) | 33 in 448 s | failed: N1604 |
| 4. 300 workers | 615, 131, 59 | 208 | 205 (258 million) | 2 machines, 28 workers | all held, but it was ended early |
| 5. replicated | 3,246, 248, 70 | 449 | 690 (50 million) | 10 in 310 s | a stall, and an error of the check |
| 6. replicated | 13,469, 1,595, 412 | 1,897 | 2,680 (553 million) | 55 in 496 s | all held |

Runs 2, 3, 5 and 6 ended by emptying every worker's disk, which counts among their faults, and reading back all that was confirmed.

- **Run 2:** a storm of kills, pauses, cuts and hung disks; a power cut; lost holders, a lost rack and a lost coordinator; a frozen head; old disks of the ledger and the store; one emptied disk; a full store; one machine left. Two restores followed.
- **Run 3:** a storm; one node of every role paused at once; 40 rotted files in the backups' folder, and then a restore.
- **Run 4:** 9,000 by 9,100 samples at 4,000 markers, as 16 x 16 of 300 on ten nodes, beside small jobs. Without faults it took 32 s. With a machine of 30 and 14 more workers paused it took 42 s, and with a machine cut off, 7 paused and 7 killed, 31 s. They were struck before the first stripe was done, and stayed so until the table had been read. All three tables were exact.
- **Run 5:** four ledger faults in a row: a pause, a kill, a cut from etcd and a loss of power.
- **Run 6:** a power cut; a machine that miscomputes under a crowd of tiny jobs; an emptied store node; an erasure; killed and frozen deputies; growing answers in a full store.

Runs 3, 5 and 6 ran out of time before their last planned episodes.

## Every failure of the first check

- **Runs 1 and 4 ended themselves** when the machine reached 24,000 threads, of which the cluster had some 19,000. Run 4 was then in its fourth wide job. So a killed machine, a killed coordinator, a wide job fetched by the command line and the last audit were not seen at that size until run 9.
- **[N1604](bugs/N1604-an-import-in-another-thread.md), in runs 2 and 3.** Four calls raised a raw `AttributeError`, because another thread was importing xarray. That breaks P39 and P101, and failed a step each of P64, P69 (twice) and P135. The case passes since the fix.
- **Run 5 confirmed no change for 135 s,** with only one ledger node down (P34, and the bound of 90 s). One node had been killed, and restarted seven seconds before the primary lost its power. It had not caught up, so its vote did not count, and the two waited for the third. That is the rule behind [N1380](bugs/N1380-two-ledger-nodes-wait-for-the-third.md), here without a general power cut. Nothing was lost. It was seen once and not repeated.
- **Errors of the check.** In run 2 it expected `third` for a kinship of `nan`, where `unknown` is right. That failed 13 trials each of P86 and P104, which held in runs 3, 5 and 6 once it was corrected. It also took four true refusals of `kinmul unshare` for causeless, and the trial of P49 did not trust the store's certificate. In run 5 its own eigenvectors did not converge, which ended one scripted user.

## The second check

It had the same load and the same tightened checker. Each part ran once, and **no run failed.** Runs 7 and 8 ran side by side, beside other work, at a load of up to about 140. Run 9 had the machine to itself.

| run | commit | calls: Python, HTTP, commands | jobs | reads compared (entries) | faults | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 7. single, 12 workers | 15372659 | 14,057, 1,645, 462 | 1,533 | 2,293 (665 million) | 66 in 738 s | all 97 observed promises held |
| 8. replicated | 15372659 | 16,205, 1,568, 439 | 1,856 | 3,313 (659 million) | 65 in 701 s | all 81 held |
| 9. 300 workers | 10f9898f | 886, 144, 78 | 236 | 472 (683 million) | 71 in 119 s | all 25 held |

The counts of faults include those of each run's last audit and trials. The longest spells without a confirmed change were 22, 24 and 2 s. N1604 did not come back.

- **Run 7:** a storm; lost holders; a power cut; a paused store; a lost rack; one emptied disk; a job taken over again and again; a store struck while it wrote; the head cut off; old disks of the ledger and the store. All that was confirmed was read back with the workers' disks emptied, and a restore that ends all access followed. One of 29 backups refused to run, rightly, because the ledger was being given an old disk.
- **Run 8:** a storm under 15 PCAs; 40 rotted files in the backups' folder; a power cut; an emptied store node; an erasure; one node of every role paused at once; a machine that miscomputes; killed and frozen deputies. All that was confirmed was read back in the same way, and then the last backup's contents from a restored cluster.
- **Run 9** was run 4's work, and this time it ran to its end, with at most 19,071 threads on the machine. Four jobs of 16 x 16 each lost a machine of 30 and 14 more workers before their first stripe was done. With the machine killed and 14 paused it took 16 s, and with all 44 paused, 16 s. With the machine cut off, 7 paused and 7 killed it took 18 s. With the machine paused, 14 killed and the job's coordinator killed too, it took 15 s. The first table was fetched by the command line, the second in Python and the others over HTTP. All four were exact, and so were all results when they were read again with every worker paused.

Time ran out after 10 of run 7's 17 planned episodes, and after 8 of run 8's 10. So the second check had no episode of a full store, a last machine, joining machines, `doctor` or growing answers, and **P61, P77, P107, P109, P112, P117 and P120 rest on the first check alone.** Nor did it play run 5's ledger faults in a row, so it says nothing of that stall.

Between 15372659 and 10f9898f, fixes changed the analyses of ancestry and arrays, the judging of variant sites, how `verify` follows filters, and the start of a replicated store's node. Run 9 does not try those.

## The promises

**Observed, and held but for the first check's failures:** P1 to P71, P74, P76 to P83, P85 to P91, P93, P94, P96 to P102, P104 to P107, P109, P112, P115, P117 to P121, P123, P128, P129, P131 and P134 to P136.

That includes all that earlier checks had missed, except P72. But an observation seldom covers every clause of a promise, and in the first check these had five or fewer:
P28, P36, P37, P41, P52, P56, P60, P77, P94, P101, P106, P107, P112, P115, P117 to P121, P123 and P131. P10 and P34 were judged only by deadlines of 75 to 120 s. P24, P46, P51, P53, P57, P58, P68 and P70 were seen only on the single layout.

**Not observed in either check:**

| what | promises |
| --- | --- |
| real sizes, links, timings and memory | P73, P75, P108, P111, P113, P114 |
| earlier versions and upgrades | P72, P95, P122 |
| files of variant sites, PCA's limits, the web page | P84, P92, P103 |
| expiry, and the erasure of caches | P110, P137 |
| resuming `up`, and a restore's options | P116, P130 |
| others' filesystems, PostgreSQL, S3 and Ray | P124 to P127 |
| the firewall and the challenge | P132, P133 |

No run of either check had TLS, two lost disks at once, rot in a node's own files, or wrong clocks. The drills of stale, misplaced and repeated replies were not played, so P4 rests on jobs that changed their coordinator. Neither check reached the last three episodes planned for the single layout (`spares/processes`, `no_workers` and `transfers`), so P3 rests on the runs with 300 workers. P20 to P22 met only plain files, and not the odd ones behind this round's wrong answers.
