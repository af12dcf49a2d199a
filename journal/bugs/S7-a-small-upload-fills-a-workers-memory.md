# S7: A small upload fills a worker's memory

Status: fixed. Found by a reviewing model.

**How it showed.** An upload of 49 kB grows a worker of 256 MiB by 1.5 GB.

**Cause.** One sample may be a chunk of 128 MiB, zeros compress to almost nothing, and a worker expanded all the chunks that it was asked to confirm at once.

**Fix.** Chunks wait for room, which is an eighth of `worker.memory_bytes` at four copies of each (`worker/confirming.py`). Those of over 2 MiB have as much again,
so that they hold up no usual one. A chunk of over a sixteenth of the memory is refused unread, with the numbers, since no job could use it on such a worker.

**Cost.** A worker of 128 MiB confirms two full chunks at a time, and one of the default 2 GiB 32. It was not timed.

**Test.** `tests/worker/test_confirming.py::test_a_worker_expands_only_as_many_chunks_at_once_as_fit_its_memory` and
`tests/api/test_costly_requests.py::test_a_sample_that_no_worker_has_the_memory_for_is_refused_unread`. Both failed without the fix.
The first passed 10 runs of 10. The second passed 2 repeated runs of 2 on a busy machine, which is short of the ten that are due, and none was on two pinned cores.
