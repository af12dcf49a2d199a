# N3006: A·Aᵀ as a .npy needs more room than its size

Status: fixed. Found by a testing model.

**How it showed.** A table of 2.9 GB failed midway on a disk with 15 MB to spare, and its draft was deleted. A·Bᵀ of the same size succeeded there.

**Cause.** A mirrored tile waits for its second band of rows, beyond 256 MiB in a file. Only tiles that were fetched ahead could do without that file.

**Fix.** The waiting tiles are one cache, and a miss is a fetch. It uses no files on a disk that lacks the room, and none after one has failed. The same rule covers a waiting file that a cleaner removes.

**Test.** `test_a_quota_that_has_room_only_for_the_table_is_enough` and `test_waiting_tiles_that_a_cleaner_removes_are_fetched_again` in `tests/client/test_drafts.py`.
