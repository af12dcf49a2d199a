# Freeing bytes that have lost their name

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

At first, no purge: bytes out of reach are a smaller harm than confirmed objects destroyed. The strict case of the test stayed as an expected failure.

That changed when the node began to take its writes itself, in its intake. It now stores each object's key beside its bytes, as a *label* with a checksum
of its own. So a sweep (`store/node/orphans.py`) needs no listing. It reads the labels from the volumes, and looks each key up by name, as every reader does.
It frees a needle only if the filer answers that the key is absent or leads elsewhere, and such a needle could never be read again.

| what could mislead it | why it does not | in `tests/store/test_orphans.py` |
| --- | --- | --- |
| a damaged database of names | a lookup in the damaged block gives an error, not "absent" | `test_a_damaged_database_of_names_costs_no_further_object` |
| a rotted label | it fails its checksum, and the needle stays | `test_an_object_whose_label_has_rotted_is_kept` |
| a write whose name has yet to be recorded | each intake publishes when its oldest such write began, and nothing younger is freed | `test_bytes_whose_name_is_on_its_way_are_kept` |

The price is that we read SeaweedFS's volume files ourselves, so their layout must be checked whenever its pinned release changes.

**Freeing was not always enough.** In one run of the whole suite every sweep for 90 s freed the same 49 objects. A kill between a needle and its index
entry had left the volume read-only for ever. The node now cuts that one needle off as it starts, and only if volume and index agree on the needle before it.
