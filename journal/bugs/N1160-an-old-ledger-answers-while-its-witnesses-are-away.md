# N1160: An old ledger answers while the workers that know better are away

Status: fixed. Found by a reviewing model.

**How it showed.** By reading what N860 and N861 had left of K2 and K3. A token is revoked while the store is down, and the ledger's machine returns from a snapshot before the workers do. The token works. With no worker up at the revocation, it works for good. And workers vouched for a disk that lacked changes of which only the store knew.

**Cause.** Those whose word confirmed a change were not among those who had to be heard before the ledger answered again.

**Fix.** [The ledger names its witnesses](../workers-as-witnesses.md#the-present-protocol), and the two quorums overlap. Workers no longer vouch. Frozen workers are not called while enough others answer. The folder store takes marks from its reserve when it is full.

**Test.** `test_a_ledger_that_has_crashed_waits_for_the_workers_that_may_know_more` in `tests/ops/test_wrong_disks.py`, and `test_every_order.py` and `test_worker_witnesses.py` in `tests/integrity/`.

**Cost.** Migration 620. After a crash the service waits for the store and most of those workers, or for `accept-loss`. Without the store and most of them, no change is confirmed.
