# N56: `doctor` finds nothing while every worker is incompatible

Status: fixed. Found by a testing model.

**How it showed.** The service's machines were upgraded from fe26d86 before the workers. Jobs were refused, and `doctor` exited with 0.

**Cause.** It compared versions, which are the same in both commits, and not protocols.

**Fix.** It compares protocols too, and names the workers that a coordinator cannot use. `kinmul up` no longer counts those as having joined.

**Cost.** None.

**Test.** `test_a_worker_of_another_protocol_gets_no_work_and_the_reason_is_shown` in `tests/coordinator/test_changing_pool.py` now asks the doctor too.
