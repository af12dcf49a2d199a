# L9: A bit that flips before the store loses a cohort or tile

Status: fixed. Found by a reviewing model.

**How it showed.** One bit that flips between hashing and storing loses a confirmed cohort or tile. A cohort's index is stored unchecked.

**Cause.** A writer compared the store's MD5 with that of its own buffer, so a bit that had flipped in the buffer passed. A cohort's index, the counts
of its markers and everything that a restore writes were not compared at all. A backup never read back what it wrote.

**Fix.** Every write that will be called stored compares the store's MD5 with the buffer's, and after that the buffer with the digest in its key
(`store/client.py`). If the buffer has changed, a worker or a restore reads the object again and writes it once more, and a coordinator answers 503.
The index's digest is computed apart from the buffer that is sent. A worker hashes a chunk again after it has counted its missing calls. A backup reads
each object and its manifest back, and makes no snapshot if one has changed. The chunks of a derived cohort were safe until their completion, which
is an upload's. The ledger's rows are hashed as they come from the server, and a restore holds what it has sent against the file. A bit that flips in them inside libpq or PostgreSQL is not noticed.

**Cost.** One more hash of each tile, and one more expansion and two hashes of each chunk. A restore also computes an MD5, and reads each object back
from an S3 whose ETags are none. A backup reads each new object once more, from the page cache. None of it was timed.

**Test.** `tests/store/test_flipped_bits.py` flips a bit in memory and on the link, in each of five kinds of write. Three tests at the end of
`tests/backup/test_claims.py` do so in a backup and a restore, and `tests/worker/test_confirming.py` has the missing calls. Without the fix, each of these failed except for five of the ten writes: a chunk or tile on the link, a derived chunk, and the index in memory, whose test was made stricter afterwards.
The first file passed 2 repeated runs of 2 on a busy machine, which is short of the ten that are due, and none was on two pinned cores. The test of the missing calls passed 10 of 10, and those of backups were not repeated.
