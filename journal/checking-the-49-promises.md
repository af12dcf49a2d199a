# Checking the 49 promises

A testing model made three runs of [the checker](../tests/blackbox/README.md) before most fixes. Every node had its own processes, on a machine with a load average of 60 to 130 on 32 cores.
41 promises held, 8 were broken, and 0 were not tried at all. "Held" means only that no observation went against it; the last column says where that is thin.

| run | commit | layout | seed | seconds of faults | faults | calls | cohorts | jobs | reads compared | trials |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 8f0be71 | default, 12 workers | 7101 | 429 | 92 | 9,972 | 551 | 1,450 | 2,077 | none |
| B | 8f0be71 | default, 12 workers | 7102 | 508 | 52 | 4,418 | 186 | 644 | 1,276 | 1,056 |
| C | 6252e23 | replicated (Ceph), 8 workers | 7103 | 707 | 59 | 7,711 | 375 | 1,101 | 1,981 | 2,733 |

```sh
# A, with the checker as it was before disks, backups and files were added
run.py --seed 7101 --seconds 420 --workers 12
# B
run.py --seed 7102 --seconds 0 --episodes power_cut,sick_disk/store/full,sick_disk/ledger/full,sick_disk/worker/full,storm,only_disk_emptied,power_cut
# C (a longer list, ended here by `enough` for lack of time)
run.py --seed 7103 --replicated --workers 8 --seconds 0 --episodes one_node_away/store/empty,storm,power_cut,spares/processes,one_node_away/store/hang,sick_disk/store/full,no_workers,one_node_away/ledger/full
```

A had storms, a blackout, flapping, single processes, a drill, lost holders, a takeover, `store_again`, an emptied only disk and two workers' machines away.
B and C made 40 backups under the faults, and each restored its last into another cluster and read it back. Most trials are polls of dead tokens.
`doctor.py` caught all 18 spoilings of B's record.
P34's limit of 75 s for a small upload was added after C had run, when its record showed an upload of 111 s; C was then checked again.

**Not played, so play them next:** `spares/cut:worker`, `spares/cut:store`, `one_node_away/worker/hang` (H1 to H3); and with `--replicated`,
`one_node_away/ledger/cut:ledger`, `one_node_away/ledger/hang`, `one_node_away/store/old`, `one_node_away/store/cut`, `one_node_away/head/power`, `takeover`, `store_again`, `holders`, `drill`.
No Ceph node was cut off or given an old disk in C. The checker cannot play flipped bits, two lost disks, clocks, or an operator's own PostgreSQL or S3.

| promise | verdict | A | B | C | notes |
| --- | --- | --- | --- | --- | --- |
| P1 an accepted job is never dropped | held | held 3623 | held 1738 | held 2696 |  |
| P2 every product is exact | held | held 785 | held 611 | held 892 |  |
| P3 a job completes without N - pq of its workers | held | - | - | held 12 | only paused or killed worker processes; cuts between workers (H1, H2) and a worker's hung disk (H3) were not played |
| P4 no decode mixes versions or points | held | held 30 | held 8 | held 6 |  |
| P5 too few workers: queued or refused, with a reason | held | held 15 | held 3 | held 18 |  |
| P6 a fault never costs a right answer | held | held 603 | held 212 | held 455 |  |
| P7 no answer from an old or empty disk | **broken** | held 2077 | **broken** 2 of 2 | held 753 | L11: the only store says `Corrupt`, the only ledger `not-found`, from an old disk. Replicas held |
| P8 confirmed data is never lost | **broken** | held 7394 | **broken** 1 of 3846 | held 6003 | L15: a renamed filter went with its parent (15 s race; missed in C). Nothing lost to any fault |
| P9 nobody reads what was not shared | held | held 89 | held 66 | held 86 |  |
| P10 nothing waits for one worker's machine | held | held 235 | - | - | two episodes |
| P11 blocks and large entries are exact | held | held 706 | held 335 | held 620 |  |
| P12 kinship is exact | held | held 274 | held 218 | held 283 |  |
| P13 a relationship matrix is within 1e-7, and always the same | held | held 312 | held 126 | held 212 |  |
| P14 filters and counts are right | held | held 651 | held 216 | held 447 |  |
| P15 sample IDs and provenance are the job's own | **broken** | held 2077 | **broken** 1 of 1277 | held 1982 | W13; the trial passes at 6252e23 |
| P16 a job has the code that it named | held | held 613 | held 200 | held 454 |  |
| P17 reuse only if allowed, of the same user's same contents | held | held 267 | held 112 | held 222 |  |
| P18 one faulty machine gets nothing wrong accepted | held | held 209 | - | - | one `miscompute` drill; no bit flips (W5, W9) |
| P19 no honest worker is quarantined | held | held 154 | held 120 | held 104 | only that no honest worker is quarantined |
| P20 `verify` finds what is wrong | **broken** | - | **broken** 1 of 23 | **broken** 1 of 42 | W7: a wrong FID passes |
| P21 files are read as plink2 reads them, or refused | **broken** | - | **broken** 2 of 10 | held 16 | W1, W2; both trials pass at 6252e23 |
| P22 `--align` is right, and likely mistakes are refused | held | - | held 5 | held 7 | W4, W12 not tried |
| P23 a download gets its name only when it is complete | held | - | held 14 | held 27 | W3 not tried |
| P24 a done table outlives its holders | held | held 8 | - | - |  |
| P25 tables are archived, stay so, and are then readable without workers | held | held 1971 | held 838 | held 1497 |  |
| P26 a job never goes back | held | held 3142 | held 1390 | held 2287 |  |
| P27 deleting and cancelling stay done | held | held 983 | held 541 | held 782 |  |
| P28 the only ledger or store refuses an emptied disk | held | held 1 | held 1 | - | only the refusal |
| P29 the store's writes are synced | held | - | held 1279 | held 760 |  |
| P30 a lost tile is computed again | held | - | held 2 | held 2 |  |
| P31 a backup holds all that was confirmed before it began | held | - | held 451 | held 597 | one restored backup a run |
| P32 a restore gives everything back | held | - | held 770 | held 1014 |  |
| P33 no job fails, or is cancelled unasked | held | held 1450 | held 644 | held 1101 |  |
| P34 the replicated layout goes on without any one node | **broken** | - | - | **broken** 2 of 132 | H4 (primary's disk full), and **new**: N12 (a store node's hung disk) |
| P35 after faults everything comes back and ends by itself | held | held 1319 | held 682 | held 1027 |  |
| P36 small jobs pass large ones | held | - | held 1 | held 1 | one trial; starvation not tried |
| P37 the archive is drained, and an upload carries on | held | - | held 1 | held 1 | only a killed upload; draining not tried |
| P38 one key, one job | **broken** | held 255 | **broken** 1 of 98 | **broken** 1 of 191 | W11 |
| P39 a refusal has a cause and changes nothing; only documented errors | **broken** | held 1147 | **broken** 1 of 583 | held 924 | L8 (`--out` replaced the input); passes at 6252e23 |
| P40 a name means the cohort that was last given it | held | held 64 | held 29 | held 45 |  |
| P41 limits hold, and `no-room` is said only while there is none | held | - | held 19 | held 2 | no quotas |
| P42 exit codes and Ctrl-C | held | - | held 73 | held 113 |  |
| P43 a share works, and ends when it is taken back | held | held 252 | held 90 | held 194 |  |
| P44 only the owner acts, and administrators get nothing | held | held 176 | held 133 | held 161 |  |
| P45 only a valid token works | held | - | held 836 | held 2392 | S1 was not hit |
| P46 a signed URL reaches one key in one way | held | - | held 7 | held 7 | expiry not waited for |
| P47 the audit log has everything | held | held 5724 | held 2120 | held 3978 |  |
| P48 what is deleted leaves the store | held | - | held 2 | held 2 | the bucket's listing only, not the disks (see N2 and N3) |
| P49 every port wants a credential | held | - | held 5 | held 11 | S3 gateway, ledger, API; not Ray, etcd or TLS |

## After the first fixes

Run D was at 1baf4b3, on the replicated layout with 8 workers and seed 7104: 49 faults, 6,466 calls, 958 jobs and 1,783 reads compared.

```sh
run.py --seed 7104 --replicated --workers 8 --seconds 0 --episodes one_node_away/store/old,one_node_away/store/cut,takeover,store_again,holders,drill,storm
```

P3, P10 and P28 were not observed, and the episodes that show H1 to H4, L11 and N12 were not played. The other 46 promises held, P15, P20, P21, P38 and P39 among them.

The checker first called P27 broken once. The restored cluster had a filtered copy whose parent was deleted at 360.5 s, but its backup had ended at 359.1 s.
The checker now holds a restored cluster only to the deletions before its backup. Another testing model [reviewed that change](#the-rule-for-a-restored-cluster).

Run E was at b4ef831, after the fixes of the testing models' finds, on the default layout with 12 workers and seed 7105: 42 faults, 4,149 calls, 616 jobs and 1,157 reads compared.

```sh
run.py --seed 7105 --workers 12 --seconds 0 --episodes spares/processes,power_cut,only_disk_emptied,storm
```

P7 was broken, by L11. P10, P18, P24 and P34 were not observed, and the other 44 held.

## The remaining episodes, and new ones

Another testing model made three runs with 8 workers, at a load average of 40 to 270. No answer was wrong and nothing was lost.

| run | commit | layout | seed | faults | jobs | reads compared | held | broken | not observed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| F | 98557bd | replicated | 7201 | 16 | 1,400 | 2,146 | 42 | P3, P34 | P4, P18, P24, P28, P29 |
| G | d1ecd83 | replicated | 7202 | 15 | 966 | 1,829 | 35 | P35 | P3, P7, P10, P18, P24, P28, P30, P36, P37, P41, P46, P48, P49 |
| H | 46bcf66 | default | 7203 | 13 | 222 | 428 | 33 | none | P3 to P5, P10, P18, P24, P28 to P30, P34, P36, P37, P41, P46, P48, P49 |

```sh
run.py --seed 7201 --replicated --workers 8 --seconds 0 --episodes one_node_away/ledger/cut:ledger,one_node_away/ledger/hang,one_node_away/head/power,spares/cut:worker,spares/cut:store,one_node_away/worker/hang
run.py --seed 7202 --replicated --workers 8 --seconds 0 --no-trials --episodes failovers,one_of_each/power,bad_network/reset
run.py --seed 7203 --workers 8 --seconds 0 --no-trials --episodes standstill,bad_network/drop
```

- **P3**, as in H1 and H11: a textbook job stood still while two machines were cut off from the other workers, and two done tables could not be read while two were cut off from the store.
- **P34**, as in H4: no upload was answered in 120 s while the primary was cut off from its standbys, or its disk hung.
- **P35**, new: after 30 s of reset connections a sound worker stayed down for 304 s, until its node was restarted. The driver waited for `describe` on a half-open connection.
- **P27**, new, shown by a script: a share, a membership or a token's replacement that ended in `Unavailable` at a paused coordinator took effect after a later, confirmed change, and undid it.
  So did a refused `erase_user`, once the token had been revoked. The checker cannot see this, since it lets an unanswered call take effect at any later time.

A first try of G hung in the checker itself, which forked beside a product of OpenBLAS. It now uses one thread. `one_of_each` has been played only with `power`.

### The rule for a restored cluster

Holding a restored cluster only to the deletions before its backup began is right, but the check was weaker than P27. The cluster was never asked for anything that had been
deleted, except filtered copies (2 observations in F), nor for what was cancelled or unshared. And any error passed as "still deleted", also `Corrupt`.
It is now asked for everything that was confirmed before the backup (687 observations of deleted things in G), only a refusal passes, and a cancelled job must not be readable.

## After the fixes of H1 to H5 and H11

The three episodes that broke P3 and P34 in run F were played again on three new seeds, at commit 9164b3b and a load average of 60 to 130. Later fixes were not part of these runs.

| seed | faults | jobs | reads compared | held | broken | not observed |
| --- | --- | --- | --- | --- | --- | --- |
| 7301 | 13 | 624 | 1,294 | 36 | none | 13 |
| 7302 | 13 | 652 | 1,324 | 36 | none | 13 |
| 7303 | 13 | 699 | 1,404 | 36 | none | 13 |

```sh
run.py --seed N --replicated --workers 8 --seconds 0 --no-trials --episodes spares/cut:store,spares/cut:worker,one_node_away/ledger/cut:ledger
```

## At e223cf0

A third testing model made three runs, at a load average of 40 to 235. All 4,904 reads that were compared were exact, and all three restores held.

| run | layout | seed | faults | jobs | reads compared | episodes |
| --- | --- | --- | --- | --- | --- | --- |
| I | replicated | 7401 | 24 | 656 | 1,331 | `takeover`, `one_of_each/kill`, `sick_disk/store/hang`, `failovers`, `drill` |
| J | default | 7402 | 62 | 1,063 | 2,045 | `storm` twice, `only_disk_emptied`, `power_cut`, `bad_network/drop`, `one_node_away/worker/full`, `spares/cut`, `drill`, `sick_disk/store/full` |
| K | replicated, without the trials | 7404 | 33 | 811 | 1,528 | `holders`, `power_cut`, `spares/cut:head`, `one_node_away/ledger/old`, `one_node_away/store/old` |

Every promise was observed in at least one run. The records broke only P36, in I and J. There the trial's twenty large jobs had all ended by the time that the small one had,
and by the logs they ended as fast as they were submitted. The trial now uses far larger jobs, and says "not tried" if that happens again.

The testing model's own scripts broke P1, P6 and P35 ([N146](bugs/README.md)), P36 (N147), P7 and P33 (N103), P41 (deleted cohorts that queued jobs keep), and P33 again (a sparse answer in a store that others fill).
A fourth run, with seed 1 on the default layout and 25 faults, broke P7, P8, P31 and P33 after `sick_disk/store/full`: see [N171](bugs/N171-a-full-disk-tears-an-index.md).
It also called P44 broken, since an administrator had read a cohort that was shared with everybody. That rule now spares what may have been open to the administrator as a user.

## The first cases again

Every first case of the review was played again, and none showed its bug: W1 to W15 at b875c75, and L1 to L17, H1 to H18 and S1 to S11 at 850e11d.
L2's script restores into the bucket that has survived, which L5's fix refuses, so a copy that restores into a new store stood in for it. Later fixes were not part of these runs.

## At 4e0c094

A fourth testing model made three runs. Of the 49 promises 46 held. The records broke P35 ([N231](bugs/N231-a-reset-connection-stops-the-driver.md)), and the testing model's own scripts broke P33 (N155) and P36 (N205).
The same testing model found [faults in the checker](bugs/N232-the-checker-excuses-too-much.md). The records of these runs were not kept.

| layout | seed | faults | jobs |
| --- | --- | --- | --- |
| default | 7501 | 65 | 785 |
| replicated | 7502 | 103 | 1,634 |
| default | 7503 | 40 | 755 |

Another testing model upgraded clusters of fe26d86 in every layout, and lost nothing. A third read the changes to existing tests that had come with the move to Ceph and with later fixes
(`test_costly_requests.py`, `test_cut_links.py`, `test_reasons.py`, `test_cut_off.py`, `test_own_ray.py` and the proxy's test), and found none less strict.

## At c68db26 and f2c34b0

A fifth testing model made four runs. No record broke a promise, and the first two together observed all 49. The last two had frequent erasure and scrubbing, and new episodes with two faults at once or in succession.
The testing model's own script broke P1, P32, P35, P36 and P41 (N263).

| commit | layout | seed | faults | jobs | reads compared |
| --- | --- | --- | --- | --- | --- |
| c68db26 | default | 7701 | 73 | 1,290 | 2,295 |
| c68db26 | replicated | 7702 | 114 | 1,519 | 2,804 |
| f2c34b0 | replicated | 7703 | 108 | 3,053 | 5,495 |
| f2c34b0 | default | 7704 | 105 | 2,633 | 4,788 |

Two more testing models read the changes to existing tests since 4e0c094. A control of N220 had lost strictness, and f2c34b0 gave it back. The changed test of N155 no longer showed that two waiting jobs
both end in a measured store, which N233's test now does. Of the fixes N190 to N231, some were attacked on a cluster, which found N233, N234, N245 to N249, N263 and N264.
N192, N195, N200 to N202, N205, N210, N219 and N231 were only read.

The first cases of L1 to L17, H1 to H18 and S1 to S11 were played again at 26815b4, and none showed its bug. For L2 a copy that restores into a new store stood in again, at e921299.
W1 to W15 were played again at 6dc2fb0, with the same outcome. The testing models' scripts for N245 to N249 and N263 to N265 pass with the fixes.

Two further testing models attacked the fixes from N233 on, each for about ten minutes, and found one regression, in N233. They found no changed test less strict.
They only read N245, N247, N262 to N265 and N280, and nobody tried N239. One could not set up N260's main case, which has so been shown only by the model that fixed it.

## After the last fix, at 3b406fc

Six runs went side by side, as the fifth testing model had laid them out, at a load average of up to 183. No record broke a promise, and each promise was observed in at least two.
[The verdicts](verdicts-on-the-promises.md#the-49-promises-at-3b406fc) also count the open bugs, by that testing model's judgment, to which N234, N281 and N203's stall were added.

| layout | seed | faults | jobs | reads compared | not observed |
| --- | --- | --- | --- | --- | --- |
| default | 7601 | 71 | 1,371 | 2,424 | P34 |
| replicated | 7602 | 81 | 1,231 | 2,383 | P3, P18, P24, P28 |
| default | 7603 | 80 | 1,276 | 2,270 | P29, P30, P34, P36, P37, P41, P46, P48, P49 |
| replicated | 7604 | 95 | 1,268 | 2,333 | P10, P28, P29, P30, P36, P37, P41, P46, P48, P49 |
| default | 7605 | 65 | 1,188 | 2,207 | P10, P24, P28, P30, P34, P36, P37, P46, P48, P49 |
| replicated | 7606 | 94 | 1,103 | 2,016 | P3, P10, P24, P28, P30, P36, P37, P46, P48, P49 |

```sh
run.py --seed 7601 --workers 8 --seconds 0 --episodes only_disk_emptied,drill,holders,spares/processes,power_cut,no_workers,storm,one_node_away/worker/pause,sick_disk/store/full,takeover,storm,drill
run.py --seed 7602 --replicated --workers 8 --seconds 0 --episodes storm,one_node_away/ledger/old,one_node_away/store/old,power_cut,takeover,one_node_away/ledger/full,one_of_each/kill,storm
run.py --seed 7603 --workers 8 --seconds 0 --no-trials --episodes storm,sick_disk/ledger/full,spares/cut:worker,blackout,sick_disk/store/hang,one_node_away/worker/hang,only_disk_emptied,holders,bad_network/reset,single_processes,storm,drill
run.py --seed 7604 --replicated --workers 8 --seconds 0 --no-trials --episodes half_alive,drill,failovers,holders,one_node_away/store/hang,spares/processes,blackout,no_workers,storm
run.py --seed 7605 --workers 8 --seconds 0 --no-trials --episodes power_cut,half_alive,no_workers,drill,sick_disk/worker/full,store_again,flapping,standstill,sick_disk/ledger/hang,spares/cut
run.py --seed 7606 --replicated --workers 8 --seconds 0 --no-trials --episodes one_node_away/coordinator/cut,storm,one_node_away/store/empty,one_node_away/ledger/cut:ledger,one_node_away/head/power,sick_disk/store/full,one_node_away/ledger/empty,storm,drill,storm
```

The faults were 108 kills, 102 cuts, 76 pauses, 48 power cuts, 42 empty, 29 full, 26 hung and 24 old disks, 30 stops by SIGTERM, and one spell of reset connections.

At the same commit, the new fault tests of N190, N191, N194, N197, N242, N248, N260 to N264 and N266, and the client's test of N249, passed 10 runs of 10, three of them on two busy cores.

From a fresh clone of 98272a0, `make test` passed as root, and `make demo` as an ordinary user. That user's `make test` had 4,540 tests pass, 41 skipped, and one fail, which showed [N281](bugs/N281-a-recent-copy-of-a-store-disk-is-trusted.md).
