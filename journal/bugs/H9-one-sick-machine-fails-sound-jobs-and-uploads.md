# H9: One sick machine fails sound jobs and uploads

Status: open. Found by the review.

**How it showed.** One sick machine of three makes sound jobs and uploads fail, in six ways.

**Cause.** Workers are counted, not machines: `scheduling/job.py`; one machine's word: `coordinator/confirming.py`; `worker/gathering.py`, `auditing.py`.

**Fix.** None has been tried yet. The review suggests this: A verdict needs two machines.

**Test.** `tests/cases/one_sick_machine_fails_waiting_jobs.py`, which is expected to fail.

**For users.** Sound jobs or uploads fail while one machine with several workers is faulty. Stop that machine, and run them again.
