# L6: After a restore, surviving workers vouch for objects that the new store never got

Status: fixed. Found by a reviewing model.

**How it showed.** The ledger, the store and the coordinator were lost and restored, and the workers kept running. A table that the snapshot had as unarchived was called archived at once, its deleted cohort was let go, and it could never be read. A resumed upload succeeded without its chunks in the store.

**Cause.** Workers remembered which tiles they had archived and which chunks they had confirmed, and coordinators remembered the latter too. Nothing tied those memories to a store, and a restore keeps all IDs.

**Fix.** A memory now spares only the copying. A worker asks the store whether it has the object before it repeats an answer, and a coordinator lists the cohort's chunks once at the completion and confirms again those that are absent. We did not let the memories expire instead, since no period is sure to be shorter than a restore.

**Cost.** One read of one byte for each repeated request to a worker, and one listing for each upload whose chunks were confirmed on arrival. Neither was timed.

**Test.** `tests/backup/test_survivors.py` takes confirmed chunks and an archived tile out of the store behind their workers' backs. The stand-in store of `tests/coordinator/test_confirming_under_load.py` gained the method `has`; its assertions are unchanged.
