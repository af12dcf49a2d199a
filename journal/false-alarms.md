# False alarms about a disk

**Problem.** The guard against [zeros on a ledger's disk](zeros-on-a-ledgers-disk.md) gave up sound disks, on all standbys at once, and so made one lost disk fatal ([N2900](bugs/N2900-a-busy-ledger-gives-up-sound-disks.md)).
The store's guard took a read-only disk for a damaged one ([N2902](bugs/N2902-a-passing-error-is-taken-for-damage.md)). Replication protects against faults that strike disks one by one. A detector's mistake strikes them all.

## What a standby's files prove

We had believed that pg_control describes one checkpoint. On a standby it does, except for NextXID, which replay raises at every checkpoint that it passes.

| bound for "flushed" | verdict |
| --- | --- |
| pg_control's NextXID | Up to five minutes ahead. This was the bug. |
| the highest that was ever seen flushed | A killed standby's replay blanks each block that began after its last restartpoint, and refills it only in memory. |
| pg_control's oldest running transaction | Sound, since PostgreSQL reads it before it fixes the position of replay. But it is 0 after a shutdown, and a standby can stay at that checkpoint for minutes. |
| that, or else the next transaction in the checkpoint's own record | Chosen. It costs one `pg_waldump` of one record. |

The second test, that a commit which is in the log before the position of replay has its status, needs no bound at all: its block was blanked before the transaction began.

The multixacts' bound is still read a moment after the position is fixed. A block that begins in that moment, on a standby that is then killed, would look lost until the next flush. The second look covers that.

## The rule

1. **Look again after a flush.** `CHECKPOINT` on a standby does nothing unless it has replayed a new checkpoint, so the primary is asked for one first. A stopped server cannot flush, and there the next step has to do.
2. **Keep looking.** The mark is lifted when a whole examination finds nothing, at a start or at the next search. An examination that cannot be made lifts nothing.
3. **Keep the data** until a whole copy has replaced it, and make no copy from a primary that lacks this disk's last mark.
4. **Let the operator overrule it.** A node with such data now waits, and says so in its lease, where it used to exit. `accept-loss` then mends the commit log from its witnesses, and rebuilds the indexes. Only the elected node keeps its data.

Our first version of step 4 only excused what had been found, and a tester broke it in three ways within half an hour ([N2911](bugs/N2911-an-accepted-blocks-keys-lead-to-new-rows.md), [N2917](bugs/N2917-backups-after-accepted-damage-do-not-restore.md), [N2912](bugs/N2912-an-accepted-commit-log-is-not-guarded.md)).
A second tester found three more ([N2918](bugs/N2918-accepted-damage-erases-shared-chunks.md), [N2919](bugs/N2919-a-lost-long-value-ends-all-backups.md), and [N2921](bugs/N2921-a-lost-cohorts-result-has-row-numbers.md)).
A guard's finding describes a state that goes on doing harm, so silencing it is not enough.

A failed checksum was known only from PostgreSQL's counter, which a torn read by `pg_basebackup` raises too. It is now confirmed by reading the files, at about 15 MB/s in plain Python. numpy would be faster, but its import
would add to every failover, and the search runs only after an alarm.

**Not chosen.**

- *Let a suspect disk vote, but not lead.* It would spare the operator in one more case. But if it is the only disk with a commit, either it leads or the commit is lost, and that is the operator's choice.
- *Use suspect data by itself when no other is left.* A blank commit log answers wrongly, and a wrong answer is worse than a late one. The store can do so, since Ceph's checksums make damage an error.
- *Keep the old data until the copy has passed an examination.* That helps only if the alarm was false while the primary has real damage that it has not found yet.

## The store

Ceph's `fsck` fails for whatever stopped the daemon. We considered reading its messages, which change with each release, and listing the causes: inodes, quotas, threads, contexts for asynchronous I/O. A control experiment covers them all:
the files are blamed only if a new OSD can be made beside them. Permissions on the old files escape that, so they must be writable too.

The files are deleted only when the other nodes have every object, and a last look still fails. They are not kept beside the new copy: an OSD takes nine tenths of its disk, so there is no room for both.
If the others cannot serve without the node, it tries its files again every three minutes, as after a crash. So the store needs no `accept-loss` for this.

## The other places that give up data

A stalled or diverged standby was already guarded by step 3. The log segments and histories that a candidate removes are of a timeline that it has never replayed. The erasure of Ceph's free blocks and the collection of garbage act on
records and not on a suspicion. The marks stop the service, and erase nothing without the operator.

## Tested on a busy cluster

`tests/ops/postgres_ha/test_busy.py` makes tens of thousands of transactions between checkpoints, with multixacts, aborts and autovacuum every second. It kills the primary, kills a standby after a flush, stops the primary in order, and cuts the
power of all disks, dropping unsynced writes. On 0.3.0 its first two tests fail, and the ledger never recovers. With the first version of the fix it ran for 33 minutes, and no disk was given up. A testing model's own run, of 734,000 transactions on four ledgers with PostgreSQL 15, raised no suspicion either.

The later version of the detector ran that file six times, and twice more on two cores until it was stopped in the last test, without an alarm.
It then had its half hour, at 9961a908: `KINMUL_BUSY_S=1800` passed in 31 minutes, in one run, under `nice` on 32 cores with a load of 50 to 65. No disk was given up, and no row was lost. That was before PostgreSQL had [its preloaded library](zeros-on-a-ledgers-disk.md#a-library-between-the-disk-and-postgresql).
