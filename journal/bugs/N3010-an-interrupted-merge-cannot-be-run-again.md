# N3010: An interrupted merge cannot be run again

Status: fixed. Found by a testing model.

**How it showed.** A merge that fitted the quota was stopped by Ctrl-C. The same command was then refused, since an unfinished upload that no command lists held its room for a day. A filter with a name did the same.

**Cause.** Each run drew a new key for its upload.

**Fix.** The key follows from the parent, from what the chunks are made of, and from the labels and name, as a view's key did. So the next run takes the upload over, after a kill and from another machine too. If that upload has become a cohort, the next key follows from its ID. Remembering the key in a file, as uploads do, would not have served another machine, and giving the upload up at Ctrl-C would not have served a kill. One case remains: if a merge whose first cohort is a file is killed, its upload stays until that file's unnamed cohort is deleted, which `kinmul cohorts` lists.

**Test.** `test_an_interrupted_merge_or_filter_leaves_nothing_once_it_is_run_again` in `tests/growing/test_merging.py`.
