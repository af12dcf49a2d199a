# N2100: a moved folder of `kinmul up` passes for a copy if its ledger's port is taken

Status: fixed. Found by CI.

**How it shows.** The folder is moved, or unpacked from an archive, and something else has the ledger's port. `kinmul up` chooses another port. The service then answers nothing, and says that the ledger is a copy. Nothing is lost.

**Cause.** A ledger passes for a clone if it has a new place and its old bucket. Its place is its folder and its address, and both had changed. The store had moved with it, but had kept its port, and so the bucket had kept its URL.

**Fix.** When `kinmul up` gives the only ledger another port, it gives the only store another too.

**Test.** `tests/upgrade/test_from_5be2bace.py`, `test_a_folder_that_was_moved_opens_although_its_ledgers_port_is_taken`. It failed before the fix with the same message as in CI.
