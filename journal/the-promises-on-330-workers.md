# The promises on 330 workers, with a stall check that can fire

The promises were listed again from the guides, by a model that had written none of the system, and held against a run at `1997865`.
[The page of verdicts](verdicts-on-the-promises.md#on-separate-machines) has the outcome, and `benchmarks/results/faults-on-machines/330-workers.json` the checker's figures.

## The stall check

The old check began its minute again whenever a fault of a service node began or ended. In a storm that happens every ten or twenty seconds, so it could not fire.
It also excused everything while a tenth of the workers were struck, which is two machines here.

| option | verdict |
| --- | --- |
| excuse the 20 s after each fault that the guides allow for a failover | the allowances of a steady storm cover nearly all the time |
| add up all time under bearable faults, and allow 60 s | the guides allow four failovers of 15 to 20 s in turn, so a sound service could fail |
| **add it up and allow 90 s, and keep the old 60 s rule beside it** | chosen: it is never weaker than before under the same faults, and no fault sets it back |

Faults were bearable for 1,142 of the run's 1,621 s. In the short tests on a machine with a load of 50, the longest waits that we looked at were under 20 s.
A fault of 25 s cannot show that the service waits for its end, so some faults last 75 s longer.

## What it found

**The check fired on 16 jobs.** We did not change its limits afterwards.

- **16 x 16 of 300 hardly advanced.** Two such jobs of about 5,700² x 9,000 had no tile after eight and ten minutes, though their products were being made. Each takeover began their stripes anew, and
  one reached epoch 24. On the nearly idle pool afterwards the same job took 16.9, 4.4 and 2.5 s in turn, and the planner's code 1.2 s. So new connections are much of the cost:
  each decoder needs 256. [The next entry](decoders-need-time-to-connect.md) follows that up.
- **Ten small jobs took 92 to 130 s after a power cut of everything.** The timelines of six of them show tasks on workers that were then taken for lost, checks of a tiny tile that took 30 to 45 s, or
  over a minute in which no task ended. Fifteen workers were starting on every two cores, and after the second cut three 16 x 16 jobs were starting again too. We did not separate those causes, and
  one worker to a machine may not show this at all. These jobs followed the second and third cuts; none followed the first.
- **Two kinship jobs of 9,119 x 7,978 x 300** committed stripes at least every 62 s, but took 100 and 300 s. The limit suits jobs of seconds, and is arguably too tight for these on a seventh of a core a worker.

**A full disk under the ledger's primary stopped the service for 85 s of a 97 s fault** in a rehearsal, although both standbys were well. PostgreSQL goes on answering, so Patroni replaces nothing.
Stepping down is not a small change: the full node must still vote, and if all three are full, a primary is needed to delete anything. So it is documented and not mended.

**Wrong clocks did no harm.** In a trial with a single coordinator that was two hours behind the store, reads and uploads ended in `Unavailable` and named the clock. Ten minutes changed nothing.

Three alarms were the checker's own: a restored job rightly waited in a pool that was too small for its code, an upload during the backup was rightly absent from the restored audit log, and
a filtered copy was rightly refused by a full store.

## How to repeat it

`python -m tests.history.rehearsal` is the same procedure on one machine. Three rehearsals had 8,792 jobs, with no wrong answer and no loss.

1. `kinmul init --drivers 2 --set worker.link_bytes_s=120e6`, for two coordinators, two heads, three ledgers and four stores of two cores each. The ledgers' machines need Debian's PostgreSQL and etcd.
2. Start `python -m tests.history.machine NAME` on every machine. The 22 workers' machines also got `worker.share_cache=true`, `worker.cores=0.133`, `worker.memory_bytes=250e6`,
   `worker.cache_bytes=300e6` and `worker.tile_bytes=180e6`, and used up to 84% of their 8 GB.
3. On a client of eight cores, start `python -m tests.history load RECORD --replicated` with a seed of its own for each of these:

   | `--habits` | `--users`, `--threads`, `--pause-s` |
   | --- | --- |
   | `small` | 3, 2, 1.1 (twice); from the third minute also 2, 2, 0.6 |
   | `hoarding` | 1, 2, 1.5; from the second schedule also 2, 1, 0.8 |
   | `large`; `wide`; `real` | 1, 1, 4; 1, 1, 6; 1, 1, 30 |

4. Go through three schedules of `python -m tests.history.schedule`: `--seed 1 --seconds 540`, `--seed 18 --seconds 540`, and
   `--seed 100 --seconds 360 --long-share 0.9 --without "full disk" "old disk" "empty disk"`. Each begins with a power cut of all but the client for 7 s, after which the machines start with
   `--schedule` and `--start`. Carry out its outside faults, and write them down. A lossy link lost 15% of the packets, reordered 10% and added 50 ms. A slow disk had 30 operations and 2 MiB a second.
   Let a schedule end before the next cut, or a clock may stay wrong.
5. Run `backup` in the sixth minute, and `restore` into a `kinmul up` on the client.
6. Stop the loads, empty the workers' folders, `audit` (six minutes), and `check` the record with every machine's faults. The run used 74 cores for 39 minutes.

## What is weak

- **The workers' machines were out of CPU**, in part through the stuck jobs. That is a hard test of safety and a poor one of waiting times. The machines' network runs through tunnels that use their cores too.
- **A store's fault counts until it writes `ready`.** Twice that had not happened after 240 s, while other store nodes were being struck. So the store bore more than it promises, but that time excused more than it should.
- A worker's fault ends when its process starts, though the 15 workers of a machine need some 20 s more. That errs on the strict side.
- Only four jobs with the code 16 x 16 and seven of real size were finished. The pool had no CPU for more.
