# N2907: `accept-loss` of replicated ledgers can leave a revoked token valid

Status: fixed. Found by a testing model.

**How it showed.** A token was revoked while the third ledger and the store were away, and the other two disks were then lost. `accept-loss` exited with 0, and the token worked.

**Cause.** Access was ended only if the store's marks showed a loss. A change that is confirmed without a mark leaves none.

**Fix.** A node that goes on from an accepted loss, or from accepted damage, first gives its PostgreSQL the setting `kinmul.lost_until`. The ledger reads that as a number which it has lost.
So the service refuses everything until the command's second half has run, exactly as after an old disk, and an interrupted command can be run again.
Ending access from the command after the election was tried first. It left a moment in which the token worked, and needed a private server for the only ledger.

**Test.** `test_after_two_lost_disks_nobody_is_answered_until_all_access_has_ended` in `tests/ops/postgres_ha/test_service.py`.
