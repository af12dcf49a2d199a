# N1424: One stalled worker can make a job of a fraction of a second take 44% longer

Status: open. Found by a reviewing model.

**How it shows.** In the simulator, on workers of eight cores. Jobs of 115 to 190 ms take 50 to 70 ms longer, where a test once allowed a quarter. No timeout runs out, and nothing waits for the stalled worker.
That test holds only with a simulator in which checks take no time from parity ([N1137](N1137-tests-of-stalls-were-weakened.md)).

**Cause,** from the timeline of the shortest. The spares check the grid's tiles first, so their parity is ready at 135 ms and not at about 95. The decode and its check then take 15 ms each.

**Tried, and not kept.** The grid's members can check the last wave. A stall then multiplies a job's time by:

| who checks the last wave | 5,000 x 5,000 | 15,000 x 15,000 | 2,000 x 200,000 |
| --- | --- | --- | --- |
| the spares, as shipped | 1.44 | 1.37 | 1.36 |
| any member | 1.35 | 1.16 | 1.19 |
| only the grid | 1.49 | 1.09 | 1.14 |

Neither brings the shortest job under 1.25, and the second broke ten tests of the scheduler. The members would also fetch other blocks in every job, which the simulator does not charge for.

**Test.** `tests/open_bugs/test_long_waits.py`.
