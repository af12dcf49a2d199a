# N1641: A leaving node's archiving outlives its supervisor, and its failure is logged as routine

Status: fixed. Found by a reviewing model.

**How it showed.** A supervisor was killed while it waited for the process that archives its last tiles, and that process stayed. It would work in the node's folder for up to 50 s, without the folder's lock.
If it crashed or left tiles behind, the log had only an entry of the level `info`.

**Cause.** The fix of [R31](R31-a-node-stopped-after-git-pull.md) started it apart from the node's other children, and ignored its exit code.

**Fix.** It dies with its supervisor, as the others do. It exits with 1 unless the store has every tile, and any failure is logged as an error.

**Cost.** After `kill -9` of the supervisor alone, the remaining tiles stay on the disk, as they do when the whole node is killed.

**Test.** The last two tests of `tests/archive/test_last_tiles.py`. Both failed without the fix.
