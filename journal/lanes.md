# Workers talk to each other over TCP, not through Ray

*Replaced by [HTTP between workers](http-between-workers.md).*

**The problem.** Our first plan had every message be an actor call, and also had no running job depend on Ray's head.
The two do not go together. A worker that has never called a peer must ask the head where it is, so either every
worker connects to every other in advance (a million channels at 1,000 workers), or jobs stall while the head is
down. And decoding by chunks sends 256 small messages for each.

**Options**, CPU for a request and its answer, both ends together:

| | 100 bytes | 64 KB | 1 MB |
| --- | --- | --- | --- |
| actor calls, in trials before this code (300 machines) | | 1.6 ms | 3.6 ms |
| actor calls from our coordinator, one machine under load | 0.55 to 2.1 ms | | |
| lanes (`benchmarks/lanes.py`, loopback, no TLS) | 0.03 ms | 0.05 ms | 0.38 ms |

A piece of a 16 x 16 code is worth about 7 ms of multiplying, so by actor calls a fifth of the job would be messages.

**Choice.** Lanes for all that passes between workers: 250 lines on asyncio, with a challenge for the cluster's key
and the cluster's TLS. We did not build the Ray form a second time. Ray remained what starts and names the workers,
and carried the coordinators' orders.

**In hindsight** those orders became the dearest thing that a coordinator did, and they [take lanes too](orders-take-lanes.md) now.

**What went wrong.** A fixed half second of silence meant "frozen", and so did a fixed second between coordinator
and worker. With 300 workers on 32 busy cores that declared 5,396 deaths in 80 s where there were 44; each moved a
point, which added load. Both limits now grow with the delay that four answers in five keep within
(`scheduling/patience.py`).
