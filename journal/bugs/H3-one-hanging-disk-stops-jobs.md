# H3: One hanging disk stops jobs

Status: fixed. Found by a reviewing model.

**How it showed.** Jobs never ended while one machine's disk hung and its workers went on answering. In the simulator a full disk did the same (R7).

**Cause.** If that machine was a tile's only independent checker, its workers took all four places for checks. After two minutes they were relieved of the task and given it again, although two other machines could have passed the tile together.

**Fix.** Each stripe counts strikes by kind of task, for machines and for workers: a failure, a task that is given up as hung, a result that could not be fetched, and a task that is late just now. After two, a machine is asked only if all others have as many, and then the one that failed longest ago (`JobState.in_turn`). This holds for makers, decoders, checkers and auditors, and comes before independence, so that two suspects check instead. Counts alone would not do: after an outage of the store, a hung machine would have the fewest. A worker that fails while others get tiles done rests twice as long each time, up to 32 s. A job that cannot go on names the worker that hangs.

**Cost.** A tile may be checked twice where once would have done. If workers of several machines hang, a tile may still wait the two minutes. While every task of 300 simulated workers failed, the simulation took twice the CPU time.

**Test.** `test_the_only_independent_machine_does_not_keep_every_check` in `tests/scheduling/test_half_alive.py`. On a real cluster with one of three machines' disks hanging, all six jobs ended.
