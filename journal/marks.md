# The ledger and the store witness each other

**The problem.** The only ledger or store, started on an old copy of its disk or on a new one, answered as if nothing had happened
([L11](bugs/L11-the-only-ledger-or-store-answers-from-an-old-or-a-new-disk.md)), and did lasting harm even if the right disk came back
([L10](bugs/L10-a-node-that-was-briefly-on-an-old-disk-causes-lasting-loss.md)). Nothing on its own disk can tell a node that the disk is old. The other of the two can.

## Marks

A mark is a one-byte object `marks/NUMBER_LEDGER_CLUSTER`. It is made in three steps: the ledger issues the number and commits it, with a standby if it has any;
the store takes the object; and the ledger records it as stored, provided that one listing shows it beside the mark that was recorded before.

| found | means |
| --- | --- |
| the store has a mark beyond the last number that the ledger issued | the ledger went back, or it is a new one |
| the store lacks the very mark that the ledger recorded | the store went back, or it is a new one or another's |
| a coordinator has seen a later number than the ledger now has, and may have kept it on its disk | the ledger went back. The coordinator notes this in that copy, for all others to see |

**A mark is made** before the answer to every request that changes something, before a cohort is called ready or a tile archived, and at the end of a restore.
Only a new job is answered before its mark, [on the coordinators' word](witnesses.md).
If the store takes none, the ledger records the number as `confirmed` instead, so that a replica which holds it is not copied over (N260).
Requests that wait together share one. A coordinator also makes one within a second if the audit log has grown.

**The two are compared** every second by each coordinator, before every mark, deletion, or verdict that a tile is lost, around a backup's dump and before it calls anything lost,
by `doctor`, and by the only store node when it starts. A second would be long enough for a revoked token to work. But a ledger can go back only if its
server starts anew, another takes over, or its tables are loaded anew. So the ledger records in which run of its server it was last compared, and a coordinator
uses a new connection only if that is the present run.

If the store is away for 6 s, a coordinator that knew the ledger before its restart, and remembers no later number, lets it be used all the same. One that had restarted too did so after 20 s, until N860. At first the service waited for the store, which failed the history test.
The ledger keeps the number that it had then, and that is what the store's marks are held against later, so nothing that it does meanwhile hides a loss.

While they disagree, a coordinator refuses every request and every call of its own to the ledger, so that no job runs, nothing is collected and the workers keep their tiles.
One that finds the ledger behind the store notes that in the ledger, for those that cannot reach the store. The verdict is reached afresh each second, so it ends when the right disk is back. `kinmul accept-loss` ends it too, and from then on the other disk is the wrong one.

## Why these raise no alarm

| | |
| --- | --- |
| a crash or a power cut between any two steps | both rules hold after each step |
| a failover | a number is on a standby before the store sees it, and the ledger is read with the same barrier, so a deposed primary gives no verdict |
| a late PUT | its number was issued. If it brings back a deleted mark, that is deleted again |
| a late DELETE | only marks before the recorded one are deleted, and no key is used twice |
| a store that is away | a verdict needs an answer from it. A mark that is in no listing is also asked for by its key |
| a full store | comparing writes nothing |
| other coordinators' marks | the ledger is read again after the listing, and a verdict needs both readings to support it |
| a coordinator's file that is old, damaged or lost | it only forgets. A number gets there after it is on a standby, and `accept-loss` issues a later one |
| a restore | a snapshot has neither the marks nor the ledger's record of them |
| the first start after fe26d86 | nothing is recorded and nothing is stored, which agrees |
| an unrelated cluster's marks in the bucket, or a new `cluster.toml` | only marks of this ledger or of this `cluster_id` count |

## What was weighed and not built

- **A count that grows by one.** Two copies of a ledger would issue the same numbers, and one that had counted on beside a full store would pass the other's marks. Numbers are microseconds, and grow by at least one if the clock goes back.
- **"The store has at least the recorded mark."** A PUT is repeated until the store is back, and would then vouch for an old disk.
- **A mark every few seconds.** The last revocation before a crash is just what matters.
- **A count in the marker beside the ledger's folder.** It goes back with that machine, and an operator's PostgreSQL has none. The coordinators' folders serve for both.
- **No confirmation without a mark.** Then nobody could delete from a full store, or revoke a token while the store is away.

## What no node can know

The replicated ledger's own nodes do not notice two old disks, or an old and an empty one, that lack only the last second or two. Nor do they if etcd has lost its majority and the
markers went back with the disks. That is left to the marks.

1. **Both go back to the same mark, and neither a coordinator nor its folder outlives that.** A copy of the whole cluster's folder is an example. Every byte that any node can read is then as it was at that time,
   when answering was right, so no rule can tell the two situations apart. Only clients know better.
2. **Changes to the ledger while the store can take no mark**, if the ledger then goes back to within that time or just before it, and every coordinator that saw a later number has ended and lost its folder as well.
   The store has not changed, so again all that is left is as it was. The store takes no mark while it is full, or when a round of comparing and marking has taken 6 s. This ends with the first mark after its return, which the retries' pause can put off by 2 s.
   The same holds for [a new job until its mark is made](witnesses.md#what-is-given-up).
3. **An old or a new ledger while the store is away for longer than those 6 s**, if a coordinator vouches for it, and none remembers a later number or reaches the store. Every witness is then lost or out of reach, and the choice is between answering and stopping a sound service.
   Nothing is deleted from the store, archived or backed up meanwhile, and the alarm comes when the store or such a coordinator returns (N112). What was confirmed on the old disk in between is lost if the right one is put back.
4. **The time before the first mark.** A folder of fe26d86 must be on its right disks when this version first starts.

## What remains although a node could know

Reads' entries ([N1168](bugs/N1168-the-last-reads-can-leave-the-audit-log.md)), a renewed token's first use and a change across a swap ([N1163](bugs/N1163-a-change-is-confirmed-across-a-swap-of-disks.md)) have since got witnesses. This was the list before.

- **A copy that lacks only what was not confirmed to anybody by a change's answer**: a job's progress, which is made again, and in the last second the audit log's reads and the first use of a renewed token.
- **One request that is under way across the swap**, if the copy was also taken after the last mark: its write goes to one disk, and its mark to the other. Any earlier copy is noticed. The archiver looks for its tiles again if they may have waited over 2 s for their mark.
- **Your own S3, or Ceph with all its disks old, is read for up to a second** before a coordinator notices, and so is the only store if it starts while the ledger is silent. Reads are held against their hashes,
  and nothing is confirmed or deleted in that time, and a job that finds its cohort missing waits for the comparison (N103).
- **An old store beside an old ledger.** A coordinator's refusal names only the ledger's loss. `doctor` and `accept-loss` name both, and the latter gives up both (N190).
- **Damage to single objects or rows** is not a disk that went back. Hashes and the scrub are for that.

## Cost

Any other change than a new job waits for two listings, one PUT and four calls to the ledger, and completing an upload does so twice. When the store goes away, such requests wait for up to 6 s, once.
Old marks are deleted sixteen at a time, and no change waits for that. An idle coordinator lists one folder a second. A ledger that has restarted waits for the store. The ledger gains the table `marks`, the bucket some twenty objects, and each coordinator two files that it syncs after every mark.
