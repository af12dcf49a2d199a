# N356: one machine that joins gets every job refused

Status: fixed. Found by a reviewing model.

**How it showed.** Six one-core workers with 2 GiB ran a job. A machine with 64 cores and the same 2 GiB joined, and the job was refused, also while that machine was drained or dead.

**Cause.** Tasks were sized for the least memory a core of any worker, although a worker's gates already run large tasks fewer at a time. The same kind had three more forms:
a worker with little memory in all; a larger pool, which gets a larger code, whose tasks need more memory or which has no primes; and a layout that fitted, but in too many tiles.

**Fix.** Tasks are sized for the median worker, as far as the smallest can run one. If the whole pool has no plan, the planner tries the codes of every smaller pool
on the workers with most memory, and takes as many of those as it can. That covers whatever any part of the pool would accept.
The scheduler places no job on a worker that has no room for its tasks, and later calls it last. So such a worker exceeds its `memory_bytes` only if the job sees nobody else to check a tile or fill a place.

**Test.** `tests/planning/test_mixed_pools.py` grows random pools one worker at a time, under random requests.
