# N861: One snapshot of one machine drops an accepted job unnoticed

Status: fixed. Found by a testing model.

**How it showed.** The store was paused, a job was accepted, and the machine with the ledger and the coordinator died and returned from a snapshot. The job was `not-found`, and `doctor` exited with 0. A revocation while the store is away or full could go the same way.

**Cause.** The only witness of a change without a mark was the coordinator's folder, on the ledger's own disk.

**Fix.** In such a layout [a worker must witness it too](../workers-as-witnesses.md), and a coordinator that starts asks the workers before it answers.

**Test.** `tests/integrity/test_worker_witnesses.py`, and `test_workers_miss_a_job_that_went_back_with_the_ledger_and_all_coordinators` in `tests/ops/test_wrong_disks.py`.

**Cost.** In that layout a submission makes three small calls to workers, beside a call to the ledger. While the store and all workers are away, new jobs get a 503, and other changes still have only the coordinators as witnesses. A frozen worker delays a coordinator's start by 2 s.

**Tightened** by [N1160](N1160-an-old-ledger-answers-while-its-witnesses-are-away.md).
