# N1161: A cloned ledger under a copy of `cluster.toml` deletes the original's cohorts

Status: fixed. Found by a reviewing model.

**How it showed.** By reading what N863 had left of K17, that two clusters on one bucket can delete each other's cohorts.

**Cause.** A copy had to differ in two of three facts. A clone of the disk differs only in its address, and a dump from before the upgrade had no facts at all.

**Fix.** A server that has started at an unknown address, with the same bucket, counts as a copy. Under `kinmul up` with an operator's S3, the host's name and the folder stand for the address. An earlier dump is known by the OID in the name of its last run.

**Test.** Three in `tests/backup/test_accepting.py`: of a clone, of `up`'s folder and of an earlier dump.

**Cost.** Migration 621. A ledger that restarts at a new address needs one `accept-loss`, which gives nothing up.

**What cannot be known.** A clone at the very same address is a restart, and so is one from before the upgrade, when no address was recorded. Either is refused once the original has made another mark.
K17 also names a DELETE in flight across a restore, and a machine that is paused with its clocks. A restore refuses a used bucket, so those need an emptied bucket with the same address and keys. S3 cannot call back a request that has been sent.
