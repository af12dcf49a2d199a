# N91: After a spell of reset connections, sound workers stay down

Status: fixed. Found by a testing model.

**How it showed.** For 12 s some packets were answered by a reset that only their sender heard, as by a firewall that has lost its state. Two of four workers were still down two minutes later, and a job waited for them.

**Cause.** The driver waited for a worker's description without a deadline, on a connection that the worker no longer had. It sent nothing more, and so was never told.

**Fix.** It asks again after 5 s, and then less often. With that, all were back 14 s after the last reset (one run).

**Cost.** A worker that is frozen while it starts gets one small call a minute.

**Test.** `test_a_worker_is_asked_again_if_its_description_never_comes` in `tests/engine/test_driver.py`.
