# Tasks of many tiles

## The problem

For 200,000² on 1,000 simulated eight-core workers, the scheduler made 111,648 tasks and 24,951 calls, and took 13 to 15 s of CPU for a job of 2 s.

## What was built

The scheduler's stripe became a batch of the plan's stripes, and its tile the [segment](the-segments-format.md) that they make at one point.
Checking, decoding, auditing and every rule on who may do them stay as they were. A worker runs a task's stripes side by side, and offers each
tile as soon as it is made, so the checker keeps up. Only the last waits for the sync, and carries the voucher.

Giving a task one thread was considered first, since no queue would have had to change. But that job has six tiles for each thread, two of them
in the last wave, so it would have saved a third of the tasks at best.

| the same job, without faults | tasks | calls | scheduler's CPU, on a busy machine |
| --- | --- | --- | --- |
| a task for each tile | 111,648 | 24,951 | 13 to 15 s |
| batches of a quarter of the time left | 14,592 | 10,650 | 1.7 s |

## What batches broke

The tests of the scheduler's policies, with their limits unchanged, showed five losses. Times are in products.

| case | limit | with batches | cause, and fix |
| --- | --- | --- | --- |
| one worker of six is 100 times slower | 38.4 | 39.8 | A batch was a quarter of the stripes left, which is three eighths of the time left. It is now a fifth of the time. |
| a group is lent to another job | 140 | 413 | A paused task was given time by its size, eightfold. It now counts as one round. |
| a group is 2.5 times slower | 133 | 154 | Whole batches changed hands, and a large one became the taker's last wave. They are now split, and cut afresh. |
| all slow down together; repeated products | 48 | 53 | A laggard's waiting batch was repeated as urgent. It now goes back to its queue. |
| the slow worker again, after that fix | 38.4 | 48.6 | It took the same batch again. A laggard now gets one round at a time. |

## Pricing the owner, and tables of millions of tiles

`benchmarks.scheduler` runs the real scheduler on 1,000 simulated eight-core workers. The machine was busy, so its seconds are high by up to half.

| 200,000², each change on top of the last | tasks | segments | CPU |
| --- | --- | --- | --- |
| as above, timed again | 14,592 | 5,120 | 2.7 s |
| regions cut in arrays; and no batch so short that the owner could not keep up | 8,448 | 2,048 | 1.6 s |
| the planner prices the owner; a decoded tile has one checker; the usual case is told quickly | 6,804 | 2,560 | 0.7 to 0.9 s |

Parity in idle time and covering came later. The job then had 5,508 tasks and took 1.07, 1.13 and 1.16 s on a busier machine. Each hand-over between groups measured all of them anew, which was the only part
that grew faster than the tasks. Without that it takes 0.98, 1.01 and 1.16 s, side by side and with the same decisions. In a profile of 2,000,000², no function has 5% for itself.

With the last row, the planner gave that job 384 workers and not 768. With no cost for the owner, the simulator takes 1.8 s for it and not 1.0, but a real owner needs 0.3 ms a task, or 2.5 s for the larger plan.
Idle workers then joined the job by themselves, and had to be told the same price. The aim of 0.5 s is missed. Two fifths of the tasks are still the last wave's, and the profile is flat.

Every worker used to list all of a plan's stripes, and the owner each tile. Now nobody does, so the limit went from 262,144 tiles to 8,388,608, which is all pairs of 8 million samples. It stays, since the ledger and a new owner hold a few bytes for each tile.

| 2,000,000² above a threshold: 954,529 tiles in 46 s | tasks | segments | CPU |
| --- | --- | --- | --- |
| batches sized as if every entry were kept | 244,551 | 119,961 | 39 s |
| sized by hope, and split if they overflow | 59,726 | 27,549 | 15 s |
| the same, looking for late tasks as seldom as a real owner | 59,726 | 27,549 | 8.6 s |

The aim of 2 s is missed, though the owner is no longer that job's limit. A task whose tiles pass four times a segment's size gives up, and its batch is dealt again in parts that are sure to fit.

## Narrow jobs

With 512 markers, six workers used 9 of 32 cores. We blamed Python's cost for each tile. The simulator showed two other causes. Workers gathered reports for up to a second, but had a third of a second of products in hand.
And two spares had to fetch every tile that the other four made. Simulated, 100,000² x 512 on six workers took 1.41 times the ideal with quick checks, and 1.09 once reports came in time. If the spares cannot keep up, all members now check.

## A tiny job in a crowd

A job of 128² x 1,000 was 12 tasks and three segments. We made it one product and one check whenever a coordinator accepts many jobs a second, and overlooked that a default plan promises spares and encodes both inputs.
The history tests caught that. It is now `policy.one_task_in_a_crowd`, which is off. It doubles the rate of such jobs, so the default needs another way: parity and second checks only when a core is free.

## Not built

- **Progress within a task.** A batch is at most a fifth of the time left, so a late one is made again in good time, and the simulated jobs with a worker 100 times slower end within 1.2 times the ideal.
  Cutting a running task short would need its maker and checker to agree on the new end, and would save only the laggard's own part.
- **Replies on disk.** A batch is at most eight rounds, and fewer on a worker with little memory, because its replies stay in memory until all are checked.
