# S4: Erased genotypes stay in former workers' caches

Status: open. Found by the review.

**How it showed.** Erased genotypes stay for ever in the caches of former workers, after `--workers` changed.

**Cause.** `config.py`, `ops/worker_node.py`.

**Fix.** None has been tried yet. The review suggests this: Remove those folders, but keep unarchived tiles.

**Test.** `tests/cases/erased_genotypes_stay_after_resizing.py`, which is expected to fail.

**For users.** After `--workers` changed, the old workers' folders keep deleted genotypes. Archive all tables, and delete those folders.
