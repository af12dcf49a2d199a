# The weight of a node

*Replaced by [stock Ray](stock-ray.md).*

300 whole worker nodes have to fit one 128 GB machine, and four a machine of one core and 4 GB. A restarted worker
should be back in seconds. Figures are from one or two runs on a 32-core machine that was busy with other work
(load 50 to 300), which inflates CPU times; memory is PSS.

## What `ray start` brings

One node from `ray start --block --num-cpus=0`, before it hosts anything:

| process | MB | threads | CPU s to start | idle, % of a core |
| --- | --- | --- | --- | --- |
| launcher | 113 | 23 | 2.1 | 0.1 |
| log monitor | 48 | 27 | 0.5 | 1.2 |
| raylet | 15 | 45 | 0.1 | 1.8 |
| two agents | 107 | 56 | 1.7 | 0.4 |

That is 283 MB (less when many share their libraries), and only the raylet is needed for direct actor calls. It
also rewrites 127.0.0.1 to the outside address, and with 127.0.0.2 instead the raylet listens on all interfaces.

## What we run

The supervisor starts Ray's two native programs itself (`mesh/programs.py`). One of 300 worker nodes, with its
actor and the worker inside it:

| process | MB | threads | CPU s to start | idle, % of a core |
| --- | --- | --- | --- | --- |
| supervisor | 31 | 1 | 0.5 | 0.00 |
| driver that places the actor, then exits | | | 1.0 | |
| raylet | 7 | 22 | 0.6 | 0.18 |
| two `cat`s in place of the agents | 0.2 | 2 | 0 | 0 |
| actor and worker | 66 | 25 | 1.8 | 0.9 |

104 MB. `kinmul up --workers 300` was ready after 66 s and stopped in 6.5 s; a killed worker was live again after
3.3 s in a pool of 10 and 4.5 s in the pool of 300. The idle head took 136 MB and 5% of a core. Most of the actor's
idle CPU is its main thread, which Ray wakes 100 times a second; none of the settings we tried changed that.
([Now it dozes](orders-take-lanes.md#an-idle-actor-dozes).)

The head tells every raylet of every join, so its CPU for starting a pool grows faster than the pool: 10 s for 150 workers
and 35 s for 300. Batching its broadcasts of resources brought the first down to 8.5 s. By extrapolation 1,000 take some
minutes of CPU, spread over several threads, so the head of a large pool should have several cores. ([Since bounded](a-worker-comes-back.md#the-head-told-everyone).)

The price is that these flags, and the way a driver attaches, are private to Ray. So Ray is pinned to 2.61, and
`tests/launch` has to pass before that changes.

## What went wrong on the way

- The raylet aborts without agent commands, dies when they do, and adds a flag to them: hence `sh -c 'exec cat'`.
- With the metrics port set to a dummy it tried to reach an agent for 30 s. -1 means none.
- One start lost a whole second before the raylet ran its agents. Its pause between attempts to connect is now 50 ms.
- `ray.init` finds its raylet by reading the command line of every process on the machine, so we attach directly.
- Sockets are named `/proc/self/cwd/run/…`, so the length of a node's path does not matter, and nothing is in `/tmp`.
- Two fixed ports for Ray's Python processes made a killed worker hang at its restart (see bugs.md).

## The coordinator's relay

Ray ends a driver whose raylet dies, and a driver belongs to one head. In the coordinator's own process that would
make every change of head a loss of the API and of all leases. So the driver is a separate process, and `Links` talks
to it over a Unix socket. It carried every order until they [took lanes](orders-take-lanes.md). CPU for one call of 200 bytes:

| | coordinator's process | relay | worker |
| --- | --- | --- | --- |
| ten at a time to each worker | 0.03 ms | 0.29 to 0.34 ms | 0.23 ms |
| one at a time | 0.07 ms | 0.57 to 0.62 ms | 0.3 to 0.6 ms |
| an idle pool of 300 (about 150 calls a second) | | 1.6 ms | |

So the extra hop is about a tenth of the cost, and it takes the other nine tenths off the coordinator's event loop.
A profile put the relay's time inside Ray's native submit, not in its Python wrappers. Switching off gRPC's event
engine, on the guess that its hand-offs between threads were the cost, was slower (0.40 to 0.43 ms).
