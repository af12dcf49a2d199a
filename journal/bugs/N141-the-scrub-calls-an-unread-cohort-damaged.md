# N141: The scrub calls a cohort damaged after a passing fault of the store

Status: fixed. Found by a testing model.

**How it showed.** By reading the fix of [N78](N78-a-tile-out-of-reach-is-called-lost.md), and then with a real ledger and a stand-in for the store. The scrub gave up on one object of a sound cohort. `kinmul doctor` then said that the cohort was damaged, and should be deleted.

**Cause.** The scrub treated an object that was given up like one that is missing (`coordinator/maintenance.py`).

**Fix.** It records that the cohort could not be read, and when. The doctor says so, and advises to check the store. The cohort is read again after ten minutes, and then in its usual turn. This finding never replaces one of real damage, and does not count as lost data in the metrics.

**Cost.** A cohort whose three copies on Ceph are all rotten is also only called unread, since the store's answer is the same.

**Test.** `tests/ledger/test_cohort_scrub.py`, which failed without the fix. It passed 10 runs of 10 on a busy machine, none of them on two pinned cores.
