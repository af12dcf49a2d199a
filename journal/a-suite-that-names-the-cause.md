# A failure should name its test and its cause

## The problem

About one run of the suite in three failed, and the reports said little. Some 97 tests in 31 files struck a cluster that their file
shares, and only 12 of the files checked its health, each before the *next* test, which then took the blame. A wait that ran out
named only what it had waited for. Once the whole machine stood still for over 100 s, and four tests failed without saying so. A loop
mount that failed in CI skipped the power-cut tests, and the run stayed green.

## Health after a fault

| option | cost | verdict |
| --- | --- | --- |
| a new cluster for each test, as Dask does | 12 to 19 s a test on a busy machine, and 40 s with 34 workers | too slow |
| a check after every test | a job after each of several hundred tests that strike nothing | too slow, and some fixtures keep a worker faulty on purpose |
| a check after each test that struck a node | see below | chosen |

In 847 tests on ten busy cores, 63 teardowns took over a second: 314 s in all, on four processes. That includes stopping the
clusters, and the recovery that the next test used to wait for.

A node counts as struck as soon as a test asks for its processes, since many tests signal one of those directly. A worker that was
just restarted still counts as live, so the check also wants its registered process to be a running one. Damage done through SQL or
the API alone does not start the check.

These tests left damage behind, and now undo it:

| file | what it left |
| --- | --- |
| `worker/test_limits.py` | a dead worker, and a peak of memory that later tests read as their own |
| `coordinator/test_coding_groups.py` | a frozen coding group |
| `client/test_stored_filters.py`, `reducers/test_on_workers.py` | a quarantined worker in a drill |
| `api/test_restarts.py` | a ledger without synchronous commits |
| `ops/test_up.py` | a dead head, on which a later test relied, and then no cluster at all |

Two first attempts were wrong. Calling `revive()` after each test of `test_carrying_on.py` would have released a worker that was
quarantined by mistake, and so hidden that. And the check asked for a job on a cluster of one worker, which cannot run any.

## What a wait saw

Most of the 140 waits have a condition such as `job.report()["owner"] != before`, whose last value is just `False`. A describing function
for each would have meant 140 edits, and would be forgotten in the next. Instead, a wait that has run out calls its condition once more
under `sys.setprofile`, and shows what the functions in it returned. That call cannot make the wait succeed.

A thread wakes four times a second, and notes each gap of over 2 s in which its process used no CPU. A standstill excuses nothing: the
test still fails, and its report says so.

## Seeds

Placement has no seed of its own. It follows from the larger cohort's digest and the workers' names, and from their load. So a report lists
the seed of each random cohort, and the seed of `random`, from which new cohorts are drawn. Hypothesis prints its blob. The coordinators'
own random choices, such as the shortlist in a large pool, are not recorded.

## Skips

A helper for missing programs would miss the next plain `pytest.skip`, so under CI a hook fails every skip that is not for want of
hardware. The six skips of each earlier run were numpy's cases of two tests of the compiled kernel. They are no longer generated.
