# N2181: A thresholded table must fit the client's memory

Status: fixed. Found by a testing model.

**How it showed.** `kinmul fetch` took 39 bytes of memory for each entry, or 1,386 MiB for 37 million.

**Cause.** All entries were joined and sorted at once. Sparse matrices and GEMMA's format held whole bands of tiles.

**Fix.** [One external sort](../writing-in-bounded-memory.md) orders the lines of all text formats.

**Test.** `tests/client/test_bounded_memory.py`.
