# N153: Catching up after an outage takes a job's stripes back

Status: fixed. Found by a testing model.

**How it showed.** By reading the fix of [N146](N146-a-large-job-never-ends-after-an-outage.md), and then with a stand-in for the ledger. After a commit whose answer was lost, the next ones reported fewer stripes as done. A quarantine also waited until the owner had caught up.

**Cause.** The parts carried the count of the last commit that had been answered (`coordinator/owned.py`).

**Fix.** They carry that of the last one that was sent, whose tiles come first among them. Quarantines are recorded before each part.

**Cost.** None is known.

**Test.** `test_catching_up_takes_back_no_stripe_of_an_unanswered_commit_and_delays_no_quarantine` in `tests/coordinator/test_owned.py`, which failed without the fix. It passed 10 runs of 10 on a busy machine, none of them on two pinned cores.
