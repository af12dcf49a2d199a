# N383: The watchdog blames time for a step that runs away with memory

Status: fixed, with the cause inferred. Found by `tests/coordinator/test_poison_jobs.py`, once, in a full run of the suite.

**How it showed.** A step that allocates without end was stopped twice for its memory, and the third time for its CPU time. The job failed as it should, with a misleading reason.

**Cause.** There are two ways to that, and the logs do not say which it was. Fresh pages can be slow on a crowded virtual machine, so both limits pass between two samples, and time was tested first.
And the resident size counted the pages of mapped files, which the kernel takes back when memory is short. That hides growth.

**Fix.** Memory is tested first, and without files' pages. A step that gets under the test's 20 MB in a whole second of CPU time would still be stopped for its time.

**Test.** The last in `tests/coordinator/test_watchdog.py` plays both ways, and fails without the fix. The test that found it is unchanged.
