# N1128: A tile keeps its room after a takeover, and a first matrix is not accepted without the store

Status: fixed. Found by a reviewing model.

**How it showed.** Both were admitted, in [N144](N144-releases-die-with-their-coordinator.md) and [the witnesses' design](../witnesses.md), and tests now show them (P1, P53).

**Cause.** An owner released only the archived tiles that it had committed itself. And a cohort's first relationship matrix was accepted only once its counts were in the store.

**Fix.** An owner also releases the tiles that it has inherited. Admission tries for 10 s to store the counts, and then accepts the job, since workers can count again.
At first it also went on if the counts had been spoilt while they were written, and left them in the store. `tests/store/test_flipped_bits.py` caught that.

**An operator's own Ceph that is full** answers not even deletions. That has no possible fix here: S3 does not tell how full its disks are, and such a Ceph takes no request that could help. A quota on the bucket prevents it.

**Test.** `test_a_new_owner_releases…` in `tests/ledger/test_archive.py`, and `test_a_cohorts_first_matrix_is_accepted_without_the_store` in `tests/coordinator/test_adding_counts.py`.

**Cost.** If the counts were not stored, each of the job's workers reads the whole cohort.
