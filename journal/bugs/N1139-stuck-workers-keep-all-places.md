# N1139: Workers of several machines hang, and a tile waits for two minutes

Status: fixed. Found by a reviewing model.

**How it showed.** In the simulator, with six of eight machines' disks hung, 7 jobs of 24 took over 120 s (P10).

**Cause.** At most four workers check a tile at once, and a place came free only when its task was given up as hung. A further attempt could also get 512 times the usual time before it counted as late.

**Fix.** Workers whose tasks have been late for 15 s share a place, three to one. No attempt gets over 64 times the usual time. The slowest of those jobs now takes about a minute. [N1134](N1134-most-disks-hang.md) is what remains.

**Test.** `test_stuck_workers_do_not_keep_all_of_a_tiles_places` in `tests/scheduling/test_half_alive.py`.

**Cost.** A pool on which every task takes over 15 s too long may make three times as many attempts at a tile.
