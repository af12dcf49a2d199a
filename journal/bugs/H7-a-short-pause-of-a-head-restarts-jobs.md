# H7: A short pause of a head restarts jobs

Status: fixed. Found by a reviewing model.

**How it showed.** A head that paused for 3 s, or a ledger that paused for 7 s, made a sound owner restart its jobs and lose all that was not committed. With H1, this probably explains the 16 x 16 jobs that took 26 minutes.

**Cause.** A coordinator dropped all its jobs if it heard from fewer than two workers at one instant. And after an outage of the ledger every lease had lapsed, so any claim could overtake a renewal, even the owner's own (`coordinator/runner.py`).

**Fix.** An owner keeps a job until another has taken it, and never claims one that it is running. After 5 s without workers it renews its leases for no time, so that a coordinator which has workers can relieve it and one which has none cannot. A job is taken over only when the ledger has shown its lease lapsed for 3 s on end. The lease itself is now 3 s, and was 5 s.

**Cost.** A dead owner's job is taken over after about 6 s instead of 5, and a cut-off owner's after about 10 s. Each coordinator asks the ledger one more small question twice a second.

**Test.** `coordinator/test_leases.py` runs two coordinators' rounds against a real ledger, on a clock that it sets.
