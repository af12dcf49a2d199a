# Verdicts on the promises

The runs of the two checkers, newest first. Models wrote the checkers and judged the runs. [The manual](../docs/promises.md) has the promises themselves.

## 57 promises, with gateways, segments and witnesses

A model that had written none of the service added P50 to P57 to [the list](../tests/blackbox/promises.md), and ran five clusters on one machine, without TLS.
They had **3,398 jobs and 148 faults**. All 4,955 reads that were compared were right, and nothing was lost or leaked. Two bugs broke three promises:

- **P35 and P36:** [a sparse matrix gets tiles of 8 x 8](bugs/N380-a-sparse-matrix-gets-tiny-tiles.md). One such job missed its 120 s, and another user's job of one stripe waited over 75 s.
  The checker flagged only the first, since its one trial of P36 uses other jobs. The second was read from the record.
- **P7:** [a gateway answers from an old ledger](bugs/N381-a-gateway-answers-from-an-old-ledger.md).

Both were fixed in 05638fe. A sixth, short run (seed 8106, 80 jobs, 7 faults) then broke nothing, and its gateway said 503. For N380 only the planner was asked again: 171 tiles in place of 38,781.

N161 (P9, P49), N203 (P33, P35, P41) and N204 (P1, P35, P36) are still open, and these runs do not play their cases.

| seed | commit | layout | threads | episodes | jobs | faults | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | c972458 | default, two coordinators | 2 | `store_away`, `unmarked_job` (folder, process), `store_writes`, `lost_segments`, `erasure` | 602 | 30 | |
| 8102 | 092538a | replicated | 2 | `store_away`, `lost_segments`, `storm`, `power_cut`, `erasure`, `one_node_away/store/old` | 803 | 63 | |
| 8103 | 0643b9a | default | 3 | `power_cut`, `unmarked_job/beside` | 709 | 13 | P35, P36 |
| 8104 | 10b9e3b | default | 3 | `drill`, `spares/processes`, `one_node_away/worker/cut`, `only_disk_emptied`, and all trials | 852 | 14 | P7 |
| 8105 | ad136f8 | default | 1 | `half_alive` | 432 | 28 | |

8103 was stopped after its stall, so it has no final reading back. 8104's workers had 2 GB in place of 256 MiB, so that the other episodes could be seen past N380. That run says nothing for N380.

The model that wrote the later fixes ran the same checker on 05b9cc6, with seed 8107 and 8103's episodes and workers, and `lost_segments`. It had 385 jobs and 27 faults, 596 right reads and no stall, and broke no promise. It left out the trials, P36's among them.

Every promise was observed, but "held" means little for these:

| observations | promises |
| --- | --- |
| 1 or 2 | P28, P36, P37, P41 |
| 4 to 8 | P30, P48, P49, P56 |
| 12 to 32 | P3, P5, P22, P24, P46, P51, P52, P53 (three old disks) |

P50 had 1,328, P54 1,039 (one episode, with three power cuts), P55 532 and P57 123 (one restore). A doctored record was caught in each of 24 ways.

**Not observed:** separate machines and TLS; a replicated ledger that loses an unmarked job; the conversion from SeaweedFS; rot in the folder store's files; reading beside a full store; a restore of the replicated layout.
Each new episode ran once or twice, and not ten times. The first lost object of a dense table had one tile, so that trial got a larger table.

The same model read [the witnesses' argument](witnesses.md) against the code, and found three histories in which an old disk was noticed later than before: a mark that was never made after its coordinator died,
a job confirmed on a ledger that was only vouched for, and a ledger that was not yet migrated. It read their fixes, and ran none of the three.

## The 49 promises, at 3b406fc

The independent check was run after the last fix of the second design, at commit **`3b406fc`**: six clusters on one machine, three of each layout, with **7,437 jobs, 486 faults**, 134 backups and 6 restores. All 13,633 reads that
were compared were right, and nothing in the records went against a promise. But the open bugs have cases of their own, which these runs do not play, and those break 15 promises.
So **34 held, 15 are broken, and none was left untried.**

"Held" means only that nothing went against it in what was observed. For P28, P30, P36, P37 and P48 that was very little. The runs had at most one faulty machine, and did not go into what
the manual listed as "Not covered". There P2 and P3 also fall short of their full strength.

| | what the checker looks at | observations | verdict |
| --- | --- | --- | --- |
| P1 | an accepted job is never dropped | 17,480 | **broken** by [N204](bugs/N204-a-large-job-is-passed-for-room-without-end.md) |
| P2 | every product is exact | 6,250 | held |
| P3 | a job completes without N - pq of its workers | 35 | held |
| P4 | no decode mixes versions or points (jobs taken over, or under such drills) | 736 | held |
| P5 | too few workers: queued or refused, with a reason | 81 | held |
| P6 | a fault never costs a right answer (jobs computed under one) | 3,574 | held |
| P7 | no answer from an old or empty disk (calls in the 20 s after its return) | 6,470 | **broken** by [N281](bugs/N281-a-recent-copy-of-a-store-disk-is-trusted.md) |
| P8 | confirmed data is never lost | 39,725 | **broken** by [N281](bugs/N281-a-recent-copy-of-a-store-disk-is-trusted.md) |
| P9 | nobody reads what was not shared | 481 | **broken** by [N160](bugs/N160-rays-users-reach-a-coordinator.md), [N161](bugs/N161-an-impostor-hears-signed-requests.md), [R5](bugs/R5-a-restore-revives-tokens-and-three-more-ways-in.md) |
| P10 | nothing waits for one worker's machine | 119 | held |
| P11 | blocks and large entries are exact | 4,073 | held |
| P12 | kinship is exact | 1,926 | held |
| P13 | a relationship matrix is within 1e-7, and always the same | 1,598 | held |
| P14 | filters and counts are right | 3,096 | held |
| P15 | sample IDs and provenance are the job's own | 13,635 | held |
| P16 | a job has the code that it named | 2,935 | held |
| P17 | reuse only if allowed, of the same user's same contents | 1,430 | held |
| P18 | one faulty machine gets nothing wrong accepted | 834 | held |
| P19 | no honest worker is quarantined | 600 | held |
| P20 | `verify` finds what is wrong | 352 | held |
| P21 | files are read as plink2 reads them, or refused | 123 | held |
| P22 | `--align` is right, and likely mistakes are refused | 46 | held |
| P23 | a download gets its name only when it is complete | 221 | held |
| P24 | a done table outlives its holders (unarchived tables whose holders were struck) | 33 | held |
| P25 | tables are archived, stay so, and are then readable without workers | 10,428 | held |
| P26 | a job never goes back | 14,964 | held |
| P27 | deleting and cancelling stay done | 11,651 | **broken** by [R5](bugs/R5-a-restore-revives-tokens-and-three-more-ways-in.md) |
| P28 | the only ledger or store refuses an emptied disk | 2 | held |
| P29 | the store's writes are synced (calls after a power cut on what was confirmed before it) | 3,705 | **broken** by [N281](bugs/N281-a-recent-copy-of-a-store-disk-is-trusted.md) |
| P30 | a lost tile is computed again | 4 | held |
| P31 | a backup holds all that was confirmed before it began | 3,757 | held |
| P32 | a restore gives everything back | 13,681 | held |
| P33 | no job fails, or is cancelled unasked | 7,437 | **broken** by [N203](bugs/N203-misleading-first-tiles-fail-a-sparse-job.md) |
| P34 | the replicated layout goes on without any one node | 626 | held |
| P35 | after faults everything comes back and ends by itself | 7,002 | **broken** by [N203](bugs/N203-misleading-first-tiles-fail-a-sparse-job.md), [N204](bugs/N204-a-large-job-is-passed-for-room-without-end.md) |
| P36 | small jobs pass large ones | 2 | **broken** by [N162](bugs/N162-other-programs-ports-are-unbounded.md), [N204](bugs/N204-a-large-job-is-passed-for-room-without-end.md) |
| P37 | the archive is drained, and an upload carries on | 2 | held |
| P38 | one key, one job | 1,272 | held |
| P39 | a refusal has a cause and changes nothing; only documented errors | 12,982 | held |
| P40 | a name means the cohort that was last given it | 323 | held |
| P41 | limits hold, and `no-room` is said only while there is none | 28 | **broken** by [N203](bugs/N203-misleading-first-tiles-fail-a-sparse-job.md) |
| P42 | exit codes and Ctrl-C | 751 | held |
| P43 | a share works, and ends when it is taken back | 2,237 | **broken** by [R5](bugs/R5-a-restore-revives-tokens-and-three-more-ways-in.md) |
| P44 | only the owner acts, and administrators get nothing | 1,013 | **broken** by [N234](bugs/N234-a-group-passes-a-deleted-cohort-on.md) |
| P45 | only a valid token works | 13,901 | **broken** by [R5](bugs/R5-a-restore-revives-tokens-and-three-more-ways-in.md) |
| P46 | a signed URL reaches one key in one way | 14 | held |
| P47 | the audit log has everything | 27,471 | held |
| P48 | what is deleted leaves the store | 4 | **broken** by [R5](bugs/R5-a-restore-revives-tokens-and-three-more-ways-in.md) |
| P49 | every port wants a credential | 16 | **broken** by [N160](bugs/N160-rays-users-reach-a-coordinator.md), [N161](bugs/N161-an-impostor-hears-signed-requests.md) |

## The history test

### On separate machines

The largest run checked commit **`1997865`**, which is older than fe26d86 and so lacks [all fixes since](bugs/README.md). It had 34 virtual machines, with TLS: a client, 2 coordinators, 2 heads, 3 ledgers with their etcds,
4 nodes of the former store (SeaweedFS's cluster), and **330 workers**, 15 to each two-core machine. [The journal](the-promises-on-330-workers.md) has the procedure.

| | in 27 minutes |
| --- | --- |
| jobs | 4,566, of which 385 kept large entries, 775 were kinship and 401 relationship matrices; 317 were taken over |
| of real size, at 60,000 markers | 7, from 2,000 x 45,000 to 45,000 x 45,000 |
| faults | 845: 659 of single worker processes, 96 of workers' machines and 90 of the other roles |
| among them | 10 full and 9 slow disks, 13 wrong clocks (by 45 s to 2 h), 9 lossy links, 17 partitions, 11 old disks, 21 drills, and 3 power cuts of everything |
| half the workers' machines wiped while the store was away | 3 times; in the whole run 56 done tables were computed again |
| a backup under faults, restored into a cluster of four workers | 941 jobs and 216 cohorts; nothing was missing or wrong |
| reads compared | 7,620 |
| **wrong answers, lost data, failed jobs, unjust refusals, leaks, honest workers quarantined** | **none** |
| longest time in which no job finished | 26.8 s; 23.0 s after a power cut of everything |
| **stalls** | **16 jobs**, so the bound on waiting was missed |

Half of all jobs were last seen unfinished within 1.1 s of their acceptance, and 99% within 67 s. The workers' machines were over 90% busy whenever we looked.

- **Four stalls were jobs with the code 16 x 16 of 300.** Two took 23 and 26 minutes, and ended only after the faults had. The load cancelled the other two.
  Without faults and load such a job took 2.5 to 17 s. Three likely causes have been fixed since ([slow connections](decoders-need-time-to-connect.md), [H1](bugs/H1-a-cut-off-machine-stops-a-textbook-job.md), [H7](bugs/H7-a-short-pause-of-a-head-restarts-jobs.md)), but the run has not been repeated.
- **Ten were small jobs** that took up to 130 s, all accepted within half a minute of a power cut of everything, after which 330 workers had to start ([R1](bugs/R1-small-jobs-were-slow-after-a-power-cut-of-330-workers.md)). **Two were wide kinship jobs** that advanced, but took 100 and 300 s.

The store on Ceph was checked at `e18f2cb`, on 21 machines (`benchmarks/results/ceph-on-machines/README.md` at 9484253). Nine faults struck its nodes during 2,407 jobs, and no promise was broken.

**Not checked on separate machines:** your own PostgreSQL or S3; any fix after the move to Ceph; rotting disks; two lost disks of one role at once; erasure from the disks; more than 330 workers or 45,000 samples; sparse answers and
relationship matrices of real size; and the default cluster of one ledger and one store. The record cannot show which replies a
decoder used: promise 4 is seen through exact tables, epochs and blame.

### Earlier runs

Their checker began its minute anew at every fault of a service node, so it could hardly find a stall.

| commit | pool | jobs | promises broken | longest with no job done |
| --- | --- | --- | --- | --- |
| [`39cfc5a`](stock-ray-and-s3-on-separate-machines.md) | 36 workers, TLS, also on plain Ray | 5,130 | none | 18.7 s |
| [`616449f`](testing-the-promises-from-outside.md), the first design | 330 workers, 672 faults | 4,142 | none | 27.9 s |
| `386d633` | the same, 648 faults | 2,652 | one, since fixed: `stripes_done` fell to 0 for 5 s | |
| `71e4b5d` | 10 workers, replicated and default | 3,998 | none | 13.4 s |
| `9d2ca88` | the same | 10,454 | none | 106 s, [since mended](promoting-a-standby.md#how-long-a-standby-stays-suspect) |
| `b0c8328`, `f517f53` | the same | 12,001 | none | 12.4 s |
