# N321: A node that Slurm pre-empts does not archive its tiles

Status: fixed. Found by a testing model.

**How it showed.** Slurm sends SIGTERM to every process of a step. The raylet ended and took its worker along, so the supervisor's request to
archive reached nobody. The script then deleted the folder. A done table had to be computed again, and waited for workers if there were no others.

**Cause.** Archiving on leaving went from the supervisor through the head's driver and Ray to the worker. Any of them could be gone.
The script had a second fault: another signal ended its `wait`, and the folder went while the node was still leaving.

**Options.** Starting Ray with SIGTERM blocked would keep the worker alive, but not help when the head goes too, and Ray uses that signal
among its own processes. It was not built. The tiles are files named by job and digest, so nothing but the store is needed to archive them.

**Fix.** After Ray has stopped, for whatever reason, the supervisor copies to the store the tiles on its disk that the store lacks. It goes on for 50 s
in all, or until the store has taken nothing for 20 s. Only then does it say that the node has left, since that makes coordinators compute again.

That alone did not mend the case: only a worker could find such a tile in the store, and none was left. Now a coordinator looks by itself while no worker
answers. It gives no tile up then, since the fault may be its own. The first version looked only once the holders had departed, and the test with a dead head failed: nobody had heard them leave.

**Cost.** A worker that is stopped while it has tiles and the store is down takes 20 s longer to end, or 4 s under `kinmul up`.
Workers on an operator's own Ray have no supervisor. If their node is stopped, their unarchived tiles still come from the other holder or are computed again.

**Tests.** `test_a_preempted_allocation_archives_its_tiles_before_its_folders_go` in `tests/ops/test_deploy.py`, and
`test_with_no_worker_left_the_coordinator_looks_in_the_store_and_gives_no_tile_up` in `tests/archive/test_backlog.py`.
