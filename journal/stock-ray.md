# Stock Ray, with the driver beside the head

This replaces [the weight of a node](the-weight-of-a-node.md), [a head that holds nothing](a-head-that-holds-nothing.md),
[a worker comes back](a-worker-comes-back.md) and [orders take lanes too](orders-take-lanes.md). The last commit that starts Ray's
programs by private flags is `f808f0d`. The last release with that, our own protocol and our own store is `3f03ce4`.

**The problem.** We started Ray's two native programs ourselves, with 40 private settings, a test hook, two fake agents and a signal that
put the actor's main thread to sleep. After all that, Ray only told coordinators where a worker listened. An institute's own Ray
cluster could not be used. Also, every worker held every secret, because it registered itself in the ledger and signed its own certificate.

## Where the driver runs

A driver must be on one of Ray's nodes. Ray's token runs code on every node, and a driver unpickles what actors return.

| option | why not |
| --- | --- |
| in the coordinator's process | the API would die a minute after the head |
| in a second process on the coordinator's machine, as before | that machine would be a Ray node, so any worker could read the ledger's password |
| Ray Client from the coordinator | it unpickles the actors' answers in the coordinator, and Ray advises against it for long-running work |
| **on the head, called over a WebSocket** | chosen |

The price is that no task reaches a worker while the head is away. Before, jobs ran on without a head, and a test said so. Now they wait for
it or for the standby. All coordinators' calls also share one driver.

## Nobody elects a head

Heads used to compete for a lease in the ledger, which they may no longer reach. We first meant to have the coordinators elect one for them.
But nothing needs the pool to be under one head: workers talk to each other over HTTP. So coordinators connect to every head's driver, and a
worker joins the first head that coordinators can reach. The lease, its table and the message that sent workers away from a deposed head are gone.

## Certificates without an authority on the workers

Ray checks a peer's address against its certificate, and workers are not listed in advance. Giving workers the key of a second authority would
have been simplest, but that is still a signing key on a shared machine. A node now asks a coordinator for a certificate when it starts. It cannot
start while all coordinators are down, but then it has no work either.

## What went wrong on the way

- `ray start` replaces 127.0.0.1 by the machine's outside address, and with 127.0.0.2 it listens on every interface. What keeps a whole
  cluster on loopback is `RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER=0` on the head, and `--address=0.0.0.0:PORT` on the others.
- Ray's sockets lie under its temporary folder and may have paths of only 107 bytes. The folder is named through `/proc/PID/cwd`.
- A restarted node is alive twice for about 15 s, until Ray drops the old one. Each start therefore offers its workers under new resource names.
- Under a real Slurm, `scancel` signals every process of the job, so workers died before they could drain and stayed listed as down. Our
  stand-in for `srun` had signalled only the first. A node that stops now tells the driver that all its workers have left.
- At first a worker got work as soon as its actor answered, up to half a second before the ledger listed it. A quarantine in that time would have
  changed no row and been lost. A test that read the ledger right after the API showed it.
- Asked politely, `ray start` took over 2 s to stop each time. It holds nothing, so it is killed once its workers have drained.

## What it costs

`39cfc5a` has stock Ray, HTTP between workers and the stock store, and still the old scheduler. It ran in turn with `3f03ce4`, three times each
and with no warm-up, on 32 cores that ran nothing else. Each run was one product of 16,000 x 16,000 x 60,000 on 16 workers, cold and warm, and then
15 s of traffic that kept the pool a fifth busy. Every entry of every table was right.
The commands and their output (`benchmarks/results/one-machine/stock-ray.txt` at 9484253).

| | `3f03ce4`, runs 1, 3, 5 | `39cfc5a`, runs 2, 4, 6 | ratio of the medians |
| --- | --- | --- | --- |
| one job, warm, s | 2.48, 2.12, 3.21 | 3.09, 2.56, 3.82 | 1.25 |
| one job, cold, s | 3.65, 2.68, 4.18 | 3.49, 3.11, 4.32 | 0.96 |
| warm, CPU-s | 68, 60, 75 | 86, 73, 86 | 1.27 |
| cold, CPU-s | 101, 70, 85 | 94, 85, 99 | 1.10 |
| traffic, 33 small jobs, median s | 0.14, 0.12, 0.17 | 0.17, 0.19, 0.18 | 1.29 |
| small, worst | 0.63, 0.51, 0.84 | 0.80, 0.80, 0.77 | 1.27 |
| 18 medium jobs, median s | 0.19, 0.15, 0.21 | 0.23, 0.23, 0.24 | 1.21 |
| medium, worst | 0.42, 0.52, 0.96 | 0.79, 0.78, 0.86 | 1.52 |
| 9 large jobs, median s | 0.60, 0.51, 0.82 | 0.77, 0.78, 0.91 | 1.30 |
| large, worst | 1.32, 1.23, 2.08 | 2.17, 1.82, 1.98 | 1.50 |
| traffic, CPU-s of the workers | 80, 71, 86 | 97, 100, 100 | 1.25 |
| of the store | 13, 11, 15 | 18, 18, 18 | 1.38 |
| of the head | 0, 0, 0 | 5, 5, 5 |  |
| longest upload, s | 0.75, 0.67, 0.94 | 1.01, 0.99, 0.99 | 1.32 |

A warm job takes a fifth to a quarter longer in every pair of runs, and the median job in traffic a fifth to three tenths longer. The cold job's ratio shows
nothing: pair by pair it is 0.96, 1.16 and 1.03. Runs 5 and 6 were disturbed, since the virtual cores waited 135 and 94 s for their host, against at most 10 s in
the others. With three runs the ranges of the times mostly overlap. The CPU in traffic does not: the store, the workers and the head, which now
relays every call, together use 30 CPU-seconds more than the 93 of before. These runs cannot say how the workers' part divides between Ray's calls and HTTP.

The rest are single runs on the 32-core machine while it was busy with other tests (load 50 to 110).

| | before | stock Ray |
| --- | --- | --- |
| `kinmul up` with 300 workers | 66 s, on 300 nodes | 43 s, on 10 nodes |
| `kinmul up` with 40 nodes of one worker | | 16 s |
| memory of an idle node with one worker | 104 MB | about 300 MB |
| a frozen node is dropped by Ray after | 10 minutes | about a minute; it rejoins when thawed |

What the old way did better: its nodes were a third as heavy, a task cost a third of the CPU, and jobs did not need the head.

## Traffic again, with the grid code and the archive

`3f03ce4` and `ac4e05c` ran in turn, three times each, on 32 cores with AVX2 that ran nothing else. Both used `ac4e05c`'s `benchmarks/cohorts.py`, so their data were alike.

```sh
python -m benchmarks.traffic --workers 16 --jobs 60 --seconds 15 --scale 0.04 --timeout 40 --values common    # and rare
```

| | common, `3f03ce4` | `ac4e05c` | ratio of the medians | rare, `3f03ce4` | `ac4e05c` | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 33 small jobs, median s | 0.14, 0.16, 0.15 | 0.23, 0.20, 0.23 | 1.53 | 0.19, 0.12, 0.14 | 0.20, 0.22, 0.23 | 1.57 |
| small, worst | 0.72, 1.09, 0.76 | 0.80, 0.93, 0.82 | 1.08 | 0.80, 0.70, 0.71 | 0.74, 1.02, 0.67 | 1.04 |
| 18 medium jobs, median s | 0.18, 0.20, 0.21 | 0.25, 0.23, 0.31 | 1.25 | 0.24, 0.18, 0.19 | 0.25, 0.23, 0.30 | 1.32 |
| medium, worst | 0.44, 0.96, 0.55 | 0.76, 0.90, 0.94 | 1.64 | 0.69, 0.41, 0.50 | 0.68, 0.94, 0.95 | 1.88 |
| 9 large jobs, median s | 0.82, 1.06, 0.97 | 1.14, 1.17, 1.42 | 1.21 | 1.09, 0.68, 0.75 | 0.89, 0.96, 0.97 | 1.28 |
| large, worst | 1.50, 2.28, 1.84 | 2.79, 3.59, 3.76 | 1.95 | 2.73, 1.49, 1.59 | 1.93, 3.06, 2.84 | 1.79 |
| CPU-s of the workers' nodes | 126, 141, 135 | 160, 163, 174 | 1.21 | 149, 101, 110 | 141, 138, 138 | 1.25 |
| of that, in tasks | 100, 109, 108 | 83, 87, 90 | 0.81 | 123, 81, 88 | 67, 63, 63 | 0.72 |
| longest upload, s | 0.73, 0.92, 0.79 | 0.99, 1.31, 1.55 | 1.66 | 0.98, 0.75, 0.80 | 1.04, 1.26, 0.99 | 1.30 |

**The loss has not been won back on this traffic.** All 744 tables were right. The tasks take a fifth to a quarter less CPU, but the workers' nodes spend about 76 s outside them, where they spent about 26.
We did not profile that; Ray, HTTP and the archive are the candidates. These jobs take a fraction of a second, so the figures show fixed costs, and say little about jobs of the users' sizes.
The new runs also waited longer for the machine's host: 20 to 59 s of CPU, against 13 to 18.
