# N1: With very unequal store disks, some objects get only two copies

Status: fixed. Found by a testing model.

**How it showed.** With one disk a fifteenth the size of the two others, 5 of 40 placement groups had two OSDs. `ready` never appeared, and the loss of one large node stopped the store.

**Cause.** Ceph draws a group's nodes by the size of their disks, and gives up after 50 draws.

**Fix.** Every node has the same weight.

**Cost.** With four nodes or more, each gets an equal share, so a larger disk is not filled further than the smallest. With three that was always so.

**Test.** `test_every_object_has_three_copies_though_one_disk_is_far_smaller` in `tests/store/test_room.py`. Without the fix the store never became ready.
