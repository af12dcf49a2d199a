# A whole machine is lost

**The problem.** An institute with eight large machines has none to spare for the store, the ledger and the coordinators. So one fault takes a
gateway, a disk of Ceph and an eighth of the workers, and perhaps the ledger's primary, a job's owner and a monitor too. [Each failover](quick-failovers.md) had been timed alone.
The aim is that a command of half a minute or more takes at most 1.3 times as long, whenever the machine is lost.

`benchmarks/lost_machine.py` measures that, with a network namespace for each machine, TLS and Ceph. It runs the command from two beds to a .npy behind a
slow link, checks the table, and notes when that link stood still. With `--stacked`, the lost machine has the primary, a member of etcd, the job's owner, a
gateway, a monitor, a disk and a worker. It stays away until the command has ended.

## The layout

`init --machines` gives every machine a node of the store and a gateway. Monitors and etcd go on the first three, and the ledgers on the last four.
With eight machines, the primary therefore shares its machine with no coordinator, monitor or member of etcd.

| what the services need | how they get it | not chosen |
| --- | --- | --- |
| their secrets kept from the workers | a drop-in for the unit gives heads and workers another account | a second unit, which would repeat the first |
| processors | `CPUWeight=10` for the workers, and `nice` 5 where there is no systemd | cores set aside, which are idle for most of a job: two of eight on a small machine |
| memory | the workers already took at most three fifths | |
| disk | a new node of Ceph takes 45% of the free space in place of 90%, since the workers may take half | |

The drop-in has been read by `systemd-analyze`, but not run. All measurements ran under one account, and none shows what the priorities gain.

## Where the time went

These are seconds after a stacked machine was cut off or frozen, from the nodes' logs. Other work shared the machine (load 50 to 130 on 32 cores, with up to half of the
time stolen by the host), so all that needs a processor is several times too slow. That made the worst wait easy to see.

| step | before | after | by |
| --- | --- | --- | --- |
| Ceph gives the disk up | 3.5, 4.3 | 3.6, 4.2 | nothing |
| the primary is deposed | 3.2, 3.8 | 2.7, 3.2; and 1.8 with etcd on other machines | the layout. Asking the member of etcd on one's own machine first gained no more than the noise |
| the gate of the promotion takes | 12.7, 3.5, 10.6, 11.8 | 1.8, 2.2, 2.1, 3.0 | reading the log once |
| from then until the job has a new owner | 4.1 | 1.0, 1.4, 1.3 | taking a lost machine's jobs at once |
| megabytes sent for an upload of about 260, and then of about 215 | 365, 337 | 215, 215, 218, 230 | gateways that hold their requests |

**The gate read the log once for every file.** A standby [searches its files for lost blocks](bugs/N940-a-blank-block-of-the-ledger.md) before it is promoted. A block that has changed since
the last checkpoint looks lost until the log shows the change. Each such file cost several runs of `pg_waldump` and `pg_controldata`, and a ledger that was a few minutes old had 117 such files.
An older ledger has fewer, but a longer log. On one standby's folder:

| the search | seconds | CPU-seconds |
| --- | --- | --- |
| a pass for each file | 9.5, 9.2 | 5.6, 5.8 |
| one pass for all, which was chosen | 1.0, 0.9 | 0.9, 0.8 |
| on another folder: a pass for each file | 5.8, 6.3 | 3.9, 4.1 |
| there, with 16 threads | 2.9, 3.2 | 4.3, 4.6 |

The one pass has no filter, so it should lose where only one or two files have changed and the log is long. That was not measured.

**A job waited six seconds for a dead owner.** A silent owner is waited for as long as its job had run, up to the lease and the notice. And an owner that was lost together with the
primary was never called silent at all, since only those who have beaten on the present server are counted. Both rules protect a coordinator that is only slow.
But a slow coordinator's machine still has workers that answer. So if a coordinator has missed its beats and every worker on its machine is down, all its jobs are taken. No limit changed.
Without a failover of the ledger, the new owner ran 1.2 s after the loss.

**Gateways refused, and the uploader sent everything again.** A call to the ledger fails after 5 s, and the gateway then answered 503 for a chunk that it already had. It now waits for up to 20 s.

**Requests stayed at the dead machine.** Backups are paid from a bucket of two, and refunded if they win promptly. While the whole service stands still none wins.
So a client now marks a server as frozen as soon as its probes show that, and its other requests follow for free. Nodes ask the store's endpoint on their own machine first, which cannot be lost without them.
Both were found by reading, and their gains were not measured apart.

## The result

A machine that ran nothing else, with 32 cores. Two beds of 11,000 x 60,000, a client's link of 20 MB/s, eight one-core workers, `--stacked`. Each run was four clusters side by side: a healthy one, and one for each phase.
They filled the cores, so the job's share varies. The versions took turns, and "before" is 51677384, which has only the layout. "After" also has others' changes of the same morning. These are all runs, and every table was exact.

| fault | version | healthy, s | lost in the upload | in the job | in the read |
| --- | --- | --- | --- | --- | --- |
| cut off | before | 31.5 | 39.2 (1.24) | 40.8 (1.29) | 45.2 (1.43) |
| | after | 33.7 | 36.0 (1.07) | 40.4 (1.20) | 37.2 (1.11) |
| frozen | before | 29.8 | 36.4 (1.22) | 40.7 (1.37) | 38.6 (1.30) |
| | after | 30.1 | 33.8 (1.12) | 34.7 (1.15) | 32.6 (1.08) |
| killed | before | 28.1 | 31.9 (1.13) | 34.5 (1.23) | 33.4 (1.19) |
| | after | 29.3 | 33.3 (1.14) | 33.5 (1.14) | 34.6 (1.18) |

The moments were 8.5, 20.6 and 27.6 s, and in the first row 8, 20 and 26. In both runs of "cut off", the last moment fell at the job's end. A killed machine gained nothing that shows above the noise.

So a loss costs 2.3 to 6.7 s, and the aim is met at these moments. **It is missed on a crowded machine.** At a load of 50 to 80, with a command that took 21 to 25 s when healthy and three commands at once,
the nine stacked runs took 25.0 to 32.3 s. The worst lost 11.6 s against the quicker healthy run: its machine froze just as the job began, so the job started again 7 s later.
With the layout of `init`, nine runs took 23.9 to 32.0 s against 25.5 and 29.9. There the worst moment was the completion of the upload, which stood still for 6.5 s.

The plan used six of the eight workers. So these runs do not show the eighth of a job's speed that a full pool loses, which alone makes the rest of that job 1.14 times as long.

## What still stands in the way

- **Ceph takes 3.5 to 5.5 s to give up a silent disk, and nothing can be written meanwhile.** Racing a chunk [under another key](uploads-through-gateways.md) cannot help, by our reading of Ceph: each write reads the quota from all shards of the index, and some shard is on every disk.
  A completion must wait for that, since a job is accepted only once its inputs are durable.
- **An upload goes on only for as long as its window lasts.** Two cohorts have up to 96 chunks under way, or 180 MB, which the gateways now hold. At 20 MB/s the link stood still for 1.9 to 3.5 s in all. On a fast link it will stand still for nearly the whole wait.
  Covering 5 s at 1 Gbit/s would take 600 MB and over 300 connections in the client, or an answer from the gateway before the store has the chunk, which the HTTP interface rules out. Neither was built.
- **A read stands still while the ledger fails over,** for 2 to 4 s here, since a gateway looks up each bundle. Asking a standby would be safe for the bytes, which have digests. But the client also needs a coordinator to sign each further 256 MB, so it would gain
  about a second on a fast link. It was not built. An archived segment has no copy but the store's, so its reader waits for Ceph.
- **The workers restart if the lost machine had their head,** one node at a time and in a quiet moment. One left just after a job had been accepted.
- Supervisors could tell the monitors of a silent node after 1.5 s, as the ledger's do for a primary. That might save 2 s of every loss, except a monitor's. It was not tried.

## Wrong guesses

- We first blamed the slow promotion on the ten seconds for which a standby listens to a cut-off primary, as [an earlier entry](promoting-a-standby.md) does. The times fitted. But a frozen primary then took as long, and timers in the gate showed the search.
- Threads for the search were written first. They only halved it, and saved no work.

## Tests

`tests/history/test_whole_machines.py` cuts off, kills, freezes and empties the primary's machine in turn, on four machines under load, and holds the record to the promises. It passed five of five runs, in 190 to 331 s, at loads of 20 to 110.
It was not run on two cores. `test_unarchived.py` already struck the holders of tables that were done.
