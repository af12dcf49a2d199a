# N181: A tile whose three copies have rotted stops every backup

Status: fixed. Found by a testing model.

**How it showed.** By the code, and then in the test below: the backup's read of such a tile ended in `Unavailable`, and so did the backup, until an operator had given the object up.

**Cause.** Ceph is silent on an unfound object. Only inputs were given up for that.

**Fix.** If the store serves other objects, the backup counts the object as lost. As for any lost object, it tries once more, writes the snapshot without it, names it, prunes nothing and exits 1.

**Cost.** Such a backup takes over two minutes more.

**Test.** `test_a_tile_whose_copies_have_all_rotted_does_not_stop_a_backup` in `tests/store/test_erasing.py`.
