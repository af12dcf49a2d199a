# N101: The only store erases nameless bytes on the word of an old ledger

Status: fixed. Found by a testing model.

**How it showed.** It was the first doubt of [R8](R8-doubts-about-the-latest-fixes.md). On a running cluster, the ledger was put on a disk from before an upload, and a name of that cohort was deleted from `names.sqlite`. The next erasure removed its bytes.

**Cause.** The fix of N41 asked the ledger what is wanted, but not whether that ledger is the present one.

**Fix.** The node compares the marks after it has asked, and the ledger's server must not have started anew in between. Otherwise no nameless bytes are erased, and `kinmul doctor` says why.

**Cost.** One more listing, in an erasure that has found nameless bytes.

**Test.** `test_no_bytes_are_erased_on_the_word_of_an_old_ledger` in `tests/store/test_vanished_names.py`.
It failed without the fix, and has passed twice.
