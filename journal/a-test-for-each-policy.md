# Every scheduling policy has a test in simulated time

**The problem.** The simulator threw faults at the scheduler and asked only whether the table was right in the end. A policy that merely saves time
could be broken without a test failing, and so could the claim that the last wave needs no timeout.

**What was decided.** There are two models. `simulator.py` keeps the chaos, and now also runs the planner's plans, repairs, the uncoded plans of
kinmul 0.1, and reports that arrive in batches. `timed.py` is a pool that keeps to the cost model, with the workers' queues and report delays.
It can withhold the passing of time from the scheduler altogether, so a job that ends there has used no timeout. `tests/test_safeguards.py` takes
each policy out of a copy of the source and demands that its test fails. One model for both would not do: among random faults a gain of a tenth is noise.

**Every figure here is the timed model's**, on 110 one-core workers and 60,000 markers. It has no network, no cache and no busy driver.

## What the tests found

| found | why | now |
| --- | --- | --- |
| with one worker 100 times as slow, a job took as long as 69 products instead of 33 | it alone had checks of one kind, so it set the pace by which they were judged | the slowest worker's times are left out |
| a spare that had been away got no work again, nor did two of an uncoded group's three workers | only finishing a task in time ends the lagging, and laggards got no task | a laggard is tried while the end is far off |
| a textbook code's last wave hung without timeouts | decoders knew of exactly pq replies, and only spares could be second checkers | decoders also know of the replies to come, and any independent member checks |
| sharing between groups stopped | parity that a lost spare would never take counted as a backlog | only the first pq points count |
| a job hung when the spares alone were left | their parity filled a small window | the last wave is outside the window |
| 3.3 s of the coordinator's CPU for 16 x 16 of 300 on 20,000², a job of 1,600 CPU-seconds | each reply had all 300 examined again | 0.55 s: nothing is examined before pq have replied |

A laggard's shallower queue changed no job's time by more than 3%, and was deleted.

## Calls

Every report is answered with an assignment. A task that is not yet due now waits for that answer instead of causing a call of its own. That took
15,000² from 20.4 calls a worker to 16.1, and 60,000² from 31.6 to 20.5. The rest are reports, and fewer of those mean that a straggler is seen later:

| share of the remaining time for which a worker gathers outcomes | 0.12 | 0.25 | 0.33 | 0.5 |
| --- | --- | --- | --- | --- |
| calls a worker, 15,000² | 16.1 | 11.5 | 8.6 | 7.1 |
| worst of 20 stragglers, against the healthy time | 1.07 | 1.37 | 1.38 | 1.33 |

## Left as it is

- A dispute is dropped when the tile's maker goes down, even briefly. Its tile is never accepted, but the culprit goes free until its next one.
  Keeping the dispute open would make the job wait for one particular machine.
- With a single spare, a decoded tile has no independent checker but the stalled worker, so that last wave does need a timeout.
- A job of one wave on many-core workers takes about twice as long with a stalled worker, because parity takes twice as long as a raw product.

After these changes 120,000 schedules of `simulator.py` passed, seeds 0 and up.
