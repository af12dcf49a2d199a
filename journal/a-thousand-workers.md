# What a pool of a thousand costs its coordinators and Ray

This takes up row 7 and step 4 of [the tail at 600 workers](the-tail-at-600-workers.md).

**The problem.** At 1,000 workers each did 71% as much as at 100, and three submissions gave up. We had blamed planning and placing against the whole pool,
without a profile. Since then all calls also go through one Ray driver.

**How we looked.** `benchmarks.large_pool` runs real coordinators and a real ledger against stand-in workers, which take as long as the cost model says.
Every figure here is from single runs on a 32-core machine whose load was between 15 and 200, so trust only large ratios. None is from 1,000 real workers.

## Planning and placing

CPU milliseconds, least of 15, for a job of 2,000² on 24 workers. The two versions ran at different loads, so compare along the rows.

| | | 100 workers | 1,000 | 4,000 |
| --- | --- | --- | --- | --- |
| planning | before | 3.9 | 5.6 | 10.4 |
| | now | 7.4 | 7.4 | 5.0 |
| placing | before | 0.3 | 1.2 | 4.5 |
| | now | 0.9 | 1.0 | 0.6 |
| a running job's look at the pool, twice a second | before | 0.03 | 0.33 | 1.7 |
| | now | 0.25 | 0.40 | 0.30 |
| choosing who confirms a chunk | before | 0.02 | 0.34 | 1.5 |
| | now | 0.03 | 0.03 | 0.03 |
| a worker's routes to 118 chunks | before | 4.4 | 9.8 | 23.8 |
| | now | 8.9 | 10.0 | 13.5 |

- The planner reads a *census* that is made when a worker comes or goes.
- A job is placed among a *shortlist*: the first 128 workers by rendezvous hashing on its larger cohort, or three times its slots. A random sample would have
  given a cohort other workers each time, and cold caches. A fixed list alone would pile a popular panel's jobs on 128 workers, so as many as are lacking
  come from a sample. A running job sees a new sample of 128 each time. Both always include workers of two machines, since who may check depends on that.
- Rendezvous hashing itself still goes over the whole pool, in numpy. A ring would not, but at 0.03 ms it is not worth moving every chunk.

**Our guess was mostly wrong.** At 1,000 workers all of this was 7 ms of the 55 that a small job cost. Only confirming was really held by it: 1.3 ms a chunk, now 0.2 to 0.3.
The rest goes with a job's workers and tiles. A coordinator's core steers about 20 small jobs a second, or 1,200 to 2,600 tiles of a large one.

## Overload fed itself

The first run of the users' mix on 1,000 stand-ins multiplied over a quarter of its tiles twice. When reports lie unread, in the coordinator or on the way to it, their
tasks look late, and repeating them makes more reports.

| four coordinators, 32,400 tiles, the stand-ins' one process saturated | repeated |
| --- | --- |
| looking for late tasks gets at most 3% of the coordinator's time for each job, and allows for the event loop's lag | 8,007, 9,119 and 9,738 |
| it also allows for how late the workers' answers come | 2,481 |

That run is held by the stand-ins, so it says nothing about throughput. Alone, 200,000² on 600 stand-ins took 7.5 s, 4.9 s of its coordinator's CPU, and 21,000 calls.

## Nobody polls the pool

Each coordinator called every idle worker every 1.5 to 6 s: 167 calls a second at 1,000, so six coordinators would have used most of the driver on nothing. Even so a paused
worker went unnoticed for up to 6.8 s.

| option | why not |
| --- | --- |
| only call less often | new jobs would meet every paused worker |
| call a worker just before using it | a round trip more for every job, and a timeout when it matters |
| Ray's own health checks | they take a minute |
| **each worker probes the next on a ring** | chosen; it is the first half of SWIM, with the coordinators in place of gossip |

A watcher probes every 0.4 s and waits 0.25 s. Its word is a hint: the coordinator avoids that worker and calls it, so a wrong hint costs one call. A worker also answers early when it
has become short of CPU, or when other coordinators' work on it has doubled, halved or ended. With the holds of a large pool, twelve pauses of six real workers were each avoided after 0.27 to 0.66 s.
Idle calls are now about 100 a second at 1,000. A whole idle worker used 2.6% of a core
with a probe every 0.25 s, where a stock actor uses 1.2%.

- A coordinator that is itself cut off would have noticed only after 20 s, so it calls everybody after 2.3 s without any answer. At first all holds were long, which brought that
  silence about after every such round: 300 calls a second. Holds are now drawn from 1.5 s up.
- At first a silent worker stayed on its watcher's list for 5 s, so a second pause within that time was no news.

## Several drivers

All of a coordinator's jobs on a worker already shared one call. The driver's profile is nearly all inside Ray's `.remote()`, at 0.7 ms a call. Sending assignments by our own HTTP would
cost a quarter of that, but would again leave Ray with nothing to do. Relaying through some of the workers would put a straggler in front of fifty others. So a head may run several drivers,
each for the nodes that a hash gives it. With 16 real workers, one driver made 1,650 and 1,830 calls a second, and three made 3,400 to 4,100.

## No submission gives up

A user's requests wait their turn for 10 s and are then refused, and the client took 75 s of that for an outage. The refusal now says whether that user's earlier requests
are succeeding. If so, the client's timeout starts again.

**Left open.** A job's list of addresses goes to each of its workers, and the pool's to every worker when one joins or leaves, so those bytes still grow as a square: about 30 MB at 1,000.
Every coordinator also asks for every tile to be archived, which we estimate is a third of a small job's 200 calls when there are four.
