# N2101: a command that has asked the store can abort as it exits

Status: fixed. Found by the suite.

**How it shows.** `kinmul archive` does its work and says so, and then dies of SIGABRT without a word. With 48 of them at once on 32 cores, 155 of 1,998 did. Nothing is lost, but a script takes it for a failure.

**Cause.** Probably a thread of the S3 library, which cannot be joined, calls into the interpreter while that is taken apart. No stack was taken, and earlier versions were not tried.

**Fix.** A command that has loaded that library leaves after its exit handlers, without the interpreter's teardown. None of 1,213 then aborted. `kinmul up` and `kinmul node` end as before.

**Test.** `tests/cli/test_leaving.py`, with a stand-in for the thread.
