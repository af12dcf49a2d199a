# N260: A right ledger disk is overwritten if its last changes were confirmed without the store

Status: fixed. Found by a testing model.

**How it showed.** It was a lead of [R9](R9-leads-in-the-latest-fixes.md). A user was added while the store was away. The coordinator was stopped, and all three ledger nodes and etcd came up on old disks. A right disk that was then put back was copied over within 6 s.
When the coordinator started, it asked for that very disk.

**Cause.** Without its mark, such a change leaves only an issued number, as does one that a deposed primary never confirmed. N96 told the two apart by a coordinator's word, which came too late.

**Fix.** When the store is away or full, the coordinator records the number as `confirmed` once it is replicated, and answers only after that. A node is not overwritten while it holds such a number that the primary never issued, or has leapt over. `doctor` and `accept-loss` name that node.

**Cost.** A migration, `160_confirmed_without_a_mark.sql`, and a fifth number in `stored-mark`. A change takes one more commit while the store is away or full. Each ledger node makes one more query every 2 s.
A node whose PostgreSQL does not start still goes by `stored-mark`, which can be 2 s old.

**Test.** More steps in `test_a_disk_that_knows_a_mark_which_the_primary_never_issued_is_not_overwritten` (`tests/ops/postgres_ha/test_old_disks.py`), three more cases of `test_no_loss_is_accepted_while_a_node_has_what_would_be_lost`, and a check in `test_a_coordinator_witnesses_what_the_store_cannot`.
The whole case was played once on a real cluster without the fix, and once with it and with the coordinator's memory deleted: the disk was kept, and `doctor`'s advice brought the user back. The first test has passed 8 times of 8, and the others once; only the last was run without the fix, and failed.
