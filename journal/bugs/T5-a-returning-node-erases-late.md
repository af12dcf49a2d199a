# T5: A store node that returns may be the last to erase

Status: fixed. Found by a reviewing model.

**How it showed.** On SeaweedFS, `tests/api/test_erasure.py[in a deletion]` missed its 40 s in 7 of 25 runs under load. On Ceph we saw no miss, but one run took 31 s on a starved machine, although the returning node had the first turn.

**Cause.** SeaweedFS's cluster is gone. Ceph's nodes erase one at a time, and whichever first saw the store whole took the turn. Each turn that the returning node loses costs it an erasure and a catching up of another node.

**Fix.** When the store becomes whole, every node but the one that has gone longest without erasing holds back for 4 s. The test's limits are unchanged.

**Cost.** A node's report has one more field.

**Test.** `tests/api/test_erasure.py`, which depends on chance, and `test_the_node_that_has_gone_longest_without_erasing_goes_first` in `tests/store/test_rules.py`.
