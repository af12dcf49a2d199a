# Which snapshots a backup may prune, and which one a restore takes

**The problem.** A cluster was rebuilt from its saved `cluster.toml`, and the nightly backup ran before anyone had restored. It
wrote an empty snapshot, `restore` took that one and exited with 0, and the next `backup --keep 2` left 0 of the folder's 3 objects.
We had guarded against this by the cluster's ID, but that ID is in the configuration, which is exactly what survives a disaster.
Snapshots were also ordered by their names, and so by the clock of whichever machine ran the backup.

| option | rebuilt | restored from an older snapshot | rolled back to an old disk | wrong clock |
| --- | --- | --- | --- | --- |
| the cluster's ID, as before | fails | fails | fails | fails |
| PostgreSQL's system identifier | holds | holds | fails | fails |
| a random ID in the ledger, renewed by a restore | holds | holds | fails | fails |
| the ledger lists the snapshots that it wrote | holds | holds | holds | holds |

The middle two were rejected by argument and not built. With the last, a backup enters the snapshot's name in the ledger before it
dumps, and `--keep` deletes only names on that list, in the list's order. Every way of losing the list leads to keeping too much.
The price is that a backup writes one row, and that after a restore somebody must delete the earlier snapshots by hand.

**Restoring.** Each manifest carries the list, so snapshots form a tree, and a restore takes its only leaf. We do not rank several
leaves by size or time: a rebuilt cluster with one new user is newer, and a ledger restored on purpose from last week is smaller.
The command lists the leaves instead. Snapshots of the first version have no list, so each is a leaf, and none is ever pruned.

**Older snapshots** had to be restored by their own version, which would have made this very migration a barrier. Now the restore
builds the old tables in a scratch schema, loads the rows, runs the later migrations there and copies the result, all in its one
transaction. So migrations are the only upgrade code.

**An old cluster folder is refused at its configuration.** Leaving the refusal to the store node is too late: by then `kinmul up` has
rewritten `cluster.toml` and a coordinator may have migrated the ledger, after which the old version can no longer make the backup.

**Can a rebuilt ledger harm a store that survived?** No. It deletes only prefixes for which it has a tombstone, and it has none
(`tests/api/test_upkeep.py` holds that). Two live ledgers that descend from one snapshot and share a bucket can harm each other.
That is now [prevented](bugs/L5-a-restore-into-a-live-bucket.md).
