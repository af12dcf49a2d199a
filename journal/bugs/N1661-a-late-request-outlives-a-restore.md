# N1661: A request from before a restore undoes changes that were made after it

Status: fixed. Found by a reviewing model.

**How it showed.** In the tests below. A DELETE, a share or a naming is held up, as in a proxy, while the ledger goes back by a restore or `accept-loss`. Its token still works, by `--keep-access` or because it is the administrator's. It then deletes a cohort that its owner has gone on with, opens one that she has made private, or takes a name from a newer cohort (P8, P27).

**Cause.** Three counters order a user's requests: the turns of keys, a cohort's revision, and the user's namings. They went back with the ledger, so the old request looked like the newest. A snapshot has no turns at all, so even a share that had been overtaken before the backup came alive.

**Fix.** A restore, and `accept-loss` after an old ledger, set all three to the time, and void every earlier key. A client that still waits asks again by itself.

Adding a constant would not do, since the same snapshot can be restored twice. The time serves as long as the new ledger's clock is not behind the previous restore.

**Cost.** Revisions and keys have large numbers afterwards.

**Test.** The first two in `tests/backup/test_going_back.py`, on a real ledger and store, without a coordinator.

A DELETE that is on its way to the *store* cannot cross a restore, which [refuses a used bucket](../late-deletes.md#restoring).

**Repeats.** After a restore into a real cluster, a DELETE with an earlier key was refused. The tests passed 4 of 4 runs, one of them on two cores.
