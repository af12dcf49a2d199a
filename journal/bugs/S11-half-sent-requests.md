# S11: Half-sent requests crash a coordinator, or get others' jobs failed

Status: fixed. Found by a reviewing model.

**How it showed.** With 2,020 half-sent requests held against a coordinator that could open 2,000 files, jobs were charged with "Too many open files",
or the process died.

**Cause.** The server accepted connections until no descriptor was left. The watchdog's signal handler then failed to open a file in `/proc`, in the
middle of some job's step.

**Fix.** The watchdog keeps its file open. Coordinators, workers and drivers accept through `net/listener.py`, where connections that have shown no
credential, unfinished TLS handshakes included, get at most 2,048 descriptors and at most a quarter of all. Beyond that the oldest is closed for each
new one, once it has had a second. The ports of the stores, of Ray and of PostgreSQL are not covered.

**Cost.** During such a flood a new caller waits in the kernel's queue, and loses its connection if its token is not accepted before its turn to be
closed comes.

**Test.** `tests/ops/test_strangers.py::test_half_sent_requests_leave_descriptors_for_jobs_and_users` and
`tests/coordinator/test_watchdog.py::test_a_step_is_not_blamed_when_the_process_has_no_descriptor_left`.
The files `test_damage.py` and `test_strangers.py` passed 10 runs of 10, two at a time on a busy machine, but not on two pinned cores.
