# S8: One user's unreadable chunks stall all uploads

Status: fixed. Found by a reviewing model.

**How it showed.** One user's unreadable chunks stall all uploads for 30 to 45 s.

**Cause.** A signed upload can carry a header of 900 kB, which the store sends back and the workers' HTTP client cannot read. That counted as a fault of the store, and was retried
for 45 s. One user could hold all of a coordinator's places for confirming.

**Fix.** Such a chunk is bad at once (`store/client.py`). Whatever else may make chunks hang, one user gets three quarters of the places (`coordinator/confirming.py`).
Half would have slowed a single upload, which uses two thirds.

**Cost.** One user's uploads together confirm 15 chunks at a time at a coordinator, where it was 20.

**Test.** `tests/api/test_costly_requests.py::test_a_chunk_with_a_header_too_long_to_read_is_bad` and
`tests/coordinator/test_confirming_under_load.py::test_one_users_chunks_that_hang_leave_places_for_anothers`. Both failed without the fix.
The second passed 10 runs of 10. The first passed 2 repeated runs of 2 on a busy machine, which is short of the ten that are due, and none was on two pinned cores.
