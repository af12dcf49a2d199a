# N113: A restore misses an erased user's shares, and revocations on another branch

Status: fixed. Found by a testing model.

**How it showed.** By reading the fix of N106, and then in a test. A user deleted a shared cohort and was erased, and an earlier snapshot gave the recipient that cohort again. And a token that was revoked after one snapshot had been restored worked again when a sibling of it was.

**Cause.** A share that ends with its cohort has no entry in the audit log. And only descendants of the restored snapshot were read.

**Fix.** All shares of an erased user are ended. A restore also follows the audit logs of the latest snapshots that share an ancestor with its own, from where they part, without what a restore did there.

**Cost.** Two more files are read for each such branch.

**Test.** `test_access_that_was_withdrawn_on_another_branch_stays_withdrawn` in `tests/backup/test_incarnations.py`.
It failed without N106 and this fix, and has passed once.
