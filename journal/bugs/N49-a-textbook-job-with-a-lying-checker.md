# N49: On two machines, a checker that spoils every report keeps a textbook job busy for ever

Status: open. Found by a tester.

**How it showed.** The real owner and scheduler were played against two machines, of which one spoiled the voucher in every report of a check. A job with a textbook code was made again and again, and did not say that it waited. Nothing wrong was committed.

**Cause.** A tile that is decoded from replies of both machines needs a check by each. So it does not help that the two change roles, as they do since [N48](N48-bad-vouchers-on-two-machines.md).

**Fix.** None has been tried yet. The job could stop and say that it needs a third machine, or have one machine make all replies of the stripe.

**Test.** `tests/cases/textbook_job_with_a_lying_checker.py`, which is expected to fail.

**For users.** On a pool of two machines, a job with a textbook code may never end while the coordinator logs that two workers "name tile N differently". Add a worker on a third machine.
