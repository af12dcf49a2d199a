# N1133: On a pool of two machines, a textbook job waits for a third if one of them spoils every report

Status: fixed. Found by a reviewing model.

**How it showed.** With the real scheduler. The job said what it waited for, and nothing wrong was stored (P3, P35). A job with the default code ended.

**Cause.** A tile that is decoded from both machines' replies needs a check by each.

**Fix.** Once a tile has come out spoiled four times, the machine that found it so makes all of the stripe's replies and decodes them. The other machine's check then suffices, by the same rule as ever.
That avoids the fault whether it lies in the first one's checks or in the second one's making. After eight times the job waits as before ([N49](N49-a-textbook-job-with-a-lying-checker.md)).

**Cost.** None for a sound pool. Each such stripe is made up to five times.

**A dispute between two machines has no possible fix.** If each calls the other's work wrong, the messages are the same whichever is faulty. Any choice is then wrong in one of the two cases, so jobs and uploads wait for a third, and say so.

**Test.** The four textbook cases of `test_a_checker_that_spoils_vouchers_does_not_stop_a_job_on_two_machines` in `tests/coordinator/test_vouchers.py`, which failed without the fix. It was not played on a cluster.
