# N53: One unfound object stops the replicated store's erasure

Status: fixed. Found by a testing model.

**How it showed.** With one object rotten in all three copies, deleted genotypes stayed on every node's disk until an operator gave that object up.

**Cause.** A node erased only while every placement group was clean, or merely lacked a node that was away.

**Fix.** A group that has recovered all but its unfound objects counts as settled too. The nodes then erase half as often, as they do while one is away.

**Cost.** None is known.

**Test.** `test_an_unfound_object_does_not_stop_the_erasure` in `tests/store/test_erasing.py`.
