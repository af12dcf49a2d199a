# Orders take lanes too

*Replaced by [stock Ray](stock-ray.md).*

**How we knew.** At 568 workers and 3 jobs a second a coordinator used 0.30 to 0.55 of a core, two thirds of it in
the relay, which only turns frames into actor calls. The aim is half a core at 1,000. And the workers' machines were
37% busy for 4% of arithmetic.

Figures here are from single runs of 100 workers and 3 coordinators on 5 cores of a busy machine, where merely
waking a thread costs about 0.07 ms. That, and not the work done on waking, is most of every figure.

## What the calls are

40 small jobs in 40 s made 8,727 calls:

| | calls |
| --- | --- |
| asking again, with nothing new to say | 7,891 |
| new orders, while a report was awaited | 464 |
| new orders that follow from a report | 372 |

The first kind is how a coordinator learns that an idle worker has frozen. It is capped at 150 a second up to 900
workers. The others come to about seven for each chunk of a table.

We had suspected the scheduling. Driven by a fake clock for a pool of 1,000, planning took 14 to 19 ms a job and
placing 3 to 5 ms. The job's machine took 0.03 to 0.08 ms an order: 14 ms for 3,000 x 9,000, and 6.6 s for the largest
job. Under traffic all of it was about a tenth of a coordinator's profile, and reading the members 2% of an idle one's.

## Options

1. **Fewer actor calls.** Holding reports longer would find frozen workers later, and batching orders would
   delay jobs. Neither helps with the price of a call, which crosses several of Ray's threads at each end.
2. **Calls on lanes**, with Ray to introduce: the first call to a worker is an actor call, which returns its address and
   a name for this run of it. Chosen.
3. **No Ray in coordinators at all.** The ledger has the addresses too. It would save two small processes, and let a
   coordinator start while there is no head. Not built: it saves under 1% of a core, and it would leave Ray as no more than a launcher,
   so the honest form of it is to remove Ray, which is the owners' decision.

| % of a core | actor calls | lanes |
| --- | --- | --- |
| idle: a coordinator's own process | 5.3 | 5.3 |
| idle: its relay | 16.7 | 0.4 |
| idle: a worker, all its processes | 2.7 | 1.3 |
| one job a second: a coordinator's own process | 7.6 | 10.7 |
| one job a second: its relay | 15.1 | 0.5 |
| turnaround, median of small / medium / large, s | 0.83 / 1.59 / 4.91 | 0.52 / 0.67 / 2.61 |

The turnaround gained so much because idle workers had been taking half of the five cores. At three jobs a second a
coordinator's process took 13%. The version with actor calls is 247e1a1.

In `benchmarks.frozen_nodes`, with [the settings](first-whole-version.md) that gave 2.14%, the coordinator took 1.21% of the CPU (10 of 858 s) and
carried 0.73% of the bytes, at e4aa0a8. That is one run, on 24 cores shared with other work: it took 63 s and not 25, and workers now share
their caches, so the pool as a whole moves fewer bytes.

A lane is given up after 12 s of silence, and when a coordinator's relay ends it drops all its lanes and
introductions. So workers that stayed with a replaced head still hear nothing and look for the new one, as before.

## An idle actor dozes

Ray wakes an actor's main thread 100 times a second to look for signals, for 0.84% of a core, and no setting changes
that. But the thread's only other duty is to pass on actor calls, which are now rare. So a signal handler puts it to sleep
for a quarter of a second at a time (`mesh/hosting.py`): 0.15%. An introduction takes up to that much longer. What is left of an
idle worker is 0.5% for its own pulse and calls, and 0.6% for gRPC's timers in the actor and the raylet.

## Not done

A task still costs four messages where two would do: orders that come while a report is awaited are answered at once with an
empty one. That answer is what shows within a second that a worker with new work has frozen.
