# N2950: In a rolling upgrade, old workers compute a matrix whose options they do not know

Status: fixed. Found by a testing model.

**How it showed.** While the workers that still ran 0.2.0 were paused, `grm --read-freq` was accepted. They returned, joined the job, ignored the given frequencies and checked each other.
The job was done with up to 69% of its entries wrong, honest workers were quarantined, and the same command later reused the table.

**Cause.** A job was refused only if an old worker was live at that moment. Afterwards only jobs of several steps compared a worker's protocol with the plan's. Jobs of tiles and their repairs never did.
And a worker dropped every field of a plan that it did not know.

**Fix.** `WorkerSession.speaks` is the one rule. The pool leaves a worker that fails it out of a job's views, and sends it none of that job's assignments, even if it was downgraded in mid-job.
A worker now also refuses a plan with an unknown field, at any depth (`protocol/strictly.py`), so a forgotten protocol number costs an error and not an answer.
The ledger does not say which version each worker of a past job ran. So no table that 0.3.0 planned at protocol 20 is reused or adopted. Those are its new kinds of matrix, its sampled screens and some of its components.

**Not chosen.** `forbid_unknown_fields` on the plan's classes would also stop a coordinator from listing a later version's jobs, which it must do during an upgrade.

**Tests.** `tests/upgrade/test_new_plans.py`, and `test_a_table_that_an_old_worker_may_have_misread_is_neither_reused_nor_adopted`.
