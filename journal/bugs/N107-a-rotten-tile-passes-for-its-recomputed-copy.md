# N107: A rotten tile passes for its recomputed copy

Status: fixed. Found by a testing model.

**How it showed.** By reading the fix of N54, and then in a test. A tile had rotted and was computed again, and a worker that had missed a restore put it into the former store. The tile was called archived, while the present store had only the rotten copy.

**Cause.** The coordinator looked only whether the first byte under that key could be read.

**Fix.** The ledger notes which unarchived tiles were computed before. The coordinator reads those whole, and holds them against their hashes. For any other tile, and for a chunk, no earlier copy is known to be bad.

**Cost.** Migration 130 adds a column. A recomputed tile passes through the coordinator once.

**Test.** `test_the_rotten_copy_of_a_recomputed_tile_does_not_pass_for_the_new_one` in `tests/backup/test_claims.py`.
It failed without the fix, and has passed once.
