# N192: `accept-loss` chooses an old ledger disk while a right one is in place

Status: fixed. Found by a testing model.

**How it showed.** Three old disks had served, and then right ones were put back on some nodes only. An old disk won the election, since its timeline was the later. Beside one right disk, `doctor` advised `accept-loss`, which gave up a cohort that was on that disk, and left the disk to be copied over.
Beside two right disks nothing was lost, since the old primary had no standby. But the command then said only that the ledger did not answer, and nothing named the node that was in the way.

**Cause.** The command asked only the primary, or the election, and never what the other nodes hold.

**Fix.** `accept-loss` changes nothing while a running node holds marked changes that the primary, or the winner of a waiting election, lacks. It and `doctor` name both sides, and say whose folders to move away to keep those changes or to give them up.

**Cost.** A few more queries in both commands. Whoever wants to give up a right disk that is in place must now empty or stop that node first.

**Test.** `test_no_loss_is_accepted_while_a_node_has_what_would_be_lost` in `tests/ops/postgres_ha/test_promotion.py`, whose eight cases with a better disk failed without the fix. It fakes the nodes' answers.
The whole case was played outside the suite on a real cluster, with one right disk and with two: the command refused, and following its advice brought the cohort back.
