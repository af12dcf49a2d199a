# N600: A small job does not quarantine its faulty worker

Status: fixed. Found by a test.

**How it showed.** In two runs of the whole suite, a kinship job of 200 samples on four workers named nobody, although one of them misread its inputs. The test stopped before it
compared the pairs, so a wrong answer could not be ruled out. PC-Relate's drills had failed in the same way.

**Cause.** The culprit had no task. The job was run 154 times on four busy cores, and each time its pairs were compared with a sound pool's and its timeline was read:

| code | the culprit counted as | jobs | it had a task | it was quarantined | wrong answers |
| --- | --- | --- | --- | --- | --- |
| 2 x 2 | live | 24 | 24 | 24 | 0 |
| 2 x 2 | slow | 53 | 1 | 1 | 0 |
| 1 x 4 | either | 77 | 0 | 0 | 0 |

Within one cohort, 2 x 2 has three tiles. The culprit had the point below the diagonal, so it could be caught only as a checker, and a slow worker is asked to check last. It counted as slow
because the test had just released it. The pool marked every worker that became live as slow, for up to 2.3 s. That was meant for one that is back from a silence, but such a worker's
own report replaced the mark at once. So it struck only workers that were released.

**Wrong guesses.** The first repair changed the test to 1 x 4, "so that every point has a tile". That plan has one tile, which made it worse. PC-Relate's test was made to try eight cohorts.
No verdict had been lost: the culprit is in no row of the 129 timelines without a quarantine.

**Fix.** A released worker is not marked. Besides, one that was released within a quarter of a second of its quarantine stayed out for 10 s. The coordinator that is asked now takes it back at once.

**What P19 does not say.** A faulty worker is caught by work of its own that is judged. While it has none, or another's copy of each tile is verified first, it stays in the pool, and nothing of its making is used.

**Test.** `test_a_released_worker_is_not_taken_for_slow` in `tests/coordinator/test_large_pool.py`. A busy machine can still make a worker slow, so the drills no longer leave its part to chance:
they hold the sound workers' products, or their checks, until somebody is quarantined. `test_kinship_is_the_same_as_without_the_culprit` in `tests/worker/test_misreading.py` does that for the original
2 x 2 job, between two cohorts, and under the screen. `test_a_faulty_worker_is_caught_and_nobody_else` in `tests/pc_relate/test_job.py` needs one job again.
With all products held, the scheduler alone gave every worker one in each of 1,500 runs of such plans, with 0.4 to 8 cores a worker and 40% of the workers slow.
