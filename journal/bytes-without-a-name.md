# Bytes that have lost their name are not purged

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

We ran it by hand on an idle node of SeaweedFS 4.48 with 400 live objects, followed by a compaction:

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
- **Read the whole database with checksums first, and compare the count with the walk's.** This could be made sound, if exactly
  the needles of that one walk are then deleted. It needs a LevelDB library and a client of the volume server.
- **Have the node note durably which needles it is about to free.** This is the right one, since it acts on a record of
  the deletion and not on a silence, as in [collecting garbage](collecting-garbage.md). But deletions would have to go through the
  node's supervisor instead of S3, or SeaweedFS would have to keep its queue on disk.

## The choice

No purge. Bytes out of reach are a smaller harm than confirmed objects destroyed. [The store's page](../docs/store.md) names the
gap and the remedy, and the strict case is an expected failure that turns red on the day it passes.
