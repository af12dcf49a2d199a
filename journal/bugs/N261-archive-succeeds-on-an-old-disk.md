# N261: `kinmul archive` succeeds while the ledger or the store is on an old disk

Status: fixed. Found by a reviewing model.

**How it showed.** The command said that every table was archived, and exited with 0, while the service refused all requests for an old disk. An operator may take that as leave to wipe the workers.

**Cause.** It only counted the unarchived tiles in the ledger.

**Fix.** It then compares the ledger with the store, and fails with the mismatch. If the store is silent, it goes by what the ledger has recorded of it.

**Cost.** One comparison, which takes 10 s if the store is away. The command still succeeds then, unless a mismatch is on record.

**Test.** A check in each of `test_a_ledger_that_lacks_only_the_last_revocation_does_not_answer` and `test_an_old_store_does_not_start_until_its_loss_is_accepted` (`tests/ops/test_wrong_disks.py`). The second failed without the fix, and each has passed 3 times of 3 with it.
