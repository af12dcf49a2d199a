# T6: Tests that may fail by chance

Status: fixed. Found by a reviewing model.

**What is known.** By reading; those tried did not fail in up to four runs under load. Exact epochs in `test_blame`, `test_changing_pool`, `test_submissions` and `test_surviving` (H7 can break them). Nobody thought slow in `test_parity`. All workers live at once in `test_holding`, `test_common_bug` and `test_up`. Things that vanish in `test_rejoining`, `store/test_access`, `test_limits` and `test_drills`.

**Cause and fix.** No limit and no assertion about the system was changed.

- *Things that vanish.* `test_rejoining`, `store/test_access`, `test_limits` and `test_drills` listed files or processes, and then looked at each. They now leave out one that has gone meanwhile.
- *All workers live at once.* `Cluster.states` is empty while a coordinator is slow to answer. `test_holding`, `test_common_bug` and `test_drills` now wait for an answer, and judge the first that comes. `test_up` stays as it was, since a testing model that checked these changes found that a wait would weaken it.
- *Nobody thought slow.* `test_parity` already puts the limits for that beyond reach.
- *Exact epochs.* These tests are right, and stay. They could fail because of [H7](H7-a-short-pause-of-a-head-restarts-jobs.md), which is a bug of the system.

**Cost.** None.

**Test.** None of these failures has been seen, so there is none that shows them.
