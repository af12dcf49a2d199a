# L11: The only ledger or store answers from an old or a new disk

Status: fixed. Found by a reviewing model.

**How it showed.** The only ledger or store answered from an old or a new disk. Jobs were gone, a revoked token worked, the collector deleted a confirmed cohort, and `doctor` found nothing.

**Cause.** The only witness was a marker beside the node's folder. It said that the node had held data, not how much, and it lay on the same disk.

**Fix.** The ledger and the store witness each other through [marks](../marks.md), and a change is marked before it is confirmed. While they disagree, the coordinators answer nothing and use the ledger for nothing,
the only store refuses to start, no backup is written, and `doctor` says what is missing. That ends when the right disk is back, or with `kinmul accept-loss`. The journal's entry shows where no node can know.

**Cost.** A request that changes something waits for a PUT and two listings. A ledger that has restarted waits up to 20 s for the store. The ledger has a new table, `marks`, and the bucket a folder of that name.
A new ledger on a bucket that the same `cluster.toml` has used is now refused. Three existing tests had their set-up changed: `test_claims.py` empties `marks/` with the rest of a bucket and gives its unrelated ledger another
`cluster_id`, and `test_incarnations.py` keeps the table `marks` when it empties a ledger directly.

**Test.** `tests/ops/test_wrong_disks.py` swaps real disks, one of them for a copy that lacks only the last revocation, and cuts the power. `tests/backup/test_marks.py` has the races and the cases that must raise no alarm.
Each file passed four runs, the first of them once on two busy cores, which is fewer than CONTRIBUTING.md asks for. The failover test `tests/ops/postgres_ha/test_service.py` now also requires that no alarm was raised.
