# N1202: Whoever takes over a worker can read and delete the whole store, and run code on the other workers

Status: open. Found by a reviewing model.

**How it showed.** The key in `cluster.pool.toml` deleted another user's object.

**Cause.** Workers read chunks and write tiles with the bucket's one key, and any Ray node can start code on all others. So two machines that check each
other can both be the intruder's. On an operator's own Ray, that key also travels as that Ray is set up, which by default is in the clear.

**What is left to try.** Signed URLs for each task in place of the key, and an engine whose nodes do not trust each other. Both are new designs.
Until then, trust the workers' machines with the genotypes. `kinmul verify` finds a wrong result, and a backup is out of their reach.

**Test.** `tests/open_bugs/test_local_strangers.py`, expected to fail.
