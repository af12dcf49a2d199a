# Checking on thirty-two machines

[The check before this one](checking-growth-views-and-deputies.md) found a bug in each run, and no run followed its last fixes. The aim now was 5,000 jobs and 300 faults after the last change to the source,
on both layouts, and one run on about 30 machines with TLS. A model that had written none of the service recorded and judged them. Its verdicts are model-labelled.

**At 650b6b8f, six runs with 6,905 jobs, 479 faults and 11,014 compared reads broke no promise. A seventh stalled for six minutes**, after a fault of the harness had damaged a store node's files. No run lost data, gave a wrong entry or leaked.

## The runs

Jobs are those of the random load; the scripted users ran about a quarter as many again on one machine. A fault is counted for each node that it strikes. All runs had three racks.

| seed | commit | layout | episodes | jobs | faults | reads | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8401 | 9dc0a2ed | replicated, TLS | `failovers`, a ledger and an etcd away, `standstill`, `half_alive`, `bad_network`, `store_again`, `takeover`, `single_processes`, `blackout`, `disk_and_power`, `headless`, `flapping`; all trials, a restore | 2,183 | 91 | 3,582 | |
| 8403 | 7bc5b685 | 20 network namespaces, TLS | a rehearsal of 8450 | 264 | 118 planned | 390 | |
| 8404 | 7bc5b685 | single, deputies | `store_writes`, `holders`, `drill`, `lost_segments`, `unmarked_job`, `erasure`, `transfers`, `cramped`; all trials; ended during its upgrade | 1,565 | 68 | 2,217 | |
| 8405 | 690a6b88 | replicated | `leases`, `spares`, `no_workers`, `sick_disk`; the upgrade | 1,093 | 29 | 1,625 | |
| 8406 | 650b6b8f | replicated, TLS, deputies | two storms, `failovers`, `analyses/miscompute`; all trials | 718 | 64 | 1,071 | |
| 8471 | 650b6b8f | replicated | two storms, `power_cut`, `one_of_each`, `crowd` | 924 | 75 | 1,289 | |
| 8472 | 650b6b8f | single, deputies | `storm`, `analyses/miscompute`, `deputies` | 934 | 27 | 1,460 | |
| 8473 | 650b6b8f | single, TLS | two storms, `crowd`, `power_cut`, `store_writes`, `store_away`; a restore | 888 | 52 | 1,547 | |
| 8474 | 650b6b8f | single | two storms, `holders`, `crowd`, `analyses`, `unmarked_job/beside` | 1,027 | 65 | 1,515 | |
| 8450 | 650b6b8f | 32 machines, TLS | see below | 1,967 | 196 | 3,196 | P64 by a timeout; P35 |
| 8450 again | 650b6b8f | 32 machines, TLS | the same, with old disks synced | 2,414 | 196 | 4,132 | |

The five runs from 8406 on shared 32 cores, at a load of up to 136. Each therefore got through only about half of its episodes, and together they fell short of the aim, with 4,491 jobs and 283 faults.
8471 to 8474 lacked the `Steps` user and the textbook codes on long rows. Seed 8402 showed nothing: a mistyped bridge made its first partition permanent.

## On separate machines

The question was whether the promises hold with real partitions and power cuts, and with gateways on machines of their own. There were two coordinators with deputies, two heads, three ledgers with etcd, four nodes of Ceph,
two gateways, 18 machines of two workers, and a client. That ran six loads of `tests/blackbox`, each with twelve threads, a record and a check of its own, and between them all scripted users, backups and commands.

For 220 s each machine played its part of a schedule drawn from the seed: kills, stops, pauses, full, empty and old disks, and three drills. From outside came four partitions, a lossy rack, and four power cuts, one of them of all servers.
The table does not count the partitions and the loss. At 262 s every worker lost its disk, and then all was read back. The check used the schedule's times, not the machines' own notes. There was no restore.

**The first run stalled.** The harness synced an old disk only if it was a mount point, which it always is on one machine. Here store-2 got an unsynced copy, and lost its power 20 s later. Its Ceph daemons then found their files corrupt,
and were started again every two seconds. The other three served on. But after the power cut of all servers they waited for store-2, as they must while any disk may be an old copy. `doctor` named that node.
Its folder was emptied by hand at 480 s, as the manual says, and all loads had settled 22 s later. The check reported only one script's timeout, since the owed calls ended after 119 s of their 120. Without that hand, P35 would have failed too.

A disk that forgets what had once been synced is beyond the promises, so the harness was mended, and the same seed and plan were played again. Everything then settled within 21 s of the last fault, before the workers' disks were emptied.
**What stays true of the service:** a store node whose files are damaged, and not merely old or absent, does not heal itself. If nobody empties it, the next power cut stops the store.

The rehearsal had only 264 jobs. With a fault of each service role every 10 to 20 s, some role was nearly always away, so we made those gaps two to three times as long before the real run.

## What is newly covered

| mechanism | how | seen |
| --- | --- | --- |
| the conversion from SeaweedFS (P72) | a cluster of 9484253 stores twelve cohorts and 24 results, and loses its power. So does the new version, five times while it converts | all exact. The first trigger went by the folder's size, and missed every time, since the folder shrinks. It now counts files |
| the ledger's leases, after c9fa208 | the busiest ledger's supervisor, PostgreSQL and Patroni are frozen one at a time, and each etcd node is away in turn | four new jobs had been read 17, 24 and 14 s after the freeze, of which 5 s is a wait |
| jobs of several steps | PCA of 5,100 training samples with a batch of missing calls, a projection, and PC-Relate's three jobs, under every episode | off by 1.8 · 10⁻² at 9dc0a2ed, which is N610; within 10⁻⁴ since, with the same bits |
| repair of adopted tiles, two runs of one append, textbook codes on long rows, lookups with a panel's own markers | existing scripts, the last two widened | held |

## Reading

Most changes to the source from 9dc0a2ed to 650b6b8f were read, and no loss or wrong answer was found. Not read were the changes to `verify`, the web page and the witness, and part of the probing of links.
The new decoder of `.pgen` gave the same calls as `.bed` for 77,200 records of all seven kinds that plink2 wrote, with 1 to 70,003 samples.
One narrowing was found and is now in the manual: repairing a PC-Relate result needs its model, which goes with its cohort.

The fault tests that changed are as strict as before: the drills of misreading and of PC-Relate, the unarchived tables, the spoilt chunk, the marks, the mended link, and two of PC-Relate that follow its model's new lifetime.
The limit of 1.25 on what one stall costs many-core workers is back, under the simulator's rules of that time. The later, harsher rules give 1.36 to 1.44, which is nearer to what was measured.
The cases of a bucket that lets uploads copy objects, or that returns unreadable headers, went with their mechanism.

The shortened manual was held against the list of promises, and against the sentences of 9484253's pages that promise something. It had dropped sharing with everyone, a way to lose data after `accept-loss`, the fate of an unnamed copy and three small promises,
and four sentences claimed too much. Its author took all of them up in 793ecd36. One error was the list's own: P66 said that a shared view outlives its parent, which no page had promised and the service does not do.

## Not covered

None of these runs observed P28, P57 or P70's own episode, although 8450 cut off one rack and took another's power. P3, P56, P58 and P61 were observed only before the last changes, and so was P72.
`overflowing`, which splits tasks, was not played. Quotas, erasing a user who has versions, clocks and an upgrade under load remain unchecked. `leases` and the upgrade have each run once, and are not in CI.
