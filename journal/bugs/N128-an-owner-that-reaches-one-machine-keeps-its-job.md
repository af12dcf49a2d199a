# N128: An owner that reaches only one machine keeps its job

Status: fixed. Found by a testing model.

**How it showed.** These were read in the code, and shown with real runners on a real ledger, but not on a cluster. An owner that reached the workers of only one machine kept its job, which could not advance, although another coordinator reached all. A job that had been overdue before an outage of the ledger was taken after it, from an owner that had renewed its lease in between. And `tolerates` counted workers that take no tasks.

**Cause.** After [H7](H7-a-short-pause-of-a-head-restarts-jobs.md) an owner let its leases lapse by the number of its workers alone, and the list of overdue jobs outlived a failed look at the ledger. [H13](H13-a-job-is-half-run-with-one-of-two-machines-lost.md) counted every listed worker.

**Fix.** An owner also lets them lapse while it lacks a second machine, and the report says so. A failed look empties the list. `tolerates` leaves out workers that are quarantined, draining or of another version.

**Cost.** `tolerates` can be lower than it was.

**Test.** Two tests in `coordinator/test_leases.py`, and one each in `coordinator/test_owned.py` and `coordinator/test_reasons.py`. All failed without the fix.
