# N1345: PC-Relate distorts the kinships of people who have markers that nearly all of their ancestry's training samples lack

Status: fixed. Found by simulation.

**How it showed.** Thirty training samples from abroad lack half of the markers.

- Two fully typed strangers from there, who do not train, got 0.18, and 0.15 with the true components.
- If three of the thirty are fully typed, those became a component of their own, and a parent and child got 0.19.

One population did the same: where 95 of 100 people had a twentieth of the markers, two fully typed strangers who did not train got 0.13.

**Cause.** Nothing says what that ancestry's frequencies are at those markers. And the search took a missing call for the mean, so it saw an ancestry in the three.

**Fix.** Such markers do not count for those samples (`analyses/steps/unfitted.py`), and the search rests on the markers that the arrays share (`arrays.py`). The strangers now get 0.029, and the child 0.247.
If too few markers would be left, and two samples would pass for relatives, the job fails and names the remedy. [N1621](N1621-arrays-that-share-few-markers.md) was what remained there.
[The journal](../markers-that-an-ancestry-lacks.md) has the options. No earlier regression over missing calls is reused, and `verify` rejects a result that lacks its groups.

A testing model then showed that one failed sample could veto both parts for everybody. Now only a sample of another array can.

**Cost.** With missing calls, up to 20 more steps. With several arrays, about twice the search and twice the regression. The pairs of a sample in a group pass the first screen, and scatter more. None of this was timed.
A submission has the new field `groups`, and a `.pcs` file may have `GROUP` columns.

**Test.** `tests/pc_relate/test_arrays.py`, and `test_markers_that_an_ancestrys_training_samples_lack_…` in `test_job.py`.
