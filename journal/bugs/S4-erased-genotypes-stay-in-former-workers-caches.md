# S4: Erased genotypes stay in former workers' caches

Status: fixed. Found by a reviewing model.

**How it showed.** Erased genotypes stay for ever in the caches of former workers, after `--workers` changed.

**Cause.** A worker expires only its own cache, and its name, which is its folder's, depends on how many workers share its node.

**Fix.** A node empties the caches of its former workers when it starts (`worker/former.py`). Their tiles stay, and the node's first worker reports them, so that
they go as any others do, once their table is archived or deleted. `kinmul up` moves the workers' folders of a removed node into the first node's, and back if that
node returns. On an operator's Ray, each worker empties the caches beside its own that no worker has, four times in every `policy.erase_within_s`. Tiles that a killed worker
left there wait for the next worker that takes its folder, and nothing can reach a machine on which no worker runs.

**Cost.** Going back to the former `--workers` starts with cold caches.

**Test.** `tests/ops/test_resizing.py`. Its first test failed without the fix, and the others test code that the fix brought.
The tests that start no node passed 10 runs of 10. The first passed 2 repeated runs of 2 on a busy machine, which is short of the ten that are due, and none was on two pinned cores.
