# N1163: A change is confirmed across a swap of the ledger's disk

Status: fixed. Found by a reviewing model.

**How it showed.** The journal admitted it (K18): a request commits on one disk, the ledger returns on a copy from just before, and the mark that is made there confirms it. A renewed token's first use, which ends the former token, waited for no mark at all.

**Cause.** Nothing tied a mark to the run of the server in which the request had committed.

**Fix.** A request that has reached an earlier run gets a 503, and clients repeat it. The replicated ledger is exempt, since a failover loses no commit. A renewed token's first use is confirmed like any change.

**Test.** `test_a_commit_before_a_restart_is_not_confirmed_after_it` and the next one, in `tests/integrity/test_worker_witnesses.py`.

**The rest of K18.** An old Ceph or S3 is read for up to a second, but that gives no wrong answer: reads are held against their hashes, and nothing is confirmed, deleted or called lost without a comparison (`test_tiles_that_went_to_an_old_store_are_not_called_archived_or_lost` and
`test_a_job_fails_for_a_missing_input_only_if_the_right_store_lacks_it`). The last second's audit entries of reads are [N1168](N1168-the-last-reads-can-leave-the-audit-log.md).
