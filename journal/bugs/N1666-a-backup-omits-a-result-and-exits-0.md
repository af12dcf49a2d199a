# N1666: A backup exits with 0 though it has neither a result nor its cohort

Status: fixed. Found by a testing model.

**How it showed.** A colleague's job was done while the store was away, its cohort's owner was erased, and the workers were down during the backup. That exited with 0 and pruned. After the restore the result was lost (P31).

**Cause.** A snapshot leaves out unarchived tiles, since their cohorts give them again. It also leaves out an erased user's cohorts.

**Fix.** A done table's unarchived tiles are left out only if the snapshot has its cohorts. Otherwise the backup looks for them in the store, names them as lost, prunes nothing and exits with 1. The next backup after their holders' return is whole.

**Test.** The last in `tests/backup/test_verdicts.py`.
