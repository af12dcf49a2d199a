# N50: Making a lost node's copies again fills the other disks until their OSDs abort

Status: fixed. Found by a testing model.

**How it showed.** A full store of five nodes lost one node, and then another. Within 15 s one of the remaining OSDs was completely full, and another aborted at every start. Deleting hung.

**Cause.** The quota limits only clients. After `store.repair_after_s` Ceph makes the missing copies whatever the room.

**Fix.** With four nodes or more, the leading node sets Ceph's flag `noout` unless each running OSD has room for all the missing copies. Another testing model then showed that a second, frozen node made the sum too small for a moment, which cleared the flag. So nothing counts as fitting while a placement group goes unreported; `tests/store/test_rules.py` holds that.

**Cost.** That bound is the worst case, so a store that is more than about half full stays degraded until the node is replaced or data is deleted. An operator's own `noout` may be cleared. An operator's `osd out` is not checked; docs/store.md gives the condition.

**Test.** `test_a_lost_nodes_copies_are_made_again_only_once_they_fit` in `tests/store/test_room.py`. It fails without the fix, and passed 10 of 10 runs. In the testing model's case the other disks now stay at 71% or less, and writes, reads and deletions go on.
