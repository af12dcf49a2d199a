# N1424: One stalled worker can make a job of a fraction of a second take 44% longer

Status: open. Found by a reviewing model.

**How it shows.** In the simulator, on workers of eight cores. Jobs of 115 to 190 ms take 50 to 70 ms longer, where a test once allowed a quarter. No timeout runs out, and nothing waits for the stalled worker.
That test holds only with a simulator in which checks take no time from parity ([N1137](N1137-tests-of-stalls-were-weakened.md)).

**Cause,** from the timeline of the shortest. The spares check the grid's tiles first, so their parity is ready at 135 ms and not at about 95. The decode and its check then take 15 ms each.

**Not tried.** The grid's members could check the last wave. They would have to fetch other blocks for that in every job, also when nobody stalls.

**Test.** `tests/open_bugs/test_long_waits.py`.
