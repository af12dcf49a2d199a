# N2901: A ledger's suspicion about its disk is final, and no command can use that disk

Status: fixed. Found by a testing model.

**How it showed.** In [N2900](N2900-a-busy-ledger-gives-up-sound-disks.md), the bytes still lay on two disks, but every node exited with "restore a backup", and `accept-loss` failed.
By reading, a marked disk could also be overwritten from an older primary, and one torn read by `pg_basebackup` could mark the primary.

**Cause.** One look wrote a mark, and a marked disk counted as an empty one in every rule.

**Fix.** [One rule](../false-alarms.md#the-rule): look again after a flush, keep looking, keep the data until a copy that is no older has replaced it, and let the operator overrule the mark. A false mark of 0.3.0 is lifted at the first start.

**Test.** `tests/ops/test_second_looks.py` and `tests/ops/postgres_ha/test_set_aside.py`.
