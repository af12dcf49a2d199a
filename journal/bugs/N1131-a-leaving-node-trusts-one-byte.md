# N1131: A leaving node takes one readable byte for an archived tile

Status: fixed. Found by a testing model.

**How it showed.** By reading: a worker is stopped between a damaged write and its check. Its node then skips that tile, and under Slurm removes its disk (P37). The tile would be computed again.

**Cause.** `last_tiles` asked only whether the object exists.

**Fix.** It reads the object, and writes the tile again unless the hash is right.

**Test.** `tests/archive/test_last_tiles.py`.
