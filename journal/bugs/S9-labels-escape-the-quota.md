# S9: Labels escape the quota

Status: fixed. Found by a reviewing model.

**How it showed.** With a quota of 5 MB, one user stored 32 MB of sample IDs by completing uploads that were open already. Another kept as much by deleting each cohort after a job on it, and was charged nothing.

**Cause.** A completion added its labels to the cohort's size without asking the quota. A deleted cohort's sample IDs stayed in the ledger for its jobs, and counted against nobody.

**Fix.** A completion whose labels do not fit is refused, and the upload stays open. A cohort's labels are dropped when it is deleted, except that its sample IDs stay until the last job on it is deleted, and count against its owner's quota until then.

**Cost.** A migration, `102_kept_labels.sql`. The owner is charged also if it is a colleague's job that keeps the IDs. A user may be over the quota after the upgrade, by what was kept before.

**Test.** `test_labels_count_towards_the_quota_for_as_long_as_they_are_kept` in `tests/ledger/test_admission.py`.
