# What sets the tail at 600 workers

**The problem.** The users judge us by p99 turnaround with 5% of the pool impaired, against a healthy pool. Our first run at 568 workers was within half a second
in every class, but its jobs were so short that the allowance of one second decided the matter. With jobs ten times the work, **we miss**.
[Another entry](capacity-of-the-first-design.md) has the figures; this is how the bottleneck moved, and what we would do next.

## Where it has been

| | the limit | how we knew | what we did |
| --- | --- | --- | --- |
| 1 | second attempts at confirming uploads | the store received nine copies where three were due | [bounded them](teams-and-bytes.md) |
| 2 | every worker reading all of A | 96 GB moved for 5 GB of cohorts | [teams](teams-and-bytes.md) |
| 3 | four caches a machine, and jobs planned as if alone | 6.2 GB a machine, with arithmetic 4 of 37 busy points | [one cache, and a price on CPU](jobs-that-share-the-pool.md) |
| 4 | Ray's actor calls | two thirds of a coordinator's CPU | [orders take lanes](orders-take-lanes.md) |
| 5 | second attempts at the store, once it had 44 nodes | 32 uploads at once, and none confirmed in four minutes | [bounded those too](a-busy-store.md) |
| 6 | **the machines' CPU, at the traffic's peaks** | below | nothing yet |
| 7 | **coordinators, at 25 submissions a second** | below | nothing yet |

Rows 3 and 4 worked on real machines. The same 1,000 jobs with ten times the multiply-adds moved twice the bytes (11.7 GB a machine for 6.2), and arithmetic rose from
a ninth of the busy time to a third. A coordinator takes 0.2 of a core where it took 0.3 to 0.55, though there are now six, not three, and under half as many jobs a second.

Row 5 was our own remedy for a slow node. With three store nodes, "ask the next when one is late" can at most triple the load. With 44, a late write went to one more
node every 0.4 s, and the store stayed saturated for minutes after its clients had gone. We then changed two things at once, the bound and the store's machines (46 of two
cores for 44 of one), so the run does not show that the bound alone would have done. It did not happen again, even under row 7's overload.

## The miss is mostly lost capacity, not waiting for a straggler

We played the same jobs healthy and impaired, so each can be set beside itself.

- **Every job is slower, by about a tenth**: the median of the ratios is 1.10, 1.09 and 1.11 for small, medium and large. Eight machines of 150 are gone or slow at any moment,
  their neighbours fetch the rows that they held, and rebooted ones spend CPU on starting.
- **The large class's p99 is one pile-up.** Between 300 and 380 s the traffic brings 1.9 times its mean work. The machines that work were then 80% busy, tunnels and all, and the four worst large jobs of the impaired run, and four of the five
  of the healthy one, were submitted in that span. A queue so near its limit turned 5% less capacity into 41% more time.
- Without those 80 s the p99s are 5.2, 12.5 and 44.9 s healthy, and 5.9, 13.2 and 51.5 s impaired: 0.7 s, 0.7 s and 1.15 times. We give this as a diagnosis and not as the result.
- The impaired run came second, with fuller disks and caches, and we did not repeat the healthy one. So the noise between two runs is not known, and 126 large jobs make p99 the second worst.

[The model](jobs-that-share-the-pool.md) had forecast 1.05 to 1.11 times for the large class. It has no store, no upkeep and no tunnels, so its pool was never that near its limit.
It also led us to expect a 10 s median only at 0.35 to 0.4 of the samples; 0.32 gave 11.4 s.

**The code does not beat the yardstick here.** Over the same 160 s, uncoded tiles had p99s of 8.0, 11.1 and 29.8 s, and the default 7.6, 7.5 and 38.7. When capacity is what is lacking, spare
products are a cost, and what passes stragglers is shared by both: avoiding slow machines, and second attempts at every step. The code's win shows on [single jobs with a slowed
worker](race-on-separate-machines.md).

## Small jobs do not pass a sweep

In the tenfold burst others' small jobs took five times their quiet p99. Priority orders a *worker's* tasks. It does not reach the three other workers on the same core, nor the link,
nor the store, and a small job's time is nearly all fetching. The sweep may run 12 jobs of each class at once, which was enough to fill the machines. Of the 15 small jobs that took too long, 14 were submitted after the rack had thawed, so the rack is not the cause.
That explanation is by reasoning: we kept no timelines of those jobs.

## 1,000 workers

To find the throughput, 1,000 jobs were submitted in 40 s, and 100 to a pool a tenth the size. The large pool did 71% as much a worker. Its coordinators, on one core each, were the limit:
submissions waited more than 10 s for their turn, an upload took 104 s, and three submissions of the busiest researcher gave up after 75 s. Every submission is planned and placed against the whole pool,
so a coordinator's work for one job grows with the pool, and the jobs grow with it too. We did not profile it there ([a later profile](a-thousand-workers.md) found this to be the smaller part). That rate is 750 times the users'; at 3.8 jobs a second the same pool had no trouble.

## What we would try next, in this order

1. Admit work by what the pool can carry: while another researcher has a job running, hold a sweep to a share of the cores, not to a number of jobs.
2. Give fetches and store requests the priority of their job, across the workers of a machine.
3. Leave out the insuring of last stripes when the pool is nearly full. On one machine that [saved a quarter of the CPU](race-of-the-codes.md).
4. Plan against a summary of the pool, kept up to date, and place among a sample of it.
5. Run at one worker a machine with real links, where bytes cost far less than here. That is the users' pool, and rows 6 and 7 may not arise on it.
