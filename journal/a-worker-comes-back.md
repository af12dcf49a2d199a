# A worker comes back

*Replaced by [stock Ray](stock-ray.md).*

A third of the impaired machines are rebooting, so workers start all the time. After 568 were killed at once it took
80 s until they were back, and the head's load in the traffic runs went from 0.07 of a core to as much as 0.25.

## It waited for gRPC

We guessed that a deadline fired while four nodes started on one slow core. The logs had no such failure. They had 12
workers that started again because no coordinator had called them for a minute and a half.

gRPC retries a dead address ever more rarely, up to two minutes apart, and all of a process's channels to one address
share that schedule. The head went on checking the health of a dead raylet for ten minutes, and so could not reach the
new one, on the same port, to give it its actor. Coordinators called dead actors in the same way, which would explain the 12;
that part we did not reproduce. Tests had only restarted workers at once.

Seconds from a worker's start until it is live, in a pool of 8:

| it had been dead for | 5 s | 20 s | 45 s | 60 s | 75 s | 110 s |
| --- | --- | --- | --- | --- | --- | --- |
| before, two runs on busier cores | 7.7, 6.8 | 5.0, 14.8 | 9.1, 36.1 | 18.3, 16.7 | 33.1, 6.6 | 12.6, 12.7 |
| after, without the delay of the next section | 2.9 | 2.6 | 3.0 | 3.6 | 4.0 | 3.0 |

Ray has no setting for that backoff. A new port at each start would have needed more ports than a firewall is told of. But
a channel that falls idle forgets its failures, so channels now fall idle after 2 s, and the head checks a node every
2 minutes instead of every 10 s. It still writes a node off after about ten minutes.

## The head told everyone

A start is news to every raylet several times over: a node, a job, the end of the driver that placed the actor and of its
job, and later the death of the node before it. Starts grow with the pool, so this grows as its square. No raylet of ours needs news of
another, but they cannot unsubscribe.

Ray has a setting, meant for its own tests, that delays a kind of request. We took it for a delay of each raylet's next
request, and at 60 workers saw no gain: 137 ms of the head for each start, and 136. At 500 starts took 19 s,
which showed what it really is. The head takes 64 such requests at a time, so the delay is a limit on their rate, whatever the pool's size.

With 500 bare raylets, and a worker starting every 1.8 s, as one does in an impaired pool of 1,000:

| delay | answers a second | the head, cores | CPU seconds for the 500 to join | a start takes |
| --- | --- | --- | --- | --- |
| none | | 0.44 | 54 | 3.4 s |
| 0.25 s | 256 | 0.47 | 13 | 5.4 s |
| **0.5 s** | 128 | 0.26 | 13 | 7.0 s |
| 2 s | 32 | 0.19 | 11 | 19.2 s |

Answers that trickle cost more each than a burst of them, hence the second row. The first and last rows still had
each raylet asking the head every 5 s whether it was alive, now every 60, which is worth 0.05 of a core.

The price is that a start waits one round, a second for every 128 nodes. gRPC drops a request that has queued for 30 s, as
far as we know, so beyond about 3,000 workers the delay must shrink. 1,000 raylets did not fit our five cores. Instead we started 100
workers at once with ten times the delay, which makes as long a queue: all were live after 84 s, of which 74 were their own CPU,
and none started twice.

## What a start costs

About 3 CPU seconds: 0.6 for the supervisor, 1.1 for the driver, 0.2 for the raylet and 1.2 for the actor, nearly all of it importing, and Ray
twice. `make install` now compiles kinmul's own modules, which a read-only installation otherwise did three times a start, and neither driver nor actor
collects garbage while importing. Both gains were within the noise of this machine. Forking the actor from the driver would save one import of
Ray, about a sixth; we left it, since the raylet expects to be the actor's parent.
