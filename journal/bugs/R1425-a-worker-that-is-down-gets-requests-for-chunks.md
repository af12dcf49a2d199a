# R1425: A worker that is down now and then still gets a request about a chunk

Status: fixed. Found by a testing model.

**How it showed.** A listener at a killed worker's port heard requests under `/chunks`, in one run of nine and later in one of four. Each was the first on its cluster. All jobs ended.

**Cause,** from a log of every request. The worker that kept a new chunk had not yet heard of its other home, so its offer was still open when that home died. It repeated the offer for a minute.
Nothing told it that the home was down: only workers with a job were told who is absent, and that only put the home last on a route.

**Fix.** Every assignment names the workers that are down, and a pool of up to 60 is told at once. While all coordinators call a worker down, nobody offers it a chunk or asks it for one.
A fetch that has got nothing in 10 s still asks it, since it may be cut off only from the coordinators while the store is away.

**Not chosen.** A probe before each repeated offer needs no news from a coordinator. But a home that passes a chunk on would still ask the dead worker.

**Cost.** One more call to each worker of a small pool when one goes down, and up to 100 names in an assignment. A larger pool's idle workers hear of it within 20 s, and may ask until then. Gateways are not told.

**Test.** `test_a_worker_that_is_down_is_asked_for_nothing_but_signs_of_life` in `tests/coordinator/test_stragglers.py` is back unchanged. It shows the bug only by chance.
These always fail without the fix: the three tests with `is_down` in `tests/worker/test_fetching.py`, `tests/worker/test_who_is_down.py`, and `test_idle_workers_hear_who_is_down…` in `tests/coordinator/test_large_pool.py`.
After the fix, that test and `test_nothing_piles_up…` each passed eleven runs of eleven as the first on their cluster, three of them on two cores.
