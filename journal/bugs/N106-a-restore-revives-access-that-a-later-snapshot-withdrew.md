# N106: A restore revives tokens and shares that a later snapshot knows to be withdrawn

Status: fixed. Found by a reviewing model.

**How it showed.** It is a part of R5. Tokens were revoked and replaced, cohorts unshared, a member removed and a user erased, and another backup was made. An earlier snapshot was restored from the same folder, and all of it was undone without a word.

**Cause.** A restore read only the snapshot that it loaded.

**Fix.** It also reads the users and the audit log of the latest snapshots that descend from that one, or of the one before if a file is damaged. In the transaction that loads the rows, every token that has changed since is revoked, and the shares and places in groups that were taken back are ended, with entries in the audit log.
No later token is taken over, since it may be what the restore is to undo; a user who renewed theirs needs a new one, as before. Nothing is deleted, since a mistaken deletion or erasure is a common reason to restore: an erased user's data is back but closed, and the restore names that user. It also says what it cannot know.

**What no restore can know.** Take two histories with the same last backup, in one of which a token is revoked afterwards. If the cluster is then lost, the restore gets the very same bytes in both, and does the same in both.
It must let that token work in the first, since a restore gives back users with their tokens, and so it does in the second. Only a backup after each revocation helps; one without new objects takes seconds. R5 stays open for that.

**Cost.** Restoring any but the latest snapshot reads two more files. A copy that a colleague had filtered from a cohort goes when its share does, as it did the first time. `--json` has the new fields `withdrawn` and `unread`.

**Test.** `test_an_older_snapshot_gives_back_no_access_that_a_later_one_knows_to_be_withdrawn` in `tests/backup/test_incarnations.py`.
It failed without the fix, and has passed twice.
