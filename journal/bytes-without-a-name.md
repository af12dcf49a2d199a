# Erasing bytes that have lost their name

*Replaced by [stock SeaweedFS](stock-seaweedfs.md).*

## The problem

`tests/api/test_erasure.py` failed once: a store node kept a deleted cohort's genotypes. SeaweedFS removes an object's name
at once, and queues the freeing of its bytes in memory. If the node is killed in between, the volume goes on counting them
as live, so no compaction drops them. Nobody can read them through the store, but they are personal data on a disk.
We deleted 20 objects and killed the node at once: all 20 were still in its volumes after the restart.

At first the test was changed to wait until that moment had passed, which hid the fault. It now has a second case that
hits the moment every time, by freezing the volume server before the deletion.

## What was tried

`volume.fsck -reallyDeleteFromVolume` walks the names and deletes every needle that it did not meet. The known danger is a
write in flight, whose bytes come before its name. That one can be removed without trusting a clock: orphans come only from
a kill, so it is enough to purge at every start, before the gateway admits anyone.

We ran it on an idle node of SeaweedFS 4.48 with 400 live objects, followed by a compaction:

| the names' database | readable before | listed | readable after | the 20 deleted objects |
| --- | --- | --- | --- | --- |
| sound | 400 | 400 | 400 | gone, in 0.9 s |
| one bit flipped in its table file | 385 | 130 | **130** | |

A listing stops at a damaged block of LevelDB and reports no error, while a lookup by name still finds everything in the
other blocks. So the purge took 270 live objects for orphans, erased them and exited with 0. One flipped bit, which had cost
15 objects, cost 255 more. No cutoff in time helps, since the victims are old.

## Options that were not built

- **Purge only if there are few orphans.** It bounds the loss but does not prevent it, and one large deletion leaves many.
- **Purge only on replicated nodes.** The node would fetch again what it had destroyed, unless its copy was the last.
- **Read the whole database with checksums first.** It could be made sound, but needs a LevelDB library and a stopped filer.
- **Have the node note durably which needles it is about to free.** It misses the other source of orphans, a kill between
  a write's bytes and its name.

For a while we had no purge at all, and the strict test was an expected failure.

## The choice: every needle says whose it is

Once writes went through [our own intake](writes-beside-the-gateway.md), it could put a label beside the bytes: the key, the
needle's id, the time, and a checksum of these. The sweep (`store/node/orphans.py`) reads the labels and looks each key up, just as
a reader would. It frees a needle only if the filer answers that the key does not exist, or names other bytes. Nothing is listed,
so there is no silence to misread.

| what could make it destroy a live object | why it does not |
| --- | --- |
| a damaged database | a lookup in the damaged block fails with another error, and the needle stays |
| a rotted label, or an index that a compaction has just replaced | the label's checksum fails, and the needle stays |
| a write whose name is still to come | each intake publishes when its oldest such write began, before it sends a byte; nothing as new is touched |
| a call to record the name that got no answer | that time then stays published until SeaweedFS is restarted |

`tests/store/test_orphans.py` has a case for each row, and each failed when we took its guard out. At first the last two did not:
SeaweedFS goes on serving a freed needle until its volume is compacted, so a read proves nothing. They now look at the index.

## A second fault, which the test of kills found

Now and then that test timed out, with the sweep "freeing" the same 77 needles every two seconds. A kill had fallen between a
needle and its index entry. SeaweedFS 4.48 opens such a volume read-only, and from then on deletes nothing in it and never
compacts it, so one kill during a write kept a whole volume of genotypes for ever. We had not read the per-needle result of the deletion.

The node now cuts that tail off before SeaweedFS starts: only if index and volume agree on the last indexed needle, and only if
what follows is at most one needle. Nobody could read those bytes, and nobody was told that they were stored. The test then passed 15 times in 15.

**Left.** A volume that is read-only for another reason, such as rot in its last needle, is still not erased; the sweep says so in the
log. Objects written before there were labels are never swept.
