# N102: An old or a new ledger answers while the store is out of reach

Status: fixed. Found by a testing model.

**How it showed.** With the store away, a token was revoked, and the ledger and the coordinators were restarted, the ledger on an old disk. The revoked token worked again. And in a test with a real ledger and store, a coordinator that was cut off from the store used an old ledger which another refused, as the seventh doubt of R8 had said.

**Cause.** Since [N63](N63-a-restarted-ledger-waits-for-an-absent-store.md) a ledger is used when the store stays silent. The only other witnesses were the coordinators, who forgot at each restart and did not tell each other.

**Fix.** A coordinator keeps the last number that it has seen in the file `last-marks` in its folder, with a digest. A change that the store could not mark waits for that write. A ledger that is behind that number is refused, without the store.
One that a coordinator has never known is not used until the store has answered, if another ledger has served more lately. That is a wait and no alarm, since the cluster may have been rebuilt.

A coordinator that finds the ledger behind the store writes that into the ledger, unless the two have agreed since its server started: then it is rather that coordinator which has the wrong bucket. All coordinators read this once a second, also while they wait for the store.
The next comparison that succeeds clears it, and such a refusal ends as soon as the ledger is on another disk.

**Cost.** A new file in a coordinator's folder, and one small sync there for each mark. While the store is away, a change waits for that sync, for at most 1 s. Whoever takes both ledger and store back on purpose, but not the coordinators' folders, must now run `kinmul accept-loss`.
[What still cannot be known](../marks.md#what-no-node-can-know) needs the coordinators' folders to be lost or old too.

**Test.** `test_restarted_coordinators_know_an_old_ledger_while_the_store_is_away` in `tests/ops/test_wrong_disks.py`, and in `tests/backup/test_marks.py` one for a new ledger, one for a coordinator that is cut off, and three against false alarms:
a file that is old, damaged or cannot be written, a loss that was accepted, a restore, and a coordinator with the wrong bucket. `test_a_ledger_that_lacks_only_the_last_revocation_does_not_answer` now deletes the file, so that it still tests the store's witness alone.
Those for an old ledger, a new ledger and a coordinator that is cut off failed without the fix. Each test has passed at least twice.
