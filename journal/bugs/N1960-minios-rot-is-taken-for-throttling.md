# N1960: A rotten object on MinIO is taken for throttling for ever

Status: fixed. Found by a testing model.

**How it showed.** One bit of a stored tile was flipped on MinIO's drive. Three readings in a row failed after 156 s each, and said that the store did not answer. The tile was never computed again, `doctor` found nothing, and `backup` gave advice for Ceph. A rotten cohort was never named.

**Cause.** There were two.

- Since [N875](N875-slow-down-is-taken-for-a-lost-cohort.md), no 503 counted against an object. But MinIO answers 503 `SlowDownRead` if it has too few sound parts of an object. Throttling is `SlowDown`.
- An object was given up only after 80 s of failing. A client waits for less, so a reader never heard the verdict and never reported the tile.

We flipped one bit in four places, on MinIO of January 2025, and got three different answers. So a rule for `SlowDownRead` alone would have mended only half of them:

| the bit is in | a whole GET gets | a GET of a range gets |
| --- | --- | --- |
| an object of 5 kB, which lies in `xl.meta` | 503 `SlowDownRead` | a body that is cut short |
| the first block of `part.1` | 503 `SlowDownRead` | a body that is cut short |
| a later block of `part.1` | a body that is cut short | the same, if the range has that block |
| the metadata in `xl.meta` | 500, and the object is not listed | 500 |

**Fix.** All three answers count against the object. MinIO also gives `SlowDownRead` while too many drives are offline, so the store must still serve 128 random keys before and after. A tile can be computed again, so it is given up as soon as every endpoint has failed at it between those two tests, which takes under a second. A wrong verdict then costs only work, and a tile that cannot be computed again is still never recorded as lost. An input keeps its 80 s, since giving it up fails a job.

**What we did not choose.** Giving a tile up on one endpoint's word would be simpler. But a proxy that cuts large bodies short would then have every table computed again.

**Test.** In `tests/buckets/test_minio.py`, the four places above and a table that is read after its repair. In `tests/store/test_giving_up.py`, throttling, an erasure set that is offline, and two endpoints that disagree. MinIO on several drives was only imitated.
