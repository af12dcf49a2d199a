# A head that holds nothing

*Replaced by [stock Ray](stock-ray.md).*

Ray's head is needed to start an actor and to look one up, and for nothing after that. It may be killed, paused or
come back with an empty disk, and with `--replicated` another must take over.

## Options

Ray can restart a head with its state, from RocksDB (alpha) or from a Redis, and then nobody has to rejoin. But an
emptied disk or a standby without Redis would still need a second way back, and Redis would be one more service to
replicate. We kept only that second way, so that every head restart exercises it: **a head always starts empty**, under
a new cluster ID, which it writes to the ledger with its address. The price is that a mere restart of the head also
restarts every actor, and the stripes under way are done again. While the head is only *down*, nothing restarts.

- **Coordinators** read the ledger every 2 s. On a change their relay first tells every worker, by direct calls,
  and then rejoins.
- **Workers** do not poll, since a thousand of them would keep the ledger busy with connections. They look only when
  told to, or after 10 s without a call, and then ever more rarely.
- **A standby** takes over after 8 looks in a row, 2 s apart, at a lease that has not moved. With an expiry time instead,
  any outage of the ledger longer than the lease would end in a race between the two heads, and half of those would
  restart the whole pool for nothing. Counting looks also needs no clocks.

## Measured

Single runs on a busy 32-core machine.

| fault | result |
| --- | --- |
| head killed, 300 workers | all 300 still live 5 s later |
| head started again, 10 workers | all live under it after 4.7 s |
| head started again, 300 workers on this one machine | 49 s, most of it 300 actors starting on 28 shared cores |
| head frozen for 450 s | every worker still live at its end; a worker restarted afterwards joined in 4.5 s |
| coordinator frozen for 450 s | all workers live 3 s after the thaw |
| worker frozen for 120 s, for 480 s | live 0.2 s and 0.3 s after the thaw |
| worker frozen for 23 minutes | written off by Ray; live with a new actor 3.5 s after the thaw |

By default Ray writes off a node that is frozen for a minute. We allow ten minutes, because
coordinators judge liveness themselves, within seconds. A node that is written off all the same loses its raylet, and its
supervisor starts another.

## Partitions are not freezes

A frozen peer's kernel still acknowledges, so its connections are sound when it thaws. After a real partition (network
namespaces on a bridge, TLS on) they are not, and nothing tells the caller. Seconds from healing until live:

| cut off for | worker, before | worker, after | coordinator, before | coordinator, after |
| --- | --- | --- | --- | --- |
| 5 s | | 3.2 | | 3.5 |
| 15 s | 30.8 | 13.3 | 30.9 | 1.8 |
| 35 s | 10.9 | 10.8 | 10.1 | 3.0 |
| 55 s | | 4.5 | | 3.2 |
| 70 s | 3.1 | | 3.5 | |

We had expected TCP's backoff, and so a wait that grows with the partition. Instead the 15 s and 35 s cuts both ended
45 s after they began, which was the deadline of the coordinator's call. The likely cause is that the worker's side gave
the connection up during the cut, and the coordinator learnt of it only when it next sent. Now a node that could reach
neither the ledger nor the head takes itself to have been cut off, and opens new connections when they answer: a
coordinator at once, a worker if no call comes within about 7 s. These figures are from when orders were actor calls. A [lane](orders-take-lanes.md)
is given up after 12 s of silence, which also ends a cut between one coordinator and one worker alone.
