# N194: A restore of the newest snapshot ends newer tokens and shares

Status: fixed. Found by a testing model.

**How it showed.** A user was erased by mistake, and an earlier snapshot was restored into a new cluster. There she got a new token and shared her cohort again. Whenever that cluster's newest snapshot was restored, the token and the share were ended,
and the collector deleted a cohort that her colleague had filtered from the shared one.

**Cause.** Since N113 a restore applies all that another branch has withdrawn since the parting, even if the restored branch has granted it anew. The abandoned branch's snapshot stays in the folder.

**Fix.** Another branch's withdrawal does not count against a share, a place in a group or a token that the restored branch has issued later. A renewal is no such grant. If an erased user was given a new token, only her shares from before the erasure are ended.

**Cost.** Nothing but the times in the two audit logs can order two branches. So a wrong clock can let a grant stand that was made after the parting, and before the other branch's withdrawal.

**Test.** `test_another_branch_does_not_take_back_what_was_granted_after_its_withdrawal` in `tests/backup/test_incarnations.py`. Its two cases with a later grant failed without the fix. The testing model's case, played once, now keeps the token, the share and the filtered cohort.
