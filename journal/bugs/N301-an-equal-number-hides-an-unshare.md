# N301: An audit entry of the same number hides another branch's `unshare`

Status: fixed. Found by a testing model.

**How it showed.** It is lead 6 of R10. After a snapshot, a cohort was unshared and shared again. The snapshot was restored, and there the cohort was unshared for good. A restore of the first branch shared it again.

**Cause.** Both branches number their entries from the fork on, so the two withdrawals had the same number, action, subject and recipient. The later one was taken for a part of the common history.

**Fix.** An entry is common only if its time and its actor are the same too. That holds for tokens, groups and erasures as well. It matters only with `--keep-access`.

**Cost.** If fe26d86 dumped one branch's times in a style other than ISO, its common entries are not recognised, and more access is ended than need be.

**Test.** `test_another_branchs_unshare_counts_although_ours_has_one_of_the_same_number` in `tests/backup/test_incarnations.py`.
