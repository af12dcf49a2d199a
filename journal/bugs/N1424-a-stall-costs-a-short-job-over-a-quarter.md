# N1424: One stalled worker can make a job of a fraction of a second take half as long again

Status: open. Found by a reviewing model.

**How it shows.** In the simulator, on workers of eight cores. Jobs of 80 to 190 ms take 40 to 65 ms longer, where a test once allowed a quarter. No timeout runs out, and nothing waits for the stalled worker.
That test holds only with parity, and with a simulator in which checks take no time from it ([N1137](N1137-tests-of-stalls-were-weakened.md)).

[Since parity is made only where it pays](../the-code-comes-free.md), a struck job of 5,000² takes 122 ms, where it took 166 and an uncoded one takes 216. But the healthy job fell from 115 to 82 ms, so the ratio rose from 1.44 to 1.49.

**Cause.** A stall shows only when the others are through. One round trip and one more tile then follow, about 40 ms with the smallest tiles. To end within 20 ms, the extra work must begin before anybody is late, in every job.

**Why the limit is not met.** Seconds of that job, healthy and struck, on other plans:

| tiles, coding groups | repeats only | ratio | with parity | ratio |
| --- | --- | --- | --- | --- |
| 256², 1 | 0.280, 0.300 | 1.07 | 0.279, 0.300 | 1.07 |
| 512², 1 | 0.265, 0.334 | 1.26 | 0.265, 0.273 | 1.03 |
| 256², 2 | 0.161, 0.226 | 1.40 | 0.161, 0.206 | 1.28 |
| 256², 4 | 0.111, 0.178 | 1.59 | 0.111, 0.162 | 1.45 |
| 256², 8, as planned | 0.079, 0.122 | 1.53 | 0.081, 0.124 | 1.53 |
| 256², 16 | 0.055, 0.096 | 1.76 | 0.055, 0.104 | 1.91 |

Each plan that meets the limit is over twice as slow when healthy as the planned one is when struck.

**Tried earlier, with parity.** Any member, or only the grid, checked the last wave in place of the spares. The shortest job's ratio went from 1.44 to 1.35 and 1.49, and the second broke ten tests of the scheduler.

**Test.** `tests/open_bugs/test_long_waits.py`.
