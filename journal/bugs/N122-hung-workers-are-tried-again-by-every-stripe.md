# N122: Hung workers are tried again by every stripe, a few at a time

Status: fixed. Found by a testing model.

**How it showed.** In the simulator, a job with 10 of 27 disks hung took 4,735 s after an outage of the store, and 9 s without one. With 23 of 25 workers hung, jobs took up to an hour, and one took 90 minutes when those workers' tasks raised.

**Cause.** Failures were counted by stripe and by kind of task, so each of those had to wait out each hung worker twice, four at a time. An outage made the sound workers the last to have failed, which put them behind all the others.

**Fix.** A worker that has hung, or failed twice, since it last synced a tile counts as having failed in every stripe, and one whose task is late and 15 s old goes last. Each task that is given up as hung earns its stripe one more attempt of that kind at once, so the attempts double from round to round. With 23 of 25 workers hung, after an outage, jobs now took at most 367 s in 12 seeds each. The testing model's 3 failures in 800 jobs with two machines that raise were [N73](N73-recruits-errors-fail-a-sound-job.md); 400 of those worlds showed none before this change.

**Cost.** A stripe whose tasks have hung may be computed or checked many times over. A job in which errors strike more workers than its code spares can still fail, as a job with a bug must.

**Test.** Three tests in `tests/scheduling/test_half_alive.py`, from `test_hung_workers_are_not_tried_a_few_at_a_time_after_an_outage_of_the_store` on. `tests/test_safeguards.py` takes out each half of the fix.
