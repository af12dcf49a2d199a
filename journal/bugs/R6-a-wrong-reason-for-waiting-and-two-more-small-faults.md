# R6: A wrong reason for waiting, and two more small faults

Status: fixed. Found by a reviewing model.

**How it showed.** By reading. With under two live workers, a running job said that it waited for a coordinator. `doctor` did not count `worker.tile_bytes`. Erasing a user with 150,000 shares always passed the ledger's deadline.

**Cause.** An owner without workers lets its lease go, and the report took every lapsed lease for a lost owner. `doctor` held only one worker's cache against the disk. All of a user's shares were ended, and logged, in one transaction.

**Fix.** The report names the workers if fewer than two are live. `doctor` adds caches and tiles for all the workers that have folders under `--dir`. An erasure ends 2,000 shares in each transaction, and returns when none is left.

**Cost.** Beyond 2,000 shares an erasure is no longer one transaction. If it is cut short, it must be asked for again, or the collector ends the shares as it deletes what was shared. Deleting a group still ends all its shares in one transaction.

**Test.** `tests/coordinator/test_reasons.py`, `test_every_workers_tiles_need_room_too` in `tests/ops/test_doctor.py`, and `test_a_users_shares_are_ended_in_batches_and_only_if_the_user_may_be_erased` in `tests/ledger/test_users.py`.
