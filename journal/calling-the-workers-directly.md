# Coordinators call the workers themselves

This replaces the calls' path in [stock Ray](stock-ray.md). Ray still starts, places and restarts the workers.

**The problem.** Every assignment and report went from a coordinator over a WebSocket to the driver, through Ray to the actor, and back.

- A call cost the driver 0.7 to 1.1 ms. A tiny job makes 12, so one driver allowed 75 jobs a second, and 200 were asked for.
- A head that was killed or frozen stopped every job, for 10 to 26 s even with a standby.
- On 598 nearly idle workers, the head used 3.6 cores.

## Who may connect to whom

Since results are read through gateways, the coordinators' machines must reach the workers' ports anyway, also on an operator's own Ray.
The firewall's rules allowed it already. So the new path needs no new port and no new rule. A coordinator is still no Ray node.

One thing would have been lost. Ray and the driver use TLS even in a cluster that has none, but the workers' ports do not. Whoever took a dead worker's port could have
heard the vouchers' keys, and answered that a check had passed. So calls always use mutual TLS. A port without TLS looks at a connection's first byte, and takes
a handshake if one comes. It refuses calls on any other connection.

## The options

| option | result |
| --- | --- |
| several calls in one frame to the driver | not built. Ray's call is the cost, and there is one for each worker whatever the frames are. The head stays in the path |
| more drivers | what we had: a core for each 1,000 calls a second, and the same outage |
| a second port on each worker, for TLS | not built. It would move every node's ports, for what one peeked byte does |
| an HTTP request for each call | not built. A held report and the next assignment would need two connections to each worker |
| **a WebSocket to each worker's own port** | chosen |

The commit that made the change, and the one before it, ran in turn on a busy machine (load 33 on 32 cores). Each ran 80 jobs of 64² x 1,000, one at a time,
on six workers of three nodes, and every table was read and compared. CPU is in ms for each job, and includes what the nodes use when idle.

| | through Ray | direct |
| --- | --- | --- |
| CPU of the head | 27.7, 31.4, 31.2 | 4.0, 4.2, 5.5, all of it idling |
| of the workers' nodes | 118, 137, 128 | 87, 101, 103 |
| of the coordinator's | 46, 50, 52 | 46, 49, 55 |
| median wait, ms | 80, 80, 87 | 76, 71, 107 |
| worst wait, ms | 118, 172, 131 | 107, 256, 139 |

A job takes about 55 ms less CPU, half of it on the workers. The waits show nothing on so busy a machine, and the race was not repeated on an idle one.

Later, an assignment was made only as its call starts, so that all jobs that decide in one turn of the loop share it. A test shows one call in place of two. Its gain in time was not measured.

## One call

`python -m benchmarks.calls`, on two cores of a busy machine, with the stand-ins in a second process:

| | 600 workers | 1,000 |
| --- | --- | --- |
| the coordinator's CPU for an assignment and its report, when busy | 104 µs | 118 µs |
| there and back, one at a time | 0.51 ms | 0.56 ms |
| an idle pool, of a coordinator's core | 0.023 | 0.026 |
| connecting to all of them | 4.0 s | 6.0 s |

So 10,000 calls take a coordinator about a second, and the head nothing. In a profile, over half of a call is the event loop's own reading and writing, and TLS.
No Python function has more than a twentieth, so a framing of our own in place of aiohttp's could not gain much.

## What it costs

**A coordinator's start takes longer on a large pool.** A handshake costs it 4 ms in OpenSSL 3.0. At first all connections were opened at once. That worked for 600 workers, in 3.95 s,
but each attempt has 5 s, so with 1,000 they would have stopped the loop, timed out together, and begun again. Now one starts in each turn of the loop, and the first calls are given that long.
Connections outlast a coordinator's pause, since a worker waits three minutes before it closes one.

A connection takes about 140 kB of the coordinator's memory. A worker of a cluster without TLS now loads the library for certificates.

A worker's limit on unanswered calls moved from the driver to the worker itself. A frozen worker's connection is closed after 15 s, so no more than that piles up.

## The head when the pool is idle

The whole head used 0.053 of a core with 3 nodes and 6 workers, and 0.086 with 24 nodes and 48 workers. That is 0.0016 for each node, nearly all in Ray's control store and the driver.
If it goes on so, the 598 workers on about 205 nodes would take 0.4 of a core, and 600 on as many nodes 1.0. Those two are estimates. Ray's periods for reporting resources are what to try next.
An idle worker takes 0.013 of a core, and its node 0.012.

## With a real coordinator

`python -m benchmarks.large_pool --stand-ins 600 --seconds 4`, once, on the same busy machine: the idle pool took 0.05 of the coordinator's core. But 20 jobs of 2,000² a second were too many for it.
Each took 86 calls and 84 ms of its CPU, and the median one waited 3.8 s. At 0.1 ms each the calls' transport is a tenth of that, so the next gain is in fewer tasks. The run was ended at 100 s, in its largest job.
