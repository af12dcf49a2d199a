# N152: A group with very many shares cannot be deleted

Status: fixed. Found by a testing model.

**How it showed.** By reading. All of a group's shares were ended in one call, which has 5 s and holds the lock that every change of a share takes. How many it takes to miss that deadline was not measured.

**Cause.** Only the erasure of a user had been given batches (`ledger/sharing.py`).

**Fix.** The members go first, which ends all access at once. The shares follow, 2,000 at a time. Any that a dying coordinator leaves are ended before a group of that name is made again.

**Cost.** One more call to delete a group or to add a member. Shares that are left over give no access, but are listed until the deletion is repeated.

**Test.** `test_a_deleted_groups_shares_end_in_batches_and_none_reaches_its_successor` in `tests/ledger/test_overtaken.py`, which failed without the fix. It passed 10 runs of 10 on a busy machine, none of them on two pinned cores.
