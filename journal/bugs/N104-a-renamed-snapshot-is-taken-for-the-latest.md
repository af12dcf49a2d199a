# N104: A renamed snapshot is taken for another latest one

Status: fixed. Found by a testing model.

**How it showed.** An older snapshot's folder was renamed, as the documents advise for keeping it. A restore then refused, since two snapshots might each be the latest.

**Cause.** Descent went by the folders' present names. By reading, the latest snapshot could also pass for an ancestor, if it was given a name under which another had been restored.

**Fix.** One snapshot descends from another if its list of ancestors contains all of the other's. The name counts only where the lists do not contradict it, for the first version's snapshots, which have none.

**Cost.** None.

**Test.** `test_renaming_snapshots_does_not_change_which_is_the_latest` in `tests/backup/test_claims.py`.
It failed without the fix, and has passed once.
