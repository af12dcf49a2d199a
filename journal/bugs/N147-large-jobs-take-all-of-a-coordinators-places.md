# N147: Large jobs take all of a coordinator's places

Status: fixed. Found by a testing model.

**How it showed.** Six users submitted eleven large jobs each, with the default settings. A seventh user's job of 50 samples stayed queued until one of those ended.

**Cause.** A user's running jobs are counted by size, but a coordinator's 64 (`policy.running_jobs`) were counted together.

**Fix.** A coordinator that is at its limit still takes jobs of each of the three sizes until it has a quarter as many of that size (`coordinator/runner.py`). That holds for large jobs too, so small ones cannot keep them out.

**Cost.** A coordinator can run up to half as many jobs again as the setting says.

**Test.** `test_jobs_of_one_size_cannot_take_all_of_a_coordinators_places` in `tests/coordinator/test_leases.py`, which failed without the fix. It passed 10 runs of 10 on a busy machine, none of them on two pinned cores. The first case was replayed once after the fix: beside 66 large jobs, the small one took 0.8 s.
