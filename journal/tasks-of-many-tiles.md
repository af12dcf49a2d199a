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

## What is left

- A batch is at most eight rounds, because its replies stay in memory until all are checked. So the tasks of a very large table still grow with
  the table, and the limit on tiles stays. Writing the replies to an unsynced file would lift that.
  Making the maker wait for its checker would too, but two checkers and an audit each need the replies again.
- No progress is reported within a task, and a late batch is made again from its start.
- The last wave has about 25 tasks for each of its two batches in each group, which is over two fifths of all tasks in the job above.
