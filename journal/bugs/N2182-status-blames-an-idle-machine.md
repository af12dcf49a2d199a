# N2182: `status` blames busy machines on an idle one

Status: fixed. Found by a testing model.

**How it showed.** A large job on an otherwise idle machine was called slow because "its workers' machines have been busy".

**Cause.** Any wall time of a thread beyond its CPU time was laid to the machine, but most of it was spent waiting for the interpreter's lock.

**Fix.** Workers [measure what their cores wait for](../forecasts-and-slow-jobs.md#causes-that-are-measured), and only that is named.

**Test.** `tests/worker/test_usage.py` and `tests/scheduling/test_outlook.py`.
