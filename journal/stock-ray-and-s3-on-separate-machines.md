# Stock Ray and the replicated store on 48 machines

Does traffic stay exact through a partition, a power cut of each role and an emptied head? And after a power cut of everything under
load, does the store receive less than 1.5 times the bytes that are due? Both held, and the runs found two bugs in the engine.

**Set-up.** Commit `39cfc5a`, which still has the first scheduler, with TLS on everywhere, Ray's included. There were 48 virtual machines:
a client, 2 coordinators, 2 heads (one on plain Ray), 3 ledgers with their etcds, 4 stores of two cores, and 36 workers of one core. Heads and workers
were given only `cluster.pool.toml`. A shell loop restarted whatever exited, as systemd would. A power cut drops all that was not synced.
The machines' network runs through tunnels that use their cores, and their speeds differ up to twofold, so read the times as rough. Each fault
was struck once. `benchmarks/results/faults-on-machines/` has the figures.

## The history test

| pool | jobs | reads compared | promises broken |
| --- | --- | --- | --- |
| plain `ray start`, with `external.ray_address` | 3,418 | 7,360 | none |
| `kinmul node head` (two) and `kinmul node worker` | 1,712 | 3,608 | none |

"Whole again" counts from the end of the fault until both coordinators had all 36 workers live.

| pool | fault | lasted | longest with no job done | whole again after |
| --- | --- | --- | --- | --- |
| plain | power cut of a worker | 3 s | 0.4 s | 3 s |
| plain | power cut of a coordinator | 5 s | 0.7 s | 2 s |
| plain | power cut of the ledger's primary | 10 s | 5.8 s | at once |
| plain | power cut of the store's leading master | 10 s | 18.2 s | at once |
| plain | a coordinator, a ledger, a store and 6 workers cut off together | 50 s | 11.0 s | 20 s |
| plain | the only head loses its power and its disk | 3 s | 11.9 s | 54 s (33 workers after 15 s) |
| plain | power cut of all 47 | 5 s | 11.8 s | 9 s |
| kinmul's | 6 workers cut off | 45 s | 1.1 s | 16 s |
| kinmul's | a coordinator cut off | 20 s | 0.9 s | 3 s |
| kinmul's | the serving head cut off | 45 s | 18.7 s | **14 s**, see below |
| kinmul's | the serving head loses its power and its disk | 20 s | 6.5 s | before it was back |
| kinmul's | power cut of a worker | 3 s | 0.8 s | 4 s |
| kinmul's | power cut of all 47 | 5 s | 10.2 s | 10 s |

A head that is cut off costs three times as much as one that is dead, because each of a worker's three probes must time out before it moves.

## What failed

**An emptied head on plain Ray made the ledger forget every worker.** A rehearsal on four machines listed none for 35 s, and with an empty
list jobs are refused as `too-few-workers`. The new driver saw no nodes yet, and took that to mean that they had left. Workers were also named
after Ray's node IDs, so every restart left a cache of genotypes behind and would have ended a quarantine. Since `4976d70` a worker takes its name
from the first folder on its machine that it can lock, and is forgotten only after a driver has missed it for two minutes. The price is that a
node which has left for good is listed as `down` for that long.

**A head that came back from a partition took the pool away again.** All 36 workers had moved to the standby. Ray had not yet dropped them at
the first head, so its driver still listed their former processes, and a coordinator believed whichever it had heard of last. The live workers fell
to none and needed 14 s to return. The checker did not object, since a few were back within two seconds; the log of live workers showed it.
Drivers now report each process's age, and the younger counts. With that change and the new scheduler, the same partition on the same machines
left all 36 live after the healing (428 jobs, no promise broken).

## The bytes that the store receives

Sixteen tables of 16,000 x 16,000 were submitted at once, 4.28 GB as stored, with a small job every second beside them. The power was cut about ten
seconds later, for five. Every job finished and every entry was right. A packet filter on each store counted what reached its S3 port
from other machines, headers and requests for reads included. In two runs the workers also logged each write where `Store.bytes_sent` counts it.
What is *due* after the cut is every tile that the store had not confirmed before it.

| power cut of | after the cut: due | at the S3 port | sent, by the workers' count | whole run: S3 port | whole run: all interfaces | all done after |
| --- | --- | --- | --- | --- | --- | --- |
| nothing | | | | 1.37x | 3.6x | 46 s |
| everything | not logged | | | 1.55x | 3.8x | 62 s |
| everything | 3.54 GB | **1.31x** | 1.27x | 1.55x | 3.9x | 67 s |
| stores, ledgers and coordinators | 3.51 GB | **1.25x** | 1.22x | 1.56x | 4.0x | 58 s |
| everything, at `3f03ce4` | | | | | 6.1x | 57 s |

- **Over a whole run the figure is 1.55, not under 1.5.** That includes the 1.2 GB that were on their way at the cut and had to be sent again.
  Our first estimate counted those as stored, and so gave 1.98 after the cut. That is why the later runs logged each write.
- **The excess comes from a busy store, not from the cut.** A run without any fault gave 1.37. In the logged runs most of it (0.66 and 0.76 GB) came from
  the scheduler, which gave a tile that was waiting for the store to a second decoder. Hedged writes added 0.28 and 0.02 GB.
- **The interfaces also count the store's own traffic:** a gateway passes each write to a volume server, which passes it to its replica, and fetches
  each tile again for its checker. The run without a fault is the yardstick, and the cut added 4 to 10% to it. The first version's
  writers sent both copies themselves, so 2x was due there and 6.1x arrived.
- **Small jobs waited behind the large ones:** up to 22 s without a fault, and 39 to 45 s with the cut, against 23 s at `3f03ce4`. Each tile still had to
  pass through the busy store.

**Not tried here:** the bytes under the new scheduler and the archive, more than 36 workers, and emptied or old disks of stores and ledgers.
