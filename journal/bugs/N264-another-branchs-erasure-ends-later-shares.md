# N264: Another branch's erasure ends shares that were given later

Status: fixed. Found by a testing model.

**How it showed.** A user was erased by mistake, and the snapshot from before was restored, so her token worked. She shared a new cohort, and a colleague filtered it. The old cluster got one more backup. A restore of the new cluster's newest snapshot then ended the share,
and the collector deleted the colleague's cohort. `accept-loss` of an old ledger makes the same kind of branch.

**Cause.** N194 spared later shares only if the user had also got a new token.

**Fix.** Another branch's erasure ends only the shares that the restored branch did not give after it. Her old token is still ended, and the restore still names her.

**Cost.** As in N194, the clocks order the two branches. To share again what is already shared leaves no entry in the audit log, and so does not count as later.

**Test.** `test_another_branchs_erasure_spares_what_was_shared_later_with_the_old_token` in `tests/backup/test_incarnations.py`. It failed without the fix, and has passed 3 times of 3 with it.
