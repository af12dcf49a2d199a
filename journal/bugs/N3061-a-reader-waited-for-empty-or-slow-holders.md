# N3061: A reader waited for holders that had come back empty, and for a PCA's slow holders

Status: fixed. Found by a testing model.

**How it showed.** With the store away, a table's second holders restarted on empty disks, and it could not be read beside six live workers. The
reader of a PCA of 1 s waited 89 s for holders on slow links.

**Cause.** A segment that had been computed again once, or that belonged to a job of several steps, was left to any holder that answered its
coordinator. That rule bounded the waste when the gateway's own link is what is slow.

**Fix.** A holder that no longer lists the table counts as down. Its reports already said so, which spared a column in the ledger. Other slow holders
are passed once the reader has waited for as long as the job took, at least 2 s, and that wait doubles with each repair. A holder whose file has
rotted goes that second way. Each coordinator keeps the waits in its memory, so a restart only starts them anew.

**Test.** `test_a_holder_without_a_copy_counts_as_down` and `test_slow_holders_are_passed_after_a_wait_that_doubles` in
`tests/ledger/test_late_reads.py`, and `test_new_holders_that_come_back_empty_are_passed` in `tests/archive/test_late_holders.py`. The test there that
allowed one repair when every link is slow now allows those that the doubling does.
